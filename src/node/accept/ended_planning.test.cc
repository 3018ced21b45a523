// Planning may be ended at any allocation: when its time is up, its memory is recalled or its
// client has gone. Wherever that is, the node must live on.
#include <gtest/gtest.h>

#include "base/scratch_volume.h"
#include "base/testing/breaching.h"
#include "node/accept/prepare_job.h"
#include "plan/check/check_plan.h"
#include "plan/testing/examples.h"
#include "schedule/job_shape.h"

namespace harrow {
namespace {

class EndedPlanning : public testing::Test {
 protected:
  void SetUp() override {
    if (!Confinement::counts_memory()) GTEST_SKIP() << "a sanitizer has its own operator new";
  }

  // Returns the plan of the one attempt that is not ended.
  Plan end_everywhere(const Network& network, const std::optional<LeafFile>& leaves,
                      const PlanRequest& request) {
    const ClusterProfile profile{.nodes = 64, .memory = 64 * MiB};
    const Planning planning{.search =
                                [&](const Network& form, const PlanRequest& asked) {
                                  PlanOptions options = plan_options(asked, form);
                                  options.search_threads = 1;
                                  options.budget = Seconds();
                                  return make_plan(form, profile, options);
                                },
                            .profile_for = [&](Rank) { return profile; }};
    Plan plan;
    const Breaches breaches = breach_everywhere([&] {
      plan = prepare_job(network, leaves, {.plan = request}, planning).plan;
      check_plan(decode_plan(encode_plan(plan)));
      shape_of(plan);
    });
    EXPECT_GT(breaches.tried, 500u);
    EXPECT_EQ(breaches.fatal, 0u);
    return plan;
  }

  LeafFile random_leaves(const Network& network) {
    const LeafFile leaves = LeafFile::fresh(volume_.path() / "leaves");
    std::mt19937 random;
    std::normal_distribution normal;
    LeafWriter writer(leaves);
    for (const Indices& axes : network.inputs) {
      std::vector<Complex> values(count_elements(network, axes));
      for (Complex& value : values) value = {normal(random), normal(random)};
      writer.append(values);
      writer.end_tensor();
    }
    writer.finish();
    return leaves;
  }

  const TemporaryFolder folder_;
  const ScratchVolume volume_{folder_.path(), 1 * GiB};
};

TEST_F(EndedPlanning, OfAProductOfLargeMatrices) {
  const Plan plan =
      end_everywhere(layout::chain_example(2, 6000).network, std::nullopt, {.gang_size = 64});
  EXPECT_TRUE(std::ranges::any_of(plan.program.operations, [](const Operation& operation) {
    return std::holds_alternative<Multiply>(operation.action);
  }));
}

TEST_F(EndedPlanning, OfALatticesEnvironments) {
  const Network lattice = layout::strip_example(3, 3, 3).network;
  end_everywhere(lattice, random_leaves(lattice), {.environments = true});
}

}  // namespace
}  // namespace harrow
