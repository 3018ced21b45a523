// Where the records of nodes lie in the ledger: docs/ledger.md.
#pragma once

#include "base/codec.h"
#include "ledger/nodes/membership.h"

namespace harrow {

inline const std::string kLivePrefix = "nodes/live/";    // NodeProfile, under the node's lease.
inline const std::string kKnownPrefix = "nodes/known/";  // NodeProfile, for good.
inline const std::string kVoterPrefix = "nodes/voter/";  // etcd's pid, under the node's lease.
inline const std::string kRatesPrefix = "hosts/rates/";  // HostRecord, for good.
// The addresses of the voters that the membership manager may remove at any moment, whatever their
// own marks still say.
inline const std::string kLostVotersKey = "nodes/lost-voters";
// Is written by each drain that begins, so that two cannot count on each other's node.
inline const std::string kDrainsKey = "nodes/drains";
// The live nodes again, in the order of their hashed names, so that a page is a random sample.
inline const std::string kShuffledPrefix = "shuffled-nodes/";

inline LiveNode live_node_of(const Entry& entry) {
  return {decode<NodeProfile>(entry.value), Incarnation{entry.created}, entry.lease};
}

}  // namespace harrow
