#include <gtest/gtest.h>

#include "tensor/testing/noise_cases.h"

namespace harrow::testing {
namespace {

constexpr double kTolerance = 1e-10;

std::vector<Wires::Errors> errors_of(const Family& family, int trials) {
  Random random(7);
  std::vector<Wires::Errors> errors;
  for (int trial = 0; trial < trials; ++trial) {
    errors.push_back(family(trial / (trials - 1.0), random).errors());
  }
  return errors;
}

// Expects an alarm from `estimate` wherever the answer is clearly wrong, as some must be.
void expect_no_miss(const Family& family, double Wires::Errors::*estimate) {
  int wrong = 0;
  for (const Wires::Errors& errors : errors_of(family, 20)) {
    if (errors.actual < 10 * kTolerance) continue;
    ++wrong;
    EXPECT_GT(errors.*estimate, kTolerance) << "for an error of " << errors.actual;
  }
  EXPECT_GT(wrong, 5);
}

TEST(Noise, LongWellConditionedNetworksRaiseNoAlarm) {
  const Family gauges = [](double severity, Random& random) {
    return gauged_strip(1 + 2 * severity, 4000, random);
  };
  for (const Family& family : {Family(random_chain), Family(circuit_amplitude),
                               Family(cold_spin_chain), Family(small_then_selected), gauges}) {
    for (const Wires::Errors& errors : errors_of(family, 5)) {
      EXPECT_LT(errors.actual, kTolerance);
      EXPECT_LT(errors.estimated, kTolerance);
    }
  }
}

TEST(Noise, CancellationInOneOrTwoStepsIsSeen) {
  expect_no_miss(loss_over(1), &Wires::Errors::estimated);
  expect_no_miss(loss_over(2), &Wires::Errors::estimated);
}

TEST(Noise, IllConditionedGaugesAreSeen) {
  expect_no_miss(harsh_gauges, &Wires::Errors::estimated);
}

TEST(Noise, ASecondRunSeesLossThatIsSpreadThin) {
  for (const Family& family :
       {loss_over(400), Family(alternating_signs), Family(cancelled_then_selected)}) {
    expect_no_miss(family, &Wires::Errors::between_runs);
  }
}

TEST(Noise, CancellationInTheOneHeavyTileIsSeen) {
  const Mode spectator{0, 8192}, pair{1, 2};
  std::vector<Complex> input(2 * spectator.size);
  for (std::uint32_t i = 0; i < spectator.size; ++i) input[2 * i] = 1e-12;
  input[2 * 5000] = 0.3;
  input[2 * 5000 + 1] = -0.3 + 1e-9;
  WholeRun run(
      {.input = {spectator, pair}, .steps = {dense_step({pair}, {pair})}, .output = {spectator}},
      {input, {0.7, 0.7}});
  EXPECT_GT(relative_error(run.execute().magnitude), kTolerance);
}

TEST(Noise, AnEntryLostToUnderflowRaisesAnAlarmOnceItWouldMatter) {
  const auto errors_after = [](int steps_back) {
    Wires wires(1, 2, {1, 1});
    for (int step = 0; step < 1200; ++step) wires.apply(Square::diagonal({1, 0.51}));
    for (int step = 0; step < steps_back; ++step) wires.apply(Square::diagonal({0.01, 1}));
    return wires.errors();
  };
  EXPECT_LT(errors_after(50).estimated, kTolerance);
  const Wires::Errors overtaken = errors_after(400);
  EXPECT_GT(overtaken.actual, 0.1);
  EXPECT_GT(overtaken.estimated, 0.1);
}

TEST(Noise, AZeroFromZeroTermsIsExactButOneFromCancellationIsNot) {
  const auto error_of = [](std::vector<Complex> left, std::vector<Complex> right) {
    Wires wires(1, left.size(), left);
    wires.close(right);
    return wires.errors().estimated;
  };
  EXPECT_EQ(error_of({1, 0}, {0, 1}), 0);
  EXPECT_EQ(error_of({1e20, 1, -1e20}, {1, 1, 1}), 1);
}

}  // namespace
}  // namespace harrow::testing
