// Which nodes can hold a job together. A node's *room* is the largest part of the job's blocks
// with which its memory bound stays within its cap. See journal/decisions/uneven-shares.md.
#pragma once

#include <span>

#include "ledger/jobs/records.h"

namespace harrow::schedule {

// Out of shape.rooms.whole. Zero if such a node is of no use to the job.
std::uint64_t room_of(const JobShape& shape, Bytes cap);

// Whether such a node can take an equal part in a gang of this size.
bool has_even_room(const JobShape& shape, Bytes cap, std::size_t gang_size);

// Adds up what some nodes could hold of a job, as one gang.
class GangCapacity {
 public:
  explicit GangCapacity(const JobShape& shape) : shape_(shape) {}
  GangCapacity(const JobShape& shape, std::span<const Borrowed> nodes);

  void add(Bytes cap);

  std::size_t nodes() const { return nodes_; }
  // The fraction of the job's blocks that they have room for.
  double fraction() const { return static_cast<double>(room_) / shape_.rooms.whole; }
  bool holds_job() const { return nodes_ >= shape_.min_nodes && room_ >= shape_.rooms.whole; }

 private:
  const JobShape& shape_;
  std::size_t nodes_ = 0;
  std::uint64_t room_ = 0;
};

// How many of `nodes`, from the front, make a gang: `size`, or more if that many cannot hold the
// job, or fewer if there are no more. Zero if they all cannot.
std::size_t gang_from(const JobShape& shape, std::span<const Borrowed> nodes, std::size_t size);

}  // namespace harrow::schedule
