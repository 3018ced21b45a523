#include "node/care/repair/moves.h"

#include <gmock/gmock.h>

#include "node/care/repair/inventory.h"
#include "store/tunables.h"

namespace harrow::repair {
namespace {

using testing::ElementsAre;

// A node's first letter is its rack, and the first two its host. A capital last letter votes.
Health fit(const std::vector<std::string>& names) {
  Health health;
  for (const std::string& name : names) {
    health[{name}].peer = {.id = {name},
                           .host = name.substr(0, 2),
                           .rack = name.substr(0, 1),
                           .voter = std::isupper(name.back()) != 0};
  }
  return health;
}

FileState file_on(const std::vector<std::string>& holders, Bytes size = 0) {
  FileState file{.entry = {.blob = {.size = size}}};
  for (const std::string& holder : holders) file.entry.blob.holders.push_back({holder});
  return file;
}

// None if there is no move.
std::vector<std::string> next_holders(const Health& health, const FileState& file,
                                      const std::set<NodeId>& busy = {}) {
  std::vector<std::string> names;
  for (const Batch& batch : Planner(health).plan({&file}, busy, 0)) {
    for (const NodeId& holder : batch.at(0).holders) names.push_back(holder.value);
  }
  return names;
}

TEST(Moves, TheFileWithTheFewestCopiesGoesFirstAndADrainLast) {
  Health health = fit({"a1x", "a2x", "a3x", "a4x"});
  health[{"a1x"}].peer.draining = true;
  const FileState drained = file_on({"a1x", "a2x", "a3x"}, GiB);
  const FileState two_left = file_on({"gone", "a2x", "a3x"}, 2 * GiB);
  const FileState one_left = file_on({"gone", "lost", "a3x"}, 3 * GiB);
  std::vector<const FileState*> files{&drained, &two_left, &one_left};
  for (; !files.empty(); files.pop_back()) {
    const std::vector<Batch> batches = Planner(health).plan(files, {{"a2x"}, {"a3x"}}, 0);
    ASSERT_THAT(batches, ElementsAre(testing::SizeIs(1)));
    EXPECT_EQ(batches[0][0].entry.blob, files.back()->entry.blob);
  }
}

TEST(Moves, AllNodesShareTheWorkEvenly) {
  const FileState file = file_on({"gone", "a1x", "a2x"});
  const Planner planner(fit({"a1x", "a2x", "a3x", "a4x", "a5x", "a6x"}));
  const std::vector<Batch> batches = planner.plan(std::vector(40, &file), {}, 0);
  EXPECT_THAT(batches, testing::AllOf(testing::SizeIs(4), testing::Each(testing::SizeIs(10))));
}

TEST(Moves, CopiesMoveApartOnlyWhileThereAreHostsOrRacksToSpare) {
  const FileState on_one = file_on({"a1x", "a1y", "a1z"}), on_two = file_on({"a1x", "a1y", "a2x"});
  EXPECT_THAT(next_holders(fit({"a1w", "a1x", "a1y", "a1z"}), on_one), ElementsAre());
  EXPECT_THAT(next_holders(fit({"a1x", "a1y", "a1z", "a2x"}), on_one),
              ElementsAre("a2x", "a1y", "a1z"));
  EXPECT_THAT(next_holders(fit({"a1x", "a1y", "a1z", "a2x"}), on_two), ElementsAre());
  EXPECT_THAT(next_holders(fit({"a1x", "a1y", "a2x", "a3x"}), on_two),
              ElementsAre("a3x", "a1y", "a2x"));
  EXPECT_THAT(next_holders(fit({"a1x", "a1y", "a2x", "a3x", "b1x"}), on_two),
              ElementsAre("b1x", "a1y", "a2x"));
}

TEST(Moves, NoFileStaysOnVotersAlone) {
  const Health health = fit({"a1V", "b1V", "c1V", "d1V", "a2x"});
  EXPECT_THAT(next_holders(health, file_on({"a1V", "b1V", "c1V"})),
              ElementsAre("a2x", "b1V", "c1V"));
}

TEST(Moves, ADrainGivesTheLastCopyOffTheVotersToNoVoterWhileAnotherNodeStays) {
  Health health = fit({"a1V", "a2V", "a3V", "a4x", "a5x"});
  health[{"a4x"}].peer.draining = true;
  FileState file = file_on({"a1V", "a2V", "a4x"});
  EXPECT_FALSE(Planner(health).plan({&file}, {}, 0).at(0).at(0).beyond_budget);
  file.failures = 1;
  file.failed_on = {{"a5x"}};
  EXPECT_THAT(next_holders(health, file), ElementsAre("a1V", "a2V", "a5x"));
  EXPECT_TRUE(Planner(health).plan({&file}, {}, 0).at(0).at(0).beyond_budget);
  health.erase({"a5x"});
  EXPECT_THAT(next_holders(health, file), ElementsAre("a1V", "a2V", "a3V"));
}

TEST(Moves, VotersRelieveADrainedNodeIfTwoOthersCannotButNotIfThreeCannot) {
  Health health = fit({"a1V", "a2V", "a3V", "a4x", "a5x", "a6x", "a7x"});
  health[{"a4x"}].peer.draining = true;
  FileState file = file_on({"a1V", "a2V", "a4x"});
  file.failed_on = {{"a5x"}, {"a6x"}, {"a7x"}, {"a5x"}};
  file.failures = 4;
  EXPECT_THAT(next_holders(health, file), ElementsAre("a1V", "a2V", testing::EndsWith("x")));
  health.erase({"a7x"});
  EXPECT_THAT(next_holders(health, file), ElementsAre("a1V", "a2V", "a3V"));
}

TEST(Moves, TheBestPlaceIsWaitedForUnlessItHasFailed) {
  const Health health = fit({"a1x", "a2x", "b1x", "c1x"});
  FileState file = file_on({"a1x", "b1x", "gone"});
  EXPECT_THAT(next_holders(health, file, {{"c1x"}}), ElementsAre());
  file.failed_on = {{"c1x"}};
  EXPECT_THAT(next_holders(health, file), ElementsAre("a1x", "b1x", "a2x"));
}

TEST(Moves, ADrainedNodeIsGivenNothingAndKeepsItsCopyIfNobodyCanTakeIt) {
  Health health = fit({"a1x", "a2x", "a3x"});
  health[{"a1x"}].peer.draining = true;
  EXPECT_THAT(next_holders(health, file_on({"a1x", "a2x", "a3x"})), ElementsAre());
  EXPECT_THAT(next_holders(health, file_on({"gone", "a2x", "a3x"})), ElementsAre());
}

TEST(Moves, AHolderThatMayComeBackIsStruckOffAfterOneThatHasLostItsCopy) {
  FileState file = file_on({"gone", "a1x", "a2x"});
  file.lacking = {{"a1x"}};
  EXPECT_THAT(next_holders(fit({"a1x", "a2x", "b1x"}), file), ElementsAre("gone", "b1x", "a2x"));
}

TEST(Scrub, EachFileIsDueOnceInAnIntervalAndThenInEveryShorterOne) {
  const Seconds shorter = store::scrub_interval(GiB), longer = store::scrub_interval(10 * GiB);
  for (const std::string key : {"a", "b", "c"}) {
    int times = 0;
    for (Seconds at{1e9}; at < Seconds(1e9) + longer; at += Seconds(1)) {
      if (!scrub_is_due(key, longer, at, at + Seconds(1))) continue;
      ++times;
      EXPECT_TRUE(scrub_is_due(key, shorter, at, at + Seconds(1)));
    }
    EXPECT_EQ(times, 1);
  }
}

TEST(Scrub, ItsIntervalIsBoundedHoweverLargeTheStore) {
  EXPECT_EQ(store::scrub_interval(0), Seconds(10));
  EXPECT_LE(store::scrub_interval(100'000 * GiB), std::chrono::hours(24));
}

TEST(Moves, TheArchiveKeepsOffTheVotersEvenWhereTheyHaveTheBetterHosts) {
  const Health health = fit({"a1x", "a1y", "a1z", "b1V", "c1V"});
  const auto in_archive = [](const std::vector<std::string>& holders) {
    FileState file = file_on(holders);
    file.entry.job = {kArchiveName};
    return file;
  };
  const auto off_the_voters = ElementsAre("a1x", "a1y", "a1z");
  EXPECT_THAT(next_holders(health, in_archive({"a1x", "a1y", "gone"})), off_the_voters);
  EXPECT_THAT(next_holders(health, in_archive({"a1x", "a1y", "b1V"})), off_the_voters);
  EXPECT_THAT(next_holders(health, in_archive({"a1x", "a1y", "a1z"})), ElementsAre());
}

}  // namespace
}  // namespace harrow::repair
