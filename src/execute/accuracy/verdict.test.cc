#include "execute/accuracy/verdict.h"

#include <gtest/gtest.h>

#include <random>

#include "execute/accuracy/accuracy.h"

namespace harrow {
namespace {

Checks as_stored_by_format_8(Checks checks) {
  std::erase(checks.runs, Rounding::kLoud);
  checks.loud_run = LoudRun::kNever;
  return checks;
}

Checks measured(AccuracyGoal goal = {}) {
  return choose_checks({}, std::nullopt, goal);
}

// Makes runs until there is a verdict. `distance` gives that of each perturbed one.
std::pair<Accuracy, std::size_t> verdict_and_runs(const Checks& checks, Evidence evidence,
                                                  const std::function<double()>& distance,
                                                  double enclosure = 1, double loud = 0) {
  evidence.runs = {0};
  AccuracyVerdict verdict = NextRun{1};
  while (const auto* next = std::get_if<NextRun>(&verdict)) {
    evidence.runs.push_back(next->run);
    if (checks.runs[next->run] == Rounding::kPerturbed) evidence.distances.push_back(distance());
    if (checks.runs[next->run] == Rounding::kLoud) evidence.loud = loud;
    if (checks.runs[next->run] == Rounding::kDownward) evidence.enclosure = enclosure;
    verdict = weigh(checks, evidence);
  }
  return {std::get<Accuracy>(verdict), evidence.runs.size()};
}

TEST(Verdict, AProofCountsOnlyWhileTheSecondRunOfALargeJobAgrees) {
  Checks checks = measured();
  checks.rounding_bound = 1e-11;
  const auto at_distance = [&](double distance) {
    return verdict_and_runs(checks, {.largest = 1}, [=] { return distance; }).first;
  };
  EXPECT_EQ(at_distance(1e-15).assurance, Assurance::kBounded);
  EXPECT_EQ(at_distance(1e-15).error_estimate, 1e-11);
  EXPECT_EQ(at_distance(2e-11).assurance, Assurance::kMeasured);
  EXPECT_GE(at_distance(2e-11).error_estimate, 2e-11);
  EXPECT_NE(at_distance(2e-10).inexactness, Inexactness::kNone);
}

TEST(Verdict, OnlyAProofWithinTheGoalMakesAResultBounded) {
  EXPECT_EQ(assure({}, 1e-12).assurance, Assurance::kBounded);
  EXPECT_EQ(assure({}, 1e-9).assurance, Assurance::kMeasured);
  EXPECT_EQ(assure({}, NAN).assurance, Assurance::kMeasured);
  EXPECT_EQ(assure({.tolerance = INFINITY}, INFINITY).assurance, Assurance::kMeasured);
  EXPECT_EQ(assure({.verify = true}, 1e-12).assurance, Assurance::kMeasured);
  EXPECT_EQ(assure({.verify = false}, 1e-12).assurance, Assurance::kUnchecked);
  EXPECT_EQ(assure({.atol = 1e-8}, 1e-9).assurance, Assurance::kMeasured);
  EXPECT_EQ(assure({.atol = 1e-8}, 1e-9, 1).assurance, Assurance::kBounded);
  EXPECT_EQ(assure({.atol = 1e-8}, 1e-9, 100).assurance, Assurance::kMeasured);
}

TEST(Verdict, OnlyADoubtCostsFurtherRuns) {
  const auto outcome = [](double distance) {
    const auto [accuracy, runs] =
        verdict_and_runs(measured(), {.largest = 1}, [&] { return distance; });
    return std::pair(accuracy.inexactness, runs);
  };
  EXPECT_EQ(outcome(1e-14), std::pair(Inexactness::kNone, std::size_t{2}));
  EXPECT_EQ(outcome(2e-12), std::pair(Inexactness::kNone, std::size_t{4}));
  EXPECT_EQ(outcome(1e-9), std::pair(Inexactness::kCancellation, std::size_t{2}));
}

// The worst case: a real result that is just beyond the tolerance, with noise of any size.
TEST(Verdict, AWrongResultPassesLessThanOnceInAThousandTimes) {
  constexpr int kTrials = 200'000;
  std::mt19937_64 random(1);
  const Checks checks = measured();
  for (const double noise : {0.3e-10, 0.7e-10, 1e-10, 1.5e-10, 3e-10}) {
    std::normal_distribution<double> run(1.001e-10, noise);
    int passed = 0;
    for (int trial = 0; trial < kTrials; ++trial) {
      const auto distance = [&] { return std::abs(run(random)); };
      passed += verdict_and_runs(checks, {.largest = 1}, distance).first.inexactness ==
                Inexactness::kNone;
    }
    EXPECT_LT(passed, kTrials / 1000) << noise;
  }
}

TEST(Verdict, ACheckBesideAProofGivesNoEstimateBelowThatProof) {
  Checks checks = measured();
  checks.rounding_bound = 1e-11;
  const Evidence evidence{.largest = 1, .running = {.underflow = 1e-300}};
  EXPECT_GE(verdict_and_runs(checks, evidence, [] { return 0; }).first.error_estimate, 1e-11);
}

TEST(Verdict, OneLuckyRunDoesNotOverruleTheRunningEstimateButSeveralDo) {
  const auto outcome = [](const Checks& checks, double loud) {
    const auto [accuracy, runs] = verdict_and_runs(
        checks, {.largest = 1, .running = {.rounding = 1e-8}}, [] { return 1e-15; }, 1, loud);
    return std::pair(accuracy.inexactness, runs);
  };
  Checks checks = measured();
  EXPECT_EQ(outcome(checks, 1e-15), std::pair(Inexactness::kNone, std::size_t{8}));
  EXPECT_EQ(outcome(checks, 1e-8), std::pair(Inexactness::kNone, std::size_t{8}));
  EXPECT_EQ(outcome(checks, 1e3), std::pair(Inexactness::kCancellation, std::size_t{3}));
  checks = as_stored_by_format_8(checks);
  EXPECT_EQ(outcome(checks, 0), std::pair(Inexactness::kNone, std::size_t{7}));
}

TEST(Verdict, AnAmplifiedResultPassesOnlyAfterItsLoudRun) {
  const auto outcome = [](const Checks& checks, double loud) {
    const auto [accuracy, runs] = verdict_and_runs(
        checks, {.largest = 1, .running = {.amplified = true}}, [] { return 1e-15; }, 1, loud);
    return std::pair(accuracy.inexactness, runs);
  };
  Checks checks = measured();
  EXPECT_EQ(outcome(checks, 1e-15), std::pair(Inexactness::kNone, std::size_t{3}));
  EXPECT_EQ(outcome(checks, INFINITY), std::pair(Inexactness::kCancellation, std::size_t{3}));
  keep_runs(checks, least_runs(checks));
  EXPECT_EQ(outcome(checks, 0), std::pair(Inexactness::kCancellation, std::size_t{2}));
  checks = as_stored_by_format_8(checks);
  EXPECT_EQ(outcome(checks, 0), std::pair(Inexactness::kNone, std::size_t{2}));
}

TEST(Verdict, ADoubtAfterAnUnderflowIsSettledOnlyByANarrowEnclosure) {
  Checks checks = measured();
  const Evidence evidence{.largest = 1, .running = {.underflow = 1e-300}};
  const auto swamped = [] { return 1e30; };
  EXPECT_EQ(verdict_and_runs(checks, evidence, swamped).first.inexactness, Inexactness::kUnderflow);
  checks.runs.insert(checks.runs.end(), {Rounding::kUpward, Rounding::kDownward});
  for (const double enclosure : {1e-9, 1e-12}) {
    const auto [accuracy, runs] = verdict_and_runs(checks, evidence, swamped, enclosure);
    EXPECT_EQ(accuracy.inexactness,
              enclosure > 1e-10 ? Inexactness::kUnderflow : Inexactness::kNone);
    EXPECT_EQ(runs, 4u);
  }
}

TEST(Verdict, WithoutRoomForFurtherRunsADoubtIsAnAlarm) {
  Checks checks = measured();
  keep_runs(checks, least_runs(checks));
  const auto [accuracy, runs] = verdict_and_runs(checks, {.largest = 1}, [] { return 1e-11; });
  EXPECT_EQ(accuracy.inexactness, Inexactness::kCancellation);
  EXPECT_LE(runs, checks.runs.size());
}

TEST(Verdict, OnlyARunInDoublesLetsAnAnswerPass) {
  Checks checks = choose_checks({}, std::nullopt, {});
  EXPECT_EQ(checks.runs.at(1), Rounding::kPerturbed);
  checks.runs[1] = Rounding::kSingle;
  const AccuracyVerdict verdict = weigh(checks, {.runs = {0, 1}, .largest = 1});
  EXPECT_EQ(checks.runs.at(std::get<NextRun>(verdict).run), Rounding::kPerturbed);
}

TEST(Verdict, ATightEnclosureAlsoBoundsTheErrorRelativeToTheExactValue) {
  const Checks checks{.goal = {.tolerance = 1e-3}, .assurance = Assurance::kBounded};
  const Evidence evidence{.largest = 1, .running = {.underflow = 1e-300}, .enclosure = 1e-4};
  EXPECT_GE(std::get<Accuracy>(weigh(checks, evidence)).error_estimate, 1e-4 / (1 - 1e-4));
}

TEST(Verdict, NoAbsoluteToleranceAcceptsAnErrorThatOverflows) {
  const Evidence evidence{.largest = 1, .running = {.exp2 = -5000}};
  const auto passes = [&](double distance) {
    return verdict_and_runs(measured({.atol = 1e-12}), evidence, [&] {
             return distance;
           }).first.inexactness == Inexactness::kNone;
  };
  EXPECT_TRUE(passes(1e100));
  EXPECT_FALSE(passes(INFINITY));
}

TEST(Verdict, RunsThatAgreeDoNotExcuseARoundingThatTheyShare) {
  const Evidence evidence{.largest = 1, .running = {.unmeasured = 1e-9}};
  const auto [accuracy, runs] = verdict_and_runs(measured(), evidence, [] { return 0; });
  EXPECT_EQ(accuracy.inexactness, Inexactness::kCancellation);
  EXPECT_EQ(runs, 2u);
}

TEST(Verdict, AnAbsoluteToleranceHoldsBeyondTheRangeOfDoubles) {
  const auto passes = [](std::int64_t atol_exp2) {
    const Checks checks = measured({.atol = 1e-12, .atol_exp2 = atol_exp2});
    return verdict_and_runs(checks, {.running = {.exp2 = 5000}}, [] {
             return 1e-16;
           }).first.inexactness == Inexactness::kNone;
  };
  EXPECT_TRUE(passes(5000));
  EXPECT_FALSE(passes(4980));
}

}  // namespace
}  // namespace harrow
