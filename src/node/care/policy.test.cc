#include "node/care/policy.h"

#include <gtest/gtest.h>

#include "node/tunables.h"

namespace harrow {
namespace {

const NodeId kA{"a"}, kB{"b"}, kC{"c"}, kD{"d"};
const BlobRecord kResult{digest(bytes_of("result")), 6, {kA, kB, kC}};

LiveNodes::Snapshot live(std::map<NodeId, Revision> incarnations) {
  LiveNodes::Snapshot nodes;
  for (const auto& [id, revision] : incarnations) nodes[id].incarnation = {revision};
  return nodes;
}

LocalBlob copy_of(std::string_view content, Seconds age) {
  return {{JobId{"j"}, digest(bytes_of(content)), content.size()}, age};
}

TEST(Repair, IsNeededWhenAHolderIsGoneOrHasRestarted) {
  EXPECT_FALSE(needs_repair(kResult, live({{kA, 1}, {kB, 2}, {kC, 3}, {kD, 9}}), {3}));
  EXPECT_TRUE(needs_repair(kResult, live({{kA, 1}, {kB, 2}, {kD, 3}}), {3}));
  EXPECT_TRUE(needs_repair(kResult, live({{kA, 1}, {kB, 2}, {kC, 4}}), {3}));
}

TEST(Scrub, RestsForWhatItReadButNotForASilentHolder) {
  EXPECT_EQ(scrub_cost(Seconds(0.1), KiB), Seconds(0.1));
  EXPECT_EQ(scrub_cost(Seconds(100), 100 * GiB), Seconds(100));
  EXPECT_LT(scrub_cost(Seconds(10), KiB), 2 * kRepairPeriod);
}

TEST(Scrub, TheRestsOfARoundAreBoundedHoweverLargeTheStore) {
  EXPECT_EQ(scrub_rest(Seconds(1), GiB, 10 * GiB), Seconds(9));
  EXPECT_LE(100'000 * scrub_rest(Seconds(1), GiB, 100'000 * GiB), kLongestScrubRest + Seconds(1));
}

TEST(Collection, SparesEverythingOfAJobThatMayStillRun) {
  EXPECT_FALSE(is_garbage(copy_of("leaves", Seconds(1e9)), {.all = true}, kD));
}

TEST(Collection, KeepsOnlyTheResultOfAnEndedJob) {
  EXPECT_TRUE(is_garbage(copy_of("leaves", Seconds(0)), {.result = kResult}, kA));
  EXPECT_FALSE(is_garbage(copy_of("result", Seconds(1e9)), {.result = kResult}, kA));
  EXPECT_TRUE(is_garbage(copy_of("result", Seconds(0)), {}, kA));
}

TEST(Collection, GivesAnUnlistedCopyTimeToBeListed) {
  EXPECT_FALSE(is_garbage(copy_of("result", Seconds(1)), {.result = kResult}, kD));
  EXPECT_TRUE(is_garbage(copy_of("result", 2 * kSurplusCopyAge), {.result = kResult}, kD));
}

TEST(Collection, AsksRarelyButNeverStops) {
  const Seconds step{1.7};
  Seconds last_asked{0};
  int questions = 0;
  for (Seconds age = step; age < std::chrono::hours(1); age += step) {
    EXPECT_LE(age - last_asked, kLongestCollectionGap + 2 * step);
    if (!collection_is_due(age, step)) continue;
    last_asked = age;
    ++questions;
  }
  EXPECT_LT(questions, 40);
}

}  // namespace
}  // namespace harrow
