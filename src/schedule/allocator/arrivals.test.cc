#include "schedule/allocator/arrivals.h"

#include <gtest/gtest.h>

namespace harrow::schedule {
namespace {

// Of a new job that would get all nodes, beside one other submission. Its share is a third.
std::size_t target_among(std::size_t nodes, bool has_chosen_size = false) {
  const JobId id{"lattice"};
  const QueueEntry entry{.shape = {.min_nodes = 4,
                                   .gang_size = 64,
                                   .aligned_sizes = {8, 16, 32},
                                   .has_chosen_size = has_chosen_size},
                         .demand = {.wanted = 64}};
  std::vector<Applicant> jobs{{.id = &id, .entry = &entry, .target = nodes}};
  leave_room_for_arrivals(jobs, {{id, {}}}, nodes, {NodeId{"planner"}});
  return jobs.front().target;
}

TEST(Arrivals, AJobThatLeavesRoomStillStartsAtAnAlignedSizeNearby) {
  EXPECT_EQ(target_among(45), 16u);
  EXPECT_EQ(target_among(36), 12u);
}

TEST(Arrivals, AJobWhoseUserHasChosenItsSizeLeavesNoRoom) {
  EXPECT_EQ(target_among(45, true), 45u);
}

}  // namespace
}  // namespace harrow::schedule
