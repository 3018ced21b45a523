#include "schedule/job_shape.h"

#include <gtest/gtest.h>

#include "execute/dealing/pace_dealer.h"
#include "plan/memory_bound.h"
#include "plan/testing/examples.h"
#include "schedule/rooms.h"
#include "schedule/stored_shapes.h"

namespace harrow::schedule {
namespace {

constexpr Bytes kCap = 256'000'000'000;
constexpr Rank kNodes = 512;

// Its largest tensor has 4 TiB, and disks of 0.5 GB/s restore that in time only on many nodes.
class ShapeWithAWish : public testing::Test {
 protected:
  static Plan make() {
    const layout::Example example = layout::strip_example(18, 30, 4);
    const Rates rates{.network_bytes_per_node = 12.5e9,
                      .network_bytes_per_link = 12.5e9,
                      .disk_bytes_per_node = 0.5e9};
    return make_plan(
        example.network,
        {.nodes = kNodes, .memory = kCap, .threads = 64, .rates = completed(rates, kNominalRates)},
        {.path = example.path});
  }

  bool fits(Rank size) const {
    return bound_memory(plan_.program, size).total() <= gang_allowance(kCap);
  }

  static Rank smallest_gang(const JobShape& shape) {
    return gang_from(shape, std::vector(kNodes, Borrowed{.memory_cap = kCap}), 1);
  }

  void expect_rooms_within_bounds(const JobShape& shape) const {
    for (const auto& [allowance, room] : shape.rooms.by_allowance) {
      EXPECT_LE(bound_memory(plan_.program, BlockShare{room, shape.rooms.whole}).total(),
                allowance);
    }
  }

  const Plan plan_ = make();
};

TEST_F(ShapeWithAWish, NoMemberThatIsDealtMoreExceedsTheBoundThatUsersSee) {
  JobShape shape = shape_of(plan_, std::vector(kNodes, kCap));
  allow_for_dealing(shape, plan_, kCap);
  EXPECT_LE(shape.member_bytes, gang_allowance(kCap));
  for (const Rank size : {shape.min_nodes, shape.min_nodes + 3, 2 * shape.min_nodes}) {
    const BlockShare room = PaceDealer(plan_.program, {1, size}, shape.member_bytes, {}).room();
    EXPECT_LE(bound_memory(plan_.program, room).total(), shape.member_bytes);
    EXPECT_TRUE(size < 2 * shape.min_nodes || room.weight * size > room.total);
  }
}

TEST_F(ShapeWithAWish, OnlyMemorySetsItsFloor) {
  const JobShape shape = shape_of(plan_, std::vector(kNodes, kCap));
  EXPECT_EQ(shape.nodes_to_resume, plan_.min_nodes);
  EXPECT_LT(shape.min_nodes, plan_.min_nodes / 2);
  EXPECT_EQ(smallest_gang(shape), shape.min_nodes);
  EXPECT_TRUE(fits(shape.min_nodes));
  EXPECT_FALSE(fits(shape.min_nodes - 1));
  EXPECT_EQ(with_floor_lowered(shape), shape);
}

TEST_F(ShapeWithAWish, AlsoWhereCapsDiffer) {
  std::vector caps(kNodes, kCap);
  caps.front() /= 2;
  const JobShape shape = shape_of(plan_, caps);
  EXPECT_LT(smallest_gang(shape), plan_.min_nodes / 2);
  EXPECT_GT(shape.nodes_to_resume, 2 * shape.min_nodes);
  expect_rooms_within_bounds(shape);
}

TEST_F(ShapeWithAWish, OneThatFormat8StoredRunsOnFewerNodesWithinTheirMemory) {
  JobShape stored = shape_of(plan_);
  stored.nodes_to_resume = 0;
  ASSERT_EQ(smallest_gang(stored), plan_.min_nodes);
  const JobShape shape = with_floor_lowered(stored);
  EXPECT_EQ(shape.nodes_to_resume, plan_.min_nodes);
  EXPECT_LE(smallest_gang(shape), plan_.min_nodes / 2 + 1);
  EXPECT_TRUE(fits(smallest_gang(shape)));
  expect_rooms_within_bounds(shape);
  EXPECT_EQ(with_floor_lowered(shape), shape);
}

}  // namespace
}  // namespace harrow::schedule
