#include "node/accept/prepare_job.h"

#include <gtest/gtest.h>

#include "plan/liveness.h"
#include "plan/testing/examples.h"
#include "store/capture_store.h"

namespace harrow {
namespace {

// With so few cores and so much memory, the search sees no use for more than two nodes.
TEST(PrepareJob, AJobIsLaidOutForTheGangThatItsDisksAskFor) {
  const ClusterProfile profile{.nodes = 12, .memory = 512 * MiB, .cores = 2};
  const Bytes disk = 12 * MiB;
  const Planning planning{.search =
                              [&](const Network& network, const PlanRequest& request) {
                                return make_plan(network, profile, plan_options(request, network));
                              },
                          .profile_for = [&](Rank) { return profile; },
                          .disks = ClusterDisks(disk)};
  const layout::Example strip = layout::strip_example(10, 40, 4);
  const Plan plan = prepare_job(strip.network, {}, {.plan = {.path = strip.path}}, planning).plan;

  EXPECT_EQ(plan.prediction.disk_warning, "");
  EXPECT_GT(plan.min_nodes, 4u);
  const std::vector<double> saved = saved_elements(plan.program, plan.min_nodes);
  for (std::size_t i = 0; i < saved.size(); ++i) {
    if (!plan.program.operations[i].checkpoint_after) continue;
    ASSERT_LE(checkpoint_disk_need(saved[i] * size_of(plan.program.element)), disk);
  }
}

}  // namespace
}  // namespace harrow
