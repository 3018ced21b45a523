#include "schedule/rooms.h"

#include "plan/memory_bound.h"

namespace harrow::schedule {

std::uint64_t room_of(const JobShape& shape, Bytes cap) {
  const auto& known = shape.rooms.by_allowance;
  const auto larger = known.upper_bound(gang_allowance(cap));
  return larger == known.begin() ? 0 : std::prev(larger)->second;
}

bool has_even_room(const JobShape& shape, Bytes cap, std::size_t gang_size) {
  return room_of(shape, cap) * gang_size >= shape.rooms.whole;
}

GangCapacity::GangCapacity(const JobShape& shape, std::span<const Borrowed> nodes) : shape_(shape) {
  for (const Borrowed& one : nodes) add(one.memory_cap);
}

void GangCapacity::add(Bytes cap) {
  const std::uint64_t room = room_of(shape_, cap);
  nodes_ += room > 0;
  room_ += room;
}

std::size_t gang_from(const JobShape& shape, std::span<const Borrowed> nodes, std::size_t size) {
  GangCapacity gang_capacity(shape);
  std::size_t taken = 0;
  while (taken < nodes.size() && (taken < size || !gang_capacity.holds_job())) {
    gang_capacity.add(nodes[taken++].memory_cap);
  }
  return gang_capacity.holds_job() ? taken : 0;
}

}  // namespace harrow::schedule
