#include "node/accept/cluster_disks.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "node/tunables.h"
#include "plan/checkpoint_places.h"
#include "plan/layout/gang_size.h"
#include "plan/layout/placement.h"
#include "store/capture_store.h"

namespace harrow {

ClusterDisks::ClusterDisks(const std::vector<NodeProfile>& nodes) {
  std::map<std::pair<std::string, std::uint64_t>, Rank> sharers;
  for (const NodeProfile& node : nodes) ++sharers[{node.host, node.disk_room.device}];
  for (const NodeProfile& node : nodes) {
    disks_.push_back({node.disk_room, sharers[{node.host, node.disk_room.device}]});
  }
}

ClusterDisks::ClusterDisks(Bytes room) : disks_{{{.own = room, .file_system = room}}} {}

Bytes ClusterDisks::room_of_member(Rank gang_size) const {
  std::vector<Bytes> rooms;
  for (const auto& [room, sharers] : disks_) {
    rooms.push_back(std::min(room.own, room.file_system / std::min(gang_size, sharers)));
  }
  const auto median = rooms.begin() + (rooms.size() - 1) / 2;
  std::ranges::nth_element(rooms, median);
  return *median;
}

Bytes ClusterDisks::room_for_snapshots(Rank gang_size) const {
  return kSnapshotShareOfDisk * room_of_member(gang_size);
}

void ClusterDisks::fit(Plan& plan, const ClusterProfile& profile, bool fixed) const {
  const auto snapshots = [&](Rank size) {
    return layout::place_on_disk(plan.program, {1, size}).size;
  };
  const auto room = [&](Rank size) {
    const Bytes all = room_of_member(size);
    return size * largest_capture(all - std::min(all, snapshots(size)));
  };
  const Rank most =
      std::max(plan.min_nodes, fixed ? plan.gang_size : layout::nodes_without_spares(profile));
  while (plan.min_nodes < most && snapshots(plan.min_nodes) > room_for_snapshots(plan.min_nodes)) {
    plan.gang_size = std::max(plan.gang_size, ++plan.min_nodes);
  }
  if (fit_checkpoints(plan, profile, room, most)) return;
  const Bytes needed =
      checkpoint_disk_need(divide_up(least_checkpoint_room(plan), most)) + snapshots(most);
  plan.prediction.disk_warning = fmt::format(
      "its checkpoints do not fit the disks: on {} nodes they need {} of each, but {} is free, so "
      "a failure may cost all its work; that takes larger disks, or more nodes",
      most, format_bytes(needed), format_bytes(room_of_member(most)));
}

}  // namespace harrow
