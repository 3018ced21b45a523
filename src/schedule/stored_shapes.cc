#include "schedule/stored_shapes.h"

#include "schedule/job_shape.h"

namespace harrow::schedule {

// A job that computes snapshots again may need its nodes for their disks.
bool has_wish_for_a_floor(const JobShape& shape) {
  return shape.nodes_to_resume == 0 && shape.member_bytes > 0 && shape.min_nodes >= 4 &&
         shape.remake_time == Seconds{} && resumes_late_on(shape, shape.min_nodes / 2);
}

// A gang of one has a bound of another form, so two nodes stay the floor.
JobShape with_floor_lowered(JobShape shape) {
  if (!has_wish_for_a_floor(shape)) return shape;
  std::map<Bytes, std::uint64_t>& rooms = shape.rooms.by_allowance;
  const auto stored = rooms;
  for (const auto& [allowance, room] : stored) {
    for (std::uint64_t k = 2; room > 0 && (k - 1) * room < shape.rooms.whole / 2; ++k) {
      std::uint64_t& known = rooms[k * allowance];
      known = std::max(known, std::min(k * room, divide_up(shape.rooms.whole, 2)));
    }
  }
  std::uint64_t most = 0;
  for (auto& [allowance, room] : rooms) room = most = std::max(most, room);
  shape.nodes_to_resume = std::exchange(shape.min_nodes, 2);
  return shape;
}

}  // namespace harrow::schedule
