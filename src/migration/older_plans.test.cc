#include "migration/older_plans.h"

#include <gtest/gtest.h>

#include "execute/accuracy/accuracy.h"
#include "execute/testing/executor_test.h"
#include "plan/check/check_plan.h"

namespace harrow {
namespace {

class OlderPlans : public testing::Test {
 protected:
  OlderPlans() {
    plan_.checks = choose_checks(plan_, problem_.leaf_file, {.verify = true});
    plan_.checks.seed = 1;
  }

  void run() const {
    require_runnable(plan_, [&] { return problem_.leaf_file; });
  }

  void expect_a_new_plan() {
    EXPECT_THROW(run(), OutdatedPlan);
    plan_ = brought_up_to_date(plan_, problem_.leaf_file);
    EXPECT_NO_THROW(check_plan(plan_));
    EXPECT_NO_THROW(run());
    EXPECT_EQ(plan_.checks.assurance, Assurance::kMeasured);
  }

  const Problem problem_{parse_network(
      R"({"inputs": [[0, 1], [1, 2], [2, 0]], "output": [], "size_dict": {"0": 4, "1": 4, "2": 4}})")};
  Plan plan_ = make_plan(problem_.network, {}, {});
};

TEST_F(OlderPlans, ThoseOfFormat8GoOn) {
  plan_.checks.turned = true;
  EXPECT_NO_THROW(run());
  plan_.checks.turned = false;  // As during the upgrade from format 7.
  plan_.checks.seed = 0;
  EXPECT_NO_THROW(run());
}

TEST_F(OlderPlans, NoneRunsInSinglePrecision) {
  plan_.checks.runs = {Rounding::kPlain, Rounding::kSingle, Rounding::kPerturbed};
  expect_a_new_plan();
  plan_.checks.runs = {Rounding::kGauged, Rounding::kProbe, Rounding::kPlain, Rounding::kPerturbed};
  expect_a_new_plan();
}

TEST_F(OlderPlans, NorWithACheckThatSampledItsCare) {
  plan_.checks.turned = true;
  plan_.checks.seed = 0;
  expect_a_new_plan();
}

}  // namespace
}  // namespace harrow
