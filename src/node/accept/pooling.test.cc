#include "node/accept/pooling.h"

#include <gmock/gmock.h>

#include "base/error.h"
#include "plan/testing/examples.h"
#include "prepare/submission.h"

namespace harrow {
namespace {

std::vector<NodeProfile> nodes_with(std::initializer_list<Bytes> caps) {
  std::vector<NodeProfile> nodes;
  for (const Bytes cap : caps) {
    nodes.push_back({.host = "a", .memory_cap = cap * MiB, .threads = 1, .host_cores = 8});
  }
  return nodes;
}

TEST(Pooling, ALargeNodeCountsAsSeveralSmallOnesButBringsOnlyItsOwnCores) {
  const ClusterView view = view_of(nodes_with({64, 64, 64, 64, 64, 256}), kNominalRates);
  EXPECT_EQ(view.even.nodes, 6u);
  EXPECT_EQ(view.pooled.value().nodes, 5u + 4u);
  EXPECT_EQ(view.pooled->memory, 64 * MiB);
  EXPECT_EQ(view.pooled->cores, 6u);
}

TEST(Pooling, NodesOfNearlyOneSizeArePlannedForOnce) {
  EXPECT_FALSE(view_of(nodes_with({64, 64, 64}), kNominalRates).pooled);
  EXPECT_FALSE(view_of(nodes_with({64, 70, 80}), kNominalRates).pooled);
}

// As a node plans a job whose order is given.
JobShape shape_for(const layout::Example& example, const ClusterView& view, PlanRequest request,
                   bool may_use_parts = true) {
  request.path = example.path;
  PlanOptions options = plan_options(request, example.network);
  options.may_use_parts = may_use_parts;
  const auto make = [&](const ClusterProfile& profile, const PlanOptions& with) {
    return make_plan(example.network, profile, with);
  };
  Plan plan = plan_for(view, options, [&](auto& profile) { return make(profile, options); });
  plan = with_nodes_to_spare(std::move(plan), view, options, make);
  EXPECT_LE(plan.gang_size, profile_with(plan.gang_size, view, view).nodes);
  return shape_on(plan, view, view);
}

TEST(Pooling, AGangThatIsAskedForMayIncludeTheSmallerNodes) {
  const ClusterView view = view_of(nodes_with({96, 160, 160, 160, 160, 160}), kNominalRates);
  const layout::Example product = layout::chain_example(1, 64);
  EXPECT_EQ(shape_for(product, view, {.gang_size = 6}).gang_size, 6u);
  EXPECT_THAT([&] { shape_for(product, view, {.gang_size = 7}); },
              testing::ThrowsMessage<Refused>(testing::HasSubstr("the cluster has 6 nodes")));
}

TEST(Pooling, AJobDoesWithoutTheOneLargeNodeIfThatCostsLittle) {
  const ClusterView view =
      view_of(nodes_with({128, 128, 128, 128, 128, 128, 128, 2048}), kNominalRates);
  const JobShape shape = shape_for(layout::strip_example(9, 60, 4), view, {.environments = true});
  EXPECT_EQ(spare_nodes_warning(shape, view.caps), std::nullopt);
}

TEST(Pooling, AStripLeavesNodesToSpareByRunningInParts) {
  const ClusterView view = view_of(nodes_with({64, 64, 64, 64, 64, 64, 64}), kNominalRates);
  const JobShape shape = shape_for(layout::strip_example(11, 16, 4), view, {});
  EXPECT_EQ(shape.slices, 1u);
  EXPECT_EQ(spare_nodes_warning(shape, view.caps), std::nullopt);
}

TEST(Pooling, AJobKeepsAllNodesWithAWarningIfFewerWouldCostFarMore) {
  const ClusterView view = view_of(nodes_with({64, 64, 64, 64, 64, 64, 64}), kNominalRates);
  const JobShape shape = shape_for(layout::strip_example(11, 16, 4), view, {}, false);
  EXPECT_EQ(shape.slices, 1u);
  EXPECT_TRUE(spare_nodes_warning(shape, view.caps));
  EXPECT_FALSE(spare_nodes_warning(shape, std::vector<Bytes>(shape.min_nodes + 2, 64 * MiB)));
}

}  // namespace
}  // namespace harrow
