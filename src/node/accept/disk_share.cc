#include "node/accept/disk_share.h"

#include "execute/samples/records.h"
#include "node/tunables.h"
#include "schedule/peers.h"
#include "schedule/tunables.h"
#include "schedule/usage.h"

namespace harrow {
namespace {

// Of those that answer, among a sample of the nodes that take files.
std::vector<Bytes> ask_for_free_room(const NodeParts& parts) {
  std::vector<Address> nodes;
  for (const Peer& peer : sample_peers(parts.ledger)) {
    if (!peer.draining && nodes.size() < kUsageNodes) nodes.push_back(peer.address);
  }
  std::vector<Bytes> rooms;
  for (const auto& answer : call_all(parts.client, nodes, ReadUsage{}, {schedule::kCallTimeout})) {
    if (answer.reply) rooms.push_back(answer.reply->disk_free);
  }
  return rooms;
}

}  // namespace

double share_of_disks(const Plan& plan, const DiskSizes& sizes, const NodeParts& parts) {
  if (result_file_size(plan) <= schedule::kInlineBytes) return 0;
  const Bytes own = parts.self().value_or(LiveNode{}).profile.disk_size;
  SumDisks disks = sizes.for_sums(own - std::min(own, parts.disk.available()));
  const double guess = share_of_room(plan, disks);
  if (guess <= std::max(kSmallShareOfDisks, 2 * share_of_room(plan, sizes.for_sums(0)))) {
    return guess;
  }
  const std::vector<Bytes> rooms = ask_for_free_room(parts);
  if (rooms.size() < disks.copies) return guess;
  for (std::size_t i = 0; i < disks.room.size(); ++i) disks.room[i] = rooms[i % rooms.size()];
  return std::min(guess, share_of_room(plan, disks));
}

}  // namespace harrow
