#include "schedule/coordinator/speeds.h"

#include <gtest/gtest.h>

#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

// What is thought of the last of four members on one host, after enough spells like this one.
double slowness_after(BlockWork others, BlockWork last) {
  Gang gang;
  for (const char* id : {"a", "b", "c", "d"})
    gang.members.push_back({.borrowed = {{{id}}, "host"}});
  Speeds speeds;
  for (std::size_t spell = 1; spell <= kSpellsToJudge; ++spell) {
    for (GangMember& member : gang.members) {
      const BlockWork& work = &member == &gang.members.back() ? last : others;
      member.block_work = {spell * work.flops, spell * work.time, spell * work.without_core};
    }
    speeds.measure(gang, spell * kSpell);
  }
  return speeds.slowness(gang.members.back().borrowed.node);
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
