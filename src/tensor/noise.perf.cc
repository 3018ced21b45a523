// How often the running error estimate and a second run are right about a tolerance of 1e-10.
// An error within a factor of ten of the tolerance counts for neither side.
#include <fmt/format.h>

#include "tensor/testing/noise_cases.h"

namespace harrow::testing {
namespace {

constexpr double kTolerance = 1e-10;
constexpr int kTrials = 60;

struct Score {
  void add(double actual, double estimated) {
    misses += actual > 10 * kTolerance && estimated <= kTolerance;
    false_alarms += actual < kTolerance / 10 && estimated > kTolerance;
  }

  int misses = 0, false_alarms = 0;
};

void report(std::string_view name, const Family& family) {
  Random random(1);
  Score running, second_run;
  int wrong = 0, right = 0;
  for (int trial = 0; trial < kTrials; ++trial) {
    const Wires::Errors errors = family(trial / (kTrials - 1.0), random).errors();
    wrong += errors.actual > 10 * kTolerance;
    right += errors.actual < kTolerance / 10;
    running.add(errors.actual, errors.estimated);
    second_run.add(errors.actual, errors.between_runs);
  }
  fmt::print("{:<26}{:>6}{:>6}{:>12} /{:>3}{:>12} /{:>3}\n", name, wrong, right, running.misses,
             running.false_alarms, second_run.misses, second_run.false_alarms);
}

}  // namespace
}  // namespace harrow::testing

int main() {
  using namespace harrow::testing;
  fmt::print("{:<26}{:>6}{:>6}{:>17}{:>17}\n", "misses / false alarms", "wrong", "right", "running",
             "second run");
  report("random chain", random_chain);
  report("circuit amplitude", circuit_amplitude);
  report("cold spin chain", cold_spin_chain);
  report("mild gauges", mild_gauges);
  report("harsh gauges", harsh_gauges);
  for (const int steps : {1, 2, 4, 10, 40, 400}) {
    report(fmt::format("loss over {} steps", steps), loss_over(steps));
  }
  report("alternating signs", alternating_signs);
  report("cancelled, then selected", cancelled_then_selected);
  report("small, then selected", small_then_selected);
}
