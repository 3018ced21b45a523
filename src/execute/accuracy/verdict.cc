#include "execute/accuracy/verdict.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "execute/accuracy/tunables.h"

namespace harrow {
namespace {

class Judge {
 public:
  Judge(const Checks& checks, const Evidence& evidence) : checks_(checks), evidence_(evidence) {}

  AccuracyVerdict verdict() const {
    const RunningErrors& running = evidence_.running;
    if (checks_.assurance == Assurance::kBounded) return bounded();
    if (checks_.assurance == Assurance::kMeasured || !evidence_.distances.empty())
      return measured();
    // The running estimate takes a diagonal gauge for a cancellation, so its alarm is measured.
    const Accuracy guess = accuracy(running.rounding, running.underflow);
    const std::optional<NextRun> check = unmade(Rounding::kPerturbed);
    if (guess.inexactness == Inexactness::kCancellation && check) return *check;
    return guess;
  }

 private:
  bool underflowed() const { return evidence_.running.underflow > 0; }

  bool is_spoilt() const { return checks_.audited && evidence_.running.unbalanced; }

  AccuracyVerdict bounded() const {
    if (evidence_.enclosure) return enclosed();
    if (!underflowed() && !is_spoilt())
      return accuracy(checks_.rounding_bound * evidence_.largest, 0);
    return enclosing_run().value();
  }

  // An enclosure can be tight, so allow for an exact value below the answer, and for rounding here.
  Accuracy enclosed() const {
    const double distance = *evidence_.enclosure;
    return accuracy(0, distance / std::max(0.5, 1 - distance / evidence_.largest - 0x1p-50));
  }

  AccuracyVerdict measured() const {
    // The first runs of a stored plan of an older release may give no answer, or no check.
    if (const auto answer = unmade(Rounding::kPlain)) return *answer;
    if (evidence_.distances.empty()) return unmade(Rounding::kPerturbed).value();
    const double error = measured_error();
    if (evidence_.enclosure && *evidence_.enclosure < error) return enclosed();
    if (checks_.rounding_bound > 0 && !underflowed() && !is_spoilt() &&
        evidence_.runs.size() == checks_.first_runs) {
      Accuracy proved = accuracy(std::max(error, checks_.rounding_bound * evidence_.largest), 0);
      proved.assurance = Assurance::kBounded;
      if (proved.inexactness == Inexactness::kNone) return proved;
    }
    const Accuracy so_far = blames_underflow() ? accuracy(0, error) : accuracy(error, 0);
    if (so_far.inexactness == Inexactness::kNone) return so_far;

    std::optional<NextRun> next;
    if (least_error() + evidence_.running.unmeasured <= allowed()) {
      next = unmade(is_shifted() ? Rounding::kShifted : Rounding::kPerturbed);
    }
    if (!next && underflowed()) next = enclosing_run();
    return next ? AccuracyVerdict(*next) : so_far;
  }

  // Whether underflow, and not cancellation, is the likely cause of the checks' distances.
  bool blames_underflow() const {
    const double distance = std::ranges::max(evidence_.distances);
    return underflowed() &&
           (evidence_.largest == 0 || distance > kMargins[0] * evidence_.running.rounding);
  }

  std::optional<NextRun> unmade(Rounding rounding) const {
    for (std::uint32_t run = 0; run < checks_.runs.size(); ++run) {
      if (checks_.runs[run] == rounding && std::ranges::count(evidence_.runs, run) == 0)
        return NextRun{run};
    }
    return std::nullopt;
  }

  std::optional<NextRun> enclosing_run() const {
    const std::optional<NextRun> upward = unmade(Rounding::kUpward);
    return upward ? upward : unmade(Rounding::kDownward);
  }

  double allowed() const {
    return allowed_error(checks_.goal, evidence_.largest, evidence_.running.exp2);
  }

  // If there were so many perturbed runs, and those not yet made agreed with the answer exactly.
  double with_margin(std::size_t samples) const {
    double norm = 0;
    for (const double distance : evidence_.distances) norm = std::hypot(norm, distance);
    if (samples == 1 && checks_.turned && is_shifted()) return kMarginOfTurnedPair * norm;
    return kMargins[std::min(samples, kMargins.size()) - 1] * norm / std::sqrt(samples);
  }

  double measured_error() const {
    const std::size_t samples = evidence_.distances.size();
    if (samples >= kRunsToOverruleEstimate) return with_margin(samples);
    return std::max(with_margin(samples), evidence_.running.rounding);
  }

  double least_error() const {
    if (is_shifted()) return with_margin(checks_.runs.size() / 2);
    const auto made = std::ranges::count(evidence_.runs, Rounding::kPerturbed,
                                         [&](std::uint32_t run) { return checks_.runs[run]; });
    return with_margin(evidence_.distances.size() +
                       std::ranges::count(checks_.runs, Rounding::kPerturbed) - made);
  }

  bool is_shifted() const { return checks_.runs.back() == Rounding::kShifted; }

  Accuracy accuracy(double rounding, double underflow) const {
    (underflowed() ? underflow : rounding) += evidence_.running.unmeasured;
    const double error = rounding + underflow;
    Accuracy accuracy{.assurance = checks_.assurance,
                      .error_estimate = error == 0 ? 0 : error / evidence_.largest,
                      .log2_error = std::log2(error) + evidence_.running.exp2};
    if (!(error <= allowed())) {
      accuracy.inexactness =
          underflow > rounding ? Inexactness::kUnderflow : Inexactness::kCancellation;
    }
    return accuracy;
  }

  const Checks& checks_;
  const Evidence& evidence_;
};

}  // namespace

double allowed_error(const AccuracyGoal& goal, double largest, std::int64_t exp2) {
  const double shift = static_cast<double>(goal.atol_exp2) - static_cast<double>(exp2);
  const double absolute = goal.atol == 0 ? 0 : std::exp2(std::log2(goal.atol) + shift);
  // In these units either may overflow. An error that does so too need not be the smaller.
  return std::max(largest == 0 ? 0 : goal.tolerance * largest,
                  std::min(absolute, std::numeric_limits<double>::max()));
}

Checks assure(const AccuracyGoal& goal, double bound, std::optional<double> largest) {
  if (goal.verify == false) return {.goal = goal};
  const double allowed = largest ? allowed_error(goal, *largest) / *largest : goal.tolerance;
  if (goal.verify != true && std::isfinite(bound) && bound <= allowed)
    return {.goal = goal, .assurance = Assurance::kBounded, .rounding_bound = bound};
  return {.goal = goal, .assurance = Assurance::kMeasured, .first_runs = 2};
}

void add_measuring_runs(Checks& checks) {
  checks.runs.insert(checks.runs.end(), kMargins.size(), Rounding::kPerturbed);
}

void add_enclosing_runs(Checks& checks) {
  checks.runs.insert(checks.runs.end(), {Rounding::kUpward, Rounding::kDownward});
}

AccuracyVerdict weigh(const Checks& checks, const Evidence& evidence) {
  return Judge(checks, evidence).verdict();
}

}  // namespace harrow
