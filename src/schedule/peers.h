// The store's view of the ledger's records.
#pragma once

#include <vector>

#include "ledger/jobs/records.h"
#include "ledger/membership.h"
#include "store/blob_store.h"

namespace harrow {

inline Peer peer_of(const NodeProfile& node) {
  return {node.id, node.host, Address::parse(node.address)};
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
