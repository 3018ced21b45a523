#include "node/accept/cluster_census.h"

#include <algorithm>
#include <set>

#include "base/hang_detection/watched_thread.h"
#include "base/rest.h"
#include "ledger/durable_ledger.h"
#include "ledger/nodes/census.h"
#include "ledger/users/quotas.h"
#include "node/accept/profile.h"
#include "node/config.h"
#include "node/tunables.h"
#include "schedule/peers.h"
#include "schedule/tunables.h"

namespace harrow {
namespace {

// Nodes that are being drained make no plans, and count as absent, unless too few others live. One
// that has also been stopped is taken to be retired.
std::vector<NodeStatus> nodes_to_plan_for(std::vector<NodeStatus> nodes, const NodeId& self,
                                          std::size_t least) {
  const auto drains = [](const NodeStatus& node) { return node.profile.draining; };
  const auto stays = [&](const NodeStatus& node) { return node.alive && !drains(node); };
  const auto is_self = [&](const NodeStatus& node) { return node.profile.id == self; };
  if (std::cmp_less(std::ranges::count_if(nodes, stays), least)) return nodes;
  if (const auto own = std::ranges::find_if(nodes, is_self); own != nodes.end() && drains(*own)) {
    throw Unavailable("this node is being drained; try another");
  }
  std::erase_if(nodes, [&](const NodeStatus& node) { return drains(node) && !node.alive; });
  for (NodeStatus& node : nodes) node.alive = stays(node);
  return nodes;
}

}  // namespace

DiskSizes::DiskSizes(const std::vector<NodeStatus>& nodes) {
  std::vector<Bytes> absent, left_out;
  for (const NodeStatus& node : nodes) {
    (node.profile.draining ? left_out
     : node.alive          ? all
                           : absent)
        .push_back(node.profile.disk_size);
  }
  present = std::max<std::size_t>(all.size(), kBlobCopies);
  all.insert(all.end(), absent.begin(), absent.end());
  // With so few, no file can be stored at all, and the job's input will show that.
  for (; all.size() < present; left_out.pop_back()) all.push_back(left_out.back());
  drained = left_out.size();
}

SumDisks DiskSizes::for_sums(Bytes leaves) const {
  SumDisks disks{
      .copies = kBlobCopies, .name = "the largest", .remedy = "give the nodes a larger --disk"};
  if (drained > 0) {
    disks.remedy += fmt::format(", or undo a drain, since this leaves out {}",
                                format_count(drained, "drained node"));
  }
  for (const Bytes size : all) {
    (disks.room.size() < present ? disks.room : disks.absent)
        .push_back(size - std::min(size, leaves));
  }
  return disks;
}

Bytes blob_capacity_of(const std::vector<NodeStatus>& nodes) {
  std::vector<NodeProfile> staying, all;
  for (const NodeStatus& node : nodes) {
    if (!node.profile.draining) staying.push_back(node.profile);
    all.push_back(node.profile);
  }
  std::vector<Bytes> rooms = ClusterDisks(staying.size() < kBlobCopies ? all : staying).rooms();
  std::ranges::sort(rooms, std::greater());
  // The disks fill evenly, and two that still have room are of no use.
  double copies = 0;
  for (const Bytes room : rooms) copies += std::min(room, rooms[kBlobCopies - 1]);
  return copies / kBlobCopies;
}

ClusterProfile gang_profile(const ClusterCensus& census, Rank gang_size) {
  ClusterProfile profile = profile_with(gang_size, census.live, census.known);
  profile.rates = census.rates.of_gang(gang_size);
  return profile;
}

ClusterCensus take_census(const NodeParts& parts, const NodeId& self, CensusFor job) {
  std::vector<NodeProfile> known, live;
  std::vector<Peer> unlisted;
  const std::vector<NodeStatus> nodes = read_census(parts.ledger);
  const bool is_new = job == CensusFor::kNewJob;
  const std::size_t least = is_new ? kLeastNodes : schedule::kLeastNodesToFollow;
  std::set<NodeId> only_drained;
  for (const NodeStatus& node : nodes) {
    if (node.alive && node.profile.draining) only_drained.insert(node.profile.id);
  }
  for (NodeStatus& node : nodes_to_plan_for(nodes, self, least)) {
    if (!node.alive && !only_drained.contains(node.profile.id)) {
      unlisted.push_back(peer_of(node.profile));
    }
    if (node.alive) live.push_back(node.profile);
    known.push_back(std::move(node.profile));
  }
  if (is_new || live.size() >= kLeastNodes) require_settled(parts.client, live.size(), unlisted);
  if (live.size() < least) {
    if (!is_new)
      throw Unavailable("planning takes {} live nodes, but there are {}", least, live.size());
    throw Refused("a job must survive two failures, which takes {} live nodes, but there are {}",
                  kLeastNodes, live.size());
  }
  require_durable(parts.ledger);
  ClusterRates rates(live, read_host_rates(parts.ledger));
  return {view_of(live, rates.for_search()),
          view_of(known, rates.for_search()),
          std::move(rates),
          DiskSizes(nodes),
          ClusterDisks(live),
          blob_capacity_of(nodes)};
}

ClusterCensus take_measured_census(const NodeParts& parts, const NodeId& self, CensusFor job,
                                   std::stop_token stop) {
  const auto deadline = Clock::now() + kRatesPatience;
  while (true) {
    ClusterCensus census = take_census(parts, self, job);
    if (census.rates.known() || count_unfinished_jobs(parts.ledger) > 0) return census;
    if (Clock::now() >= deadline || !rest(kRatesPollInterval, stop)) return census;
    hang_detection::beat();
  }
}

}  // namespace harrow
