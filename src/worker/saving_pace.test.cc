#include "worker/saving_pace.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace harrow::schedule {
namespace {

double between(double interval, double cost, double worked, double earlier = 0) {
  return time_between_saves(Seconds{interval}, Seconds{cost}, Seconds{earlier}, Seconds{worked})
      .count();
}

TEST(SavingPace, SavesThatOutlastTheIntervalLeaveMostOfTheTimeToComputing) {
  EXPECT_EQ(between(0.7, 1.5, 100), 6);
  EXPECT_EQ(between(0.7, 3, 100), 7);
}

TEST(SavingPace, VerySlowSavesDoNotFollowEachOtherWithoutABreak) {
  EXPECT_EQ(between(0.7, 8, 100, 8), 10);
  EXPECT_EQ(between(0.7, 20, 100, 12), 23);
  EXPECT_EQ(between(0.7, 8, 8, 8), 9);
}

// A known issue: see N1482.
TEST(SavingPace, SavesThatOutlastTheIntervalDoNotYetLeaveHalfOfTheTime) {
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(between(0.7, 10, 1000, 10), 20), "between");
}

TEST(SavingPace, ButOneThatWasHeldUpHardlyDelaysTheNext) {
  EXPECT_EQ(between(0.7, 12, 100, 0.5), 12.125);
}

TEST(SavingPace, OtherwiseTheIntervalHolds) {
  EXPECT_EQ(between(0.05, 0.2, 100), 0.05);
  EXPECT_EQ(between(10, 9, 100), 10);
  EXPECT_EQ(between(600, 60, 1e4), 600);
}

TEST(SavingPace, AShortTaskRisksLittleOfItsWork) {
  EXPECT_EQ(between(0.7, 2, 8), 3);
}

TEST(SavingPace, ASlowSaveOfTheLastTaskDelaysNoneOfThisOne) {
  EXPECT_EQ(between(0.1, 4, 0), 0.1);
}

TEST(SavingPace, WorkThatSavesStopHasMostOfTheTimeUnlessThatLeavesMuchUnsaved) {
  const auto owed = [](double stopped, double worked) {
    return work_owed(Seconds{stopped}, Seconds{worked}).count();
  };
  EXPECT_EQ(owed(0.1, 100), 0);
  EXPECT_EQ(owed(0.5, 100), 4.5);
  EXPECT_EQ(owed(13, 100), 7);
  EXPECT_EQ(owed(13, 2), 2);
}

TEST(SavingPace, AGangDoesNotOutrunASlowDiskToTheEndOfItsRange) {
  EXPECT_TRUE(may_run_ahead_of_save(Seconds{6}, Seconds{20}));
  EXPECT_FALSE(may_run_ahead_of_save(Seconds{13}, Seconds{20}));
  EXPECT_FALSE(may_run_ahead_of_save({}, Seconds{1000}));
}

TEST(SavingPace, OnlyALargeCheckpointWaitsAndOnlyForAMuchNarrowerPlaceThatIsNear) {
  EXPECT_TRUE(is_worth_waiting(Seconds{2}, 1e9, 0.25e9));
  EXPECT_FALSE(is_worth_waiting(Seconds{2}, 1e9, 0.75e9));
  EXPECT_FALSE(is_worth_waiting(Seconds{2}, 1e7, 0));
  EXPECT_FALSE(is_worth_waiting(Seconds{6}, 1e12, 0));
}

}  // namespace
}  // namespace harrow::schedule
