#include "worker/member_supervisor.h"

#include <gtest/gtest.h>

namespace harrow::schedule {
namespace {

TEST(MemberSupervisor, BesideFormat9OnlyASaveWithinAPhaseThatSends48BitsIsPutOff) {
  Plan plan;
  plan.program.operations = {Operation{Phase{}}, Operation{Multiply{}}};
  const StageProgress half{.done = 1, .total = 2};
  EXPECT_FALSE(older_members_could_damage(plan, {0, 0, half}, 9));
  plan.checks.narrow = true;
  EXPECT_TRUE(older_members_could_damage(plan, {0, 0, half}, 9));
  EXPECT_FALSE(older_members_could_damage(plan, {0, 0, half}, 10));
  EXPECT_FALSE(older_members_could_damage(plan, {0, 0}, 9));
  EXPECT_FALSE(older_members_could_damage(plan, {0, 1, half}, 9));
}

}  // namespace
}  // namespace harrow::schedule
