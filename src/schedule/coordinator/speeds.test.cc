#include "schedule/coordinator/speeds.h"

#include <gtest/gtest.h>

#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

// What is thought of the last of four members on one host, after enough spells like this one.
double slowness_after(BlockWork others, BlockWork last) {
  Gang gang;
  for (const char* id : {"a", "b", "c", "d"}) gang.seats.push_back({.member = {{{id}}, "host"}});
  Speeds speeds;
  for (std::size_t spell = 1; spell <= kSpellsToJudge; ++spell) {
    for (Seat& seat : gang.seats) {
      const BlockWork& work = &seat == &gang.seats.back() ? last : others;
      seat.block_work = {spell * work.flops, spell * work.time, spell * work.without_core};
    }
    speeds.measure(gang, spell * kSpell);
  }
  return speeds.slowness(gang.seats.back().member.node);
}

TEST(Speeds, WaitsForACoreCountOnlyIfTheOthersHaveTheirs) {
  const BlockWork starved{1, Seconds{8}, Seconds{7}};
  EXPECT_EQ(slowness_after({1, Seconds{1}}, starved), 8);
  EXPECT_EQ(slowness_after({1, Seconds{2}, Seconds{1}}, starved), 1);
}

TEST(Speeds, AMemberThatIsSlowInItselfShowsEvenOnACrowdedHost) {
  EXPECT_EQ(slowness_after({1, Seconds{2}, Seconds{1}}, {1, Seconds{4}, Seconds{1}}), 3);
}

}  // namespace
}  // namespace harrow::schedule
