#include "node/accept/cluster_disks.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "plan/checkpoint_places.h"
#include "plan/layout/gang_size.h"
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

void ClusterDisks::fit(Plan& plan, const ClusterProfile& profile, bool fixed) const {
  const auto room = [&](Rank size) { return size * largest_capture(room_of_member(size)); };
  const Rank most =
      std::max(plan.min_nodes, fixed ? plan.gang_size : layout::nodes_without_spares(profile));
  if (fit_checkpoints(plan, profile, room, most)) return;
  const Bytes needed = checkpoint_disk_need(divide_up(least_checkpoint_room(plan), most));
  plan.prediction.disk_warning = fmt::format(
      "its checkpoints do not fit the disks: on {} nodes they need {} of each, but {} is free, so "
      "a failure may cost all its work; that takes larger disks, or more nodes",
      most, format_bytes(needed), format_bytes(room_of_member(most)));
}

}  // namespace harrow
