#include "node/survey/group.h"

#include <gtest/gtest.h>

#include "node/survey/tunables.h"

namespace harrow::survey {
namespace {

constexpr Seconds kNow{1e9};

LiveNodes::Snapshot cluster(unsigned hosts, unsigned nodes_each, unsigned cores) {
  LiveNodes::Snapshot live;
  for (unsigned node = 0; node < hosts * nodes_each; ++node) {
    const NodeId id{std::to_string(node)};
    live[id].profile = {
        .id = id, .host = std::to_string(node % hosts), .threads = 1, .host_cores = cores};
  }
  return live;
}

HostRates measured(const Group& group) {
  return summarize(group, std::vector(group.size(), kNominalRates), kNow);
}

TEST(SurveyGroup, AThousandNodesOfOneHostAreMeasuredOnceWithItsCoresBusy) {
  const auto live = cluster(1, 1000, 8);
  const Group group = choose_group(live, {}, {}, kNow);
  EXPECT_EQ(group.size(), 8u);
  EXPECT_TRUE(choose_group(live, measured(group), {}, kNow + kSurveyPeriod / 2).empty());
  EXPECT_FALSE(choose_group(live, measured(group), {}, kNow + kSurveyPeriod).empty());
}

TEST(SurveyGroup, AHostIsMeasuredAgainWhenMoreOfItsCoresHaveNodes) {
  const auto few = cluster(1, 5, 8), more = cluster(1, 8, 8);
  EXPECT_EQ(choose_group(more, measured(choose_group(few, {}, {}, kNow)), {}, kNow).size(), 8u);
}

TEST(SurveyGroup, EveryHostGetsItsTurnInAGroupThatCrossesTheNetwork) {
  const auto live = cluster(7, 40, 64);
  HostRates known;
  for (int turn = 0; turn < 4; ++turn) {
    const HostRates records = measured(choose_group(live, known, {}, kNow));
    EXPECT_EQ(records.size(), 2u);
    known.insert(records.begin(), records.end());
  }
  EXPECT_TRUE(choose_group(live, known, {}, kNow).empty());
}

TEST(SurveyGroup, BusyHostsAreLeftAlone) {
  const auto live = cluster(3, 1, 1);
  EXPECT_FALSE(measured(choose_group(live, {}, {"1"}, kNow)).contains("1"));
  EXPECT_TRUE(choose_group(live, {}, {"0", "1"}, kNow).empty());
}

TEST(SurveyGroup, AHostHasTheMedianOfThoseOfItsNodesThatKnowARate) {
  const auto live = cluster(1, 3, 3);
  const std::vector<Rates> rates{{.flops_per_core = 9, .disk_bytes_per_node = 7},
                                 {.flops_per_core = 1},
                                 {.flops_per_core = 2}};
  EXPECT_EQ(summarize(choose_group(live, {}, {}, kNow), rates, kNow).at("0").rates,
            (Rates{.flops_per_core = 2, .disk_bytes_per_node = 7}));
}

}  // namespace
}  // namespace harrow::survey
