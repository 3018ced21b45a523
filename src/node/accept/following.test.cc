#include "node/accept/following.h"

#include <gmock/gmock.h>

namespace harrow {
namespace {

using testing::ElementsAre;

constexpr Bytes kCap = 64 * MiB;

ClusterCensus census_of(std::size_t live, std::size_t known) {
  std::vector<NodeProfile> all;
  std::vector<NodeStatus> nodes(known);
  for (std::size_t number = 0; number < known; ++number) {
    nodes[number].profile = all.emplace_back(
        NodeProfile{.host = std::to_string(number), .memory_cap = kCap, .threads = 1});
    nodes[number].alive = number < live;
  }
  const std::vector<NodeProfile> living(all.begin(), all.begin() + live);
  return {view_of(living, kNominalRates), view_of(all, kNominalRates), ClusterRates(living, {}),
          DiskSizes(nodes), ClusterDisks(living)};
}

// Five nodes live of seven that are known, and nine accepted the job.
class AnyCluster : public testing::Test {
 protected:
  template <typename Refusal = Refused>
  void plan_needing(std::size_t nodes) {
    const auto prepare = [&](const AdjustCensus& adjust) {
      ClusterCensus census = census_of(5, 7);
      adjust(census);
      tried_.push_back(census.live.caps.size());
      if (tried_.back() < nodes) throw Refusal("its slices are too dear");
    };
    tried_.clear();
    prepare_for_any_cluster(prepare, {.nodes_by_cap = {{kCap, 9}}});
  }

  std::vector<std::size_t> tried_;
};

TEST_F(AnyCluster, APlanThatIsRefusedForTheLiveNodesIsMadeForThoseThatAreAway) {
  plan_needing(5);
  EXPECT_THAT(tried_, ElementsAre(5));
  plan_needing(7);
  EXPECT_THAT(tried_, ElementsAre(5, 7));
  plan_needing(9);
  EXPECT_THAT(tried_, ElementsAre(5, 7, 9));
}

TEST_F(AnyCluster, ARefusalIsFinalOnlyIfItHoldsForAll) {
  EXPECT_THROW(plan_needing(10), Refused);
  EXPECT_THAT(tried_, ElementsAre(5, 7, 9));
  EXPECT_THROW(plan_needing<NotNow>(10), NotNow);
  EXPECT_THAT(tried_, ElementsAre(5));
}

TEST(Growth, MakesSavedWorkAgainOnlyAtASecondStopAndToEndMuchSooner) {
  EXPECT_TRUE(may_grow_from({.done = 0.67, .kept = 0.66}, 0.7, false, 1));
  EXPECT_FALSE(may_grow_from({.done = 0.67, .kept = 0.5}, 0.3, false, 1));
  EXPECT_TRUE(may_grow_from({.done = 0.67, .kept = 0.5}, 0.3, false, 2));
  EXPECT_FALSE(may_grow_from({.done = 0.67, .kept = 0.5}, 0.6, false, 9));
  EXPECT_FALSE(may_grow_from({.done = 0.98, .kept = 0.9}, 0.3, false, 9));
}

TEST(Growth, CountsTheCheckThatReplacesALostProof) {
  EXPECT_TRUE(may_grow_from({.done = 0.13, .kept = 0.13}, 0.55, false, 1));
  EXPECT_FALSE(may_grow_from({.done = 0.13, .kept = 0.13}, 0.55, true, 1));
  EXPECT_TRUE(may_grow_from({.done = 0.13, .kept = 0.13}, 0.3, true, 1));
}

}  // namespace
}  // namespace harrow
