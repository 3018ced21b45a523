// The store's view of the ledger's records.
#pragma once

#include <vector>

#include "ledger/jobs/records.h"
#include "ledger/nodes/membership.h"
#include "store/blob_store.h"

namespace harrow {

inline Peer peer_of(const NodeProfile& node) {
  return {.id = node.id,
          .host = node.host,
          .address = Address::parse(node.address),
          .draining = node.draining,
          .rack = node.rack,
          .quarantined = node.standing >= Standing::kQuarantined};
}

inline Peer peer_of(const Borrowed& member) {
  return {.id = member.node.id,
          .host = member.host,
          .address = Address::parse(member.address),
          .rack = member.rack};
}

// Enough live nodes to choose holders from.
inline std::vector<Peer> sample_peers(Ledger& ledger) {
  std::vector<Peer> peers;
  for (const NodeProfile& node : sample_live_nodes(ledger)) peers.push_back(peer_of(node));
  return peers;
}

inline std::vector<Peer> peers_of(const std::vector<LiveNode>& nodes) {
  std::vector<Peer> peers;
  for (const LiveNode& node : nodes) peers.push_back(peer_of(node.profile));
  return peers;
}

inline std::vector<Peer> peers_of(const std::map<NodeId, LiveNode>& nodes) {
  std::vector<Peer> peers;
  for (const auto& [id, node] : nodes) peers.push_back(peer_of(node.profile));
  return peers;
}

inline BlobRecord record_of(const StoredBlob& stored) {
  return {stored.blob.digest, stored.blob.size, stored.holders};
}

inline StoredBlob stored_blob(const JobId& job, const BlobRecord& record) {
  return {{job, record.digest, record.size}, record.holders};
}

}  // namespace harrow
