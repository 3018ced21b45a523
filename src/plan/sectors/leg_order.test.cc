#include "plan/sectors/leg_order.h"

#include <gtest/gtest.h>

namespace harrow::sectors {
namespace {

// Its one step keeps the legs that it touches.
SectorPassShape pass_on(const std::vector<std::uint32_t>& touched) {
  SectorPassShape pass{.steps = {SectorStep()}, .order = {0, 1, 2, 3, 4}};
  for (const std::uint32_t index : touched)
    pass.steps[0].operand.push_back({.index = index, .after = 0});
  return pass;
}

std::vector<std::uint32_t> order_between(const std::vector<std::uint32_t>& first,
                                         const std::vector<std::uint32_t>& second) {
  const ChargeTable charges{.group = {{2}}, .bases = {{0, 0, 1, 1}}};
  PlannedPhase planned;
  planned.phase.shape = {.input = {{{0}, {1}, {2}, {3}, {4}}},
                         .passes = {pass_on(first), pass_on(second)}};
  order_legs(charges, {&planned, 1});
  return planned.phase.shape.passes[0].order;
}

TEST(LegOrder, TheLegsThatBothPassesTouchGoLast) {
  const std::vector order = order_between({1, 2, 3, 4}, {0, 1, 2, 3});
  EXPECT_EQ(std::vector(order.begin() + 2, order.end()), (std::vector<std::uint32_t>{1, 2, 3}));
}

TEST(LegOrder, SpectatorsOfBothPassesStayLast) {
  EXPECT_EQ(order_between({0}, {1}), (std::vector<std::uint32_t>{0, 1, 2, 3, 4}));
}

TEST(LegOrder, ATileOfFewRowsTakesInTheFirstSpectatorsThatAreNotCut) {
  const ChargeTable charges{.group = {{2}}, .bases = {{0, 0, 1, 1}}};
  const auto idle_among = [&](std::uint32_t legs) {
    PlannedPhase planned;
    SectorRunShape& shape = planned.phase.shape;
    shape = {.block_cut = {{{0}}, 4}, .passes = {pass_on({2})}};
    for (std::uint32_t index = 0; index < legs; ++index) shape.input.legs.push_back({index});
    shape.passes[0].order = indices_of(shape.input.legs);
    fill_small_tiles(charges, {&planned, 1});
    return shape.passes[0].idle;
  };
  EXPECT_EQ(idle_among(12), (std::vector<std::uint32_t>{1, 3, 4}));
  EXPECT_EQ(idle_among(8), (std::vector<std::uint32_t>{1}));  // The lanes need the others.
}

}  // namespace
}  // namespace harrow::sectors
