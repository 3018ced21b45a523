#include "prepare/cluster_disks.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "plan/layout/gang_size.h"
#include "plan/layout/placement.h"
#include "prepare/tunables.h"
#include "store/capture_store.h"

namespace harrow {
namespace {

Bytes snapshots(const Plan& plan, Rank gang_size) {
  return layout::place_on_disk(plan.program, {1, gang_size}).size;
}

Rank most_nodes(const Plan& plan, const ClusterProfile& profile) {
  return std::max(plan.min_nodes, layout::nodes_without_spares(profile));
}

}  // namespace

ClusterDisks::ClusterDisks(const std::vector<NodeProfile>& nodes) {
  std::map<std::pair<std::string, std::uint64_t>, Rank> sharers;
  for (const NodeProfile& node : nodes) ++sharers[{node.host, node.disk_room.device}];
  for (const NodeProfile& node : nodes) {
    disks_.push_back({node.disk_room, sharers[{node.host, node.disk_room.device}]});
  }
}

ClusterDisks::ClusterDisks(Bytes room) : disks_{{{.own = room, .file_system = room}}} {}

std::vector<Bytes> ClusterDisks::rooms(Rank filling) const {
  std::vector<Bytes> each;
  for (const auto& [room, sharers] : disks_) {
    each.push_back(std::min(room.own, room.file_system / std::min(filling, sharers)));
  }
  return each;
}

Bytes ClusterDisks::room_of_member(Rank gang_size) const {
  std::vector<Bytes> each = rooms(gang_size);
  const auto median = each.begin() + (each.size() - 1) / 2;
  std::ranges::nth_element(each, median);
  return *median;
}

Bytes ClusterDisks::room_for_snapshots(Rank gang_size) const {
  return kSnapshotShareOfDisk * room_of_member(gang_size);
}

CheckpointRoom ClusterDisks::room_for_checkpoints(const Plan& plan) const {
  return [this, &plan](Rank size) {
    const Bytes all = room_of_member(size);
    return size * largest_capture(all - std::min(all, snapshots(plan, size)));
  };
}

Rank ClusterDisks::nodes_needed(const Plan& plan, const ClusterProfile& profile) const {
  return nodes_for_checkpoints(plan, room_for_checkpoints(plan), most_nodes(plan, profile))
      .value_or(profile.nodes + 1);
}

std::optional<Rank> ClusterDisks::gang_to_lay_out_for(const Plan& plan,
                                                      const ClusterProfile& profile) const {
  const std::optional<Rank> even =
      nodes_for_even_checkpoints(plan, room_for_checkpoints(plan), most_nodes(plan, profile));
  if (!even) return std::nullopt;
  const Rank gang_size = std::max(*even, plan.gang_size);
  if (nodes_needed(plan, profile) <= gang_size) return std::nullopt;
  return gang_size;
}

void ClusterDisks::fit(Plan& plan, const ClusterProfile& profile, bool fixed) const {
  const Rank most = fixed ? std::max(plan.min_nodes, plan.gang_size) : most_nodes(plan, profile);
  while (plan.min_nodes < most &&
         snapshots(plan, plan.min_nodes) > room_for_snapshots(plan.min_nodes)) {
    plan.gang_size = std::max(plan.gang_size, ++plan.min_nodes);
  }
  if (fit_checkpoints(plan, profile, room_for_checkpoints(plan), most)) return;
  const Bytes needed =
      checkpoint_disk_need(least_checkpoint_room(plan, most) / most) + snapshots(plan, most);
  plan.prediction.disk_warning = fmt::format(
      "its checkpoints do not fit the disks: on {} nodes they need {} of each, but {} is free, so "
      "a failure may cost all its work; that takes larger disks, or more nodes",
      most, format_bytes(needed), format_bytes(room_of_member(most)));
}

}  // namespace harrow
