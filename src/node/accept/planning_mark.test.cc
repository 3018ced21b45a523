#include "node/accept/planning_mark.h"

#include <gtest/gtest.h>

#include "ledger/jobs/lifecycle.h"
#include "ledger/memory_ledger.h"

namespace harrow {
namespace {

class PlanningMarks : public testing::Test {
 protected:
  LiveNode node(std::string id) {
    return register_node(ledger, {.id = {id}}, ledger.grant_lease(std::chrono::seconds(10)));
  }

  MemoryLedger ledger;
  Marks marks{ledger};
  const Caller ada{"ada"}, bob{"bob"}, administrator{"admin", true};
};

TEST_F(PlanningMarks, JobsCountWhileTheyArePlannedUnlessTheirNodeHasGone) {
  const auto rivals_seen_by = [&](const LiveNode& self) {
    const PlanningMark mark(marks, self, bob);
    return count_rivals(ledger);
  };
  const LiveNode first = node("a"), second = node("b"), third = node("c");
  create_job(ledger, {{.id = {"queued"}}});

  const PlanningMark of_first(marks, first, ada);
  EXPECT_EQ(count_rivals(ledger), 1u);
  EXPECT_EQ(rivals_seen_by(second), 2u);
  EXPECT_EQ(rivals_seen_by(third), 2u);
  ledger.revoke_lease(first.lease);
  EXPECT_EQ(rivals_seen_by(third), 1u);
}

TEST_F(PlanningMarks, TheLastNodesAreKeptForUsersWhoHaveNone) {
  const PlanningMark first(marks, node("a"), ada), second(marks, node("b"), ada);
  const PlanningMark third(marks, node("c"), ada);
  EXPECT_NO_THROW(third.require_fair_share(5));

  const LiveNode fourth = node("d");
  EXPECT_THROW(PlanningMark(marks, fourth, ada).require_fair_share(5), HttpError);
  EXPECT_NO_THROW(PlanningMark(marks, fourth, ada).require_fair_share(8));
  EXPECT_NO_THROW(PlanningMark(marks, fourth, bob).require_fair_share(5));
  EXPECT_NO_THROW(PlanningMark(marks, fourth, administrator).require_fair_share(5));
}

}  // namespace
}  // namespace harrow
