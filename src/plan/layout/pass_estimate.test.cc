#include "plan/layout/pass_estimate.h"

#include <gtest/gtest.h>

namespace harrow::layout {
namespace {

// Each step replaces the mode of one column, of size 16. So a tile holds three columns.
std::vector<StemStep> steps_on(std::initializer_list<std::uint32_t> columns) {
  std::vector<std::uint32_t> mode_of{0, 1, 2, 3, 4, 5};
  std::uint32_t next = mode_of.size();
  std::vector<StemStep> steps;
  for (const std::uint32_t column : columns) {
    steps.push_back({.summed = {{mode_of[column], 16}}, .added = {{next, 16}}});
    mode_of[column] = next++;
  }
  return steps;
}

TEST(PassEstimate, ASweepThatTurnsStaysInItsTile) {
  const std::vector<StemStep> steps = steps_on({2, 3, 4, 5, 5, 4, 3, 2, 1, 0, 0, 1, 2, 3});
  const std::vector<double> sizes = sizes_along(0x1p24, steps);
  const double one_cut = 2 * sizes.front();
  PassEstimate estimate(steps, sizes);

  estimate.begin_phase(1);
  EXPECT_EQ(estimate.moved_within(7), 0);
  EXPECT_EQ(estimate.moved_within(14), 2 * one_cut);
  EXPECT_EQ(estimate.moved_within(13), one_cut);
  EXPECT_EQ(estimate.moved_within(8), one_cut);

  estimate.begin_phase(0);
  EXPECT_EQ(estimate.moved_within(7), one_cut);
}

TEST(PassEstimate, CutsWhereTheTensorIsNarrow) {
  std::vector<StemStep> steps = steps_on({0, 1, 2, 3});
  steps[1].added.clear();
  steps[2].added.push_back({99, 16});
  const std::vector<double> sizes = sizes_along(0x1p24, steps);
  PassEstimate estimate(steps, sizes);
  estimate.begin_phase(0);
  EXPECT_EQ(estimate.moved_within(4), 2 * 0x1p20);
}

}  // namespace
}  // namespace harrow::layout
