#include "schedule/coordinator/fault_policy.h"

#include <gtest/gtest.h>

namespace harrow::schedule {
namespace {

NodeRef node(int number) {
  return {NodeId{std::to_string(number)}};
}

class FaultPolicyTest : public testing::Test {
 protected:
  FaultPolicyTest() { gang_.assignment.resume_from.emplace(); }

  Remedy fail(Finding::Cause cause, int culprit) {
    return policy_.respond_to({.cause = cause, .culprits = {node(culprit)}}, gang_, 0, now_);
  }

  Seconds now_{};
  Gang gang_;
  FaultPolicy policy_{{}, node(0), 5, now_};
};

TEST_F(FaultPolicyTest, ACheckpointIsSetAsideOnlyOnceThreeDifferentNodesCannotReadIt) {
  for (const int reader : {3, 3, 5}) {
    EXPECT_EQ(fail(Finding::Cause::kRestore, reader), Remedy::kOnlyRegroup);
    EXPECT_TRUE(policy_.excluded().contains(node(reader)));
  }
  EXPECT_EQ(fail(Finding::Cause::kRestore, 8), Remedy::kSetCheckpointAside);
}

TEST_F(FaultPolicyTest, AMemberThatMiscalculatesIsLeftOutUnlessTheNextDoesSoToo) {
  gang_.members.emplace_back().failure = Failure{.miscalculated = true};
  for (const int culprit : {3, 4}) {
    policy_.note_work_saved();
    fail(Finding::Cause::kOwn, culprit);
    EXPECT_TRUE(policy_.excluded().contains(node(culprit)) && policy_.trusts_audits());
  }
  fail(Finding::Cause::kOwn, 5);
  policy_.note_work_saved();
  EXPECT_FALSE(policy_.trusts_audits());
}

TEST_F(FaultPolicyTest, ACheckpointThatManyMembersCannotReadIsSetAsideAtOnceAndNoneIsBlamed) {
  const Finding finding{.cause = Finding::Cause::kRestore, .culprits = {node(1), node(2), node(3)}};
  EXPECT_EQ(policy_.respond_to(finding, gang_, 0, now_), Remedy::kSetCheckpointAside);
  EXPECT_TRUE(policy_.excluded().nodes().empty());
}

// A job that needs every node may have the same member read the same capture each time.
TEST_F(FaultPolicyTest, ACheckpointThatOnlyOneMemberEverTriesToReadIsSetAsideInTheEnd) {
  for (int gang = 0; gang < 3; ++gang) fail(Finding::Cause::kRestore, 3);
  EXPECT_EQ(fail(Finding::Cause::kRestore, 3), Remedy::kSetCheckpointAside);
}

TEST_F(FaultPolicyTest, AJobRestsWhenNodeAfterNodeFailsUntilWorkIsSaved) {
  for (const int troubled : {1, 2, 3}) {
    EXPECT_FALSE(policy_.resting(now_));
    fail(Finding::Cause::kOwn, troubled);
  }
  EXPECT_TRUE(policy_.resting(now_));
  policy_.note_work_saved();
  EXPECT_FALSE(policy_.resting(now_));
}

TEST_F(FaultPolicyTest, ACoordinatorThatLosesManyMembersResignsOnlyIfItHearsNoOtherNode) {
  now_ = Seconds{5};
  for (const int lost : {1, 2}) fail(Finding::Cause::kLost, lost);
  policy_.note_report(node(4), now_);
  now_ = Seconds{9};
  for (const int lost : {3, 4}) {
    EXPECT_EQ(fail(Finding::Cause::kLost, lost), Remedy::kOnlyRegroup);
  }
  policy_.note_report(node(0), now_);  // Its own.
  EXPECT_EQ(fail(Finding::Cause::kLost, 5), Remedy::kResign);
}

TEST_F(FaultPolicyTest, ACoordinatorThatResignsAlsoSuspectsAMemberThatItLostButNotMany) {
  for (const int lost : {1, 1}) fail(Finding::Cause::kLost, lost);
  EXPECT_EQ(policy_.suspects_for_successor(), (std::vector{node(1), node(0)}));
  for (const int lost : {2, 3}) fail(Finding::Cause::kLost, lost);
  EXPECT_EQ(policy_.suspects_for_successor(), std::vector{node(0)});
}

}  // namespace
}  // namespace harrow::schedule
