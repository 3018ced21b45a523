#include "execute/accuracy/verdict.h"

#include <algorithm>
#include <cmath>

#include "execute/accuracy/tunables.h"

namespace harrow {
namespace {

class Judge {
 public:
  Judge(const Checks& checks, const Evidence& evidence) : checks_(checks), evidence_(evidence) {}

  AccuracyVerdict verdict() const {
    const RunningErrors& running = evidence_.running;
    if (checks_.assurance == Assurance::kBounded) return bounded();
    if (checks_.assurance == Assurance::kMeasured)
      return evidence_.single ? by_single() : measured();
    return accuracy(running.rounding, running.underflow);
  }

 private:
  AccuracyVerdict bounded() const {
    const double rounding = checks_.rounding_bound * evidence_.largest;
    if (evidence_.running.underflow == 0) return accuracy(rounding, 0);
    if (evidence_.enclosure) return accuracy(rounding, *evidence_.enclosure);
    return enclosing_run().value();
  }

  // A term that single precision has dropped shows nothing of the rounding error that it carries.
  AccuracyVerdict by_single() const {
    const RunningErrors& running = evidence_.running;
    const double rounding = kMargins[0] * evidence_.single->distance / kSingleRoundoffRatio;
    const Accuracy so_far = accuracy(std::max(rounding, running.rounding),
                                     running.underflow + evidence_.single->underflow);
    if (so_far.inexactness == Inexactness::kNone) return so_far;
    return unmade(Rounding::kPerturbed).value();
  }

  AccuracyVerdict measured() const {
    const double lost =
        std::min(evidence_.running.underflow, evidence_.enclosure.value_or(INFINITY));
    const Accuracy so_far = accuracy(measured_rounding(), lost);
    if (so_far.inexactness == Inexactness::kNone) return so_far;

    const double least = least_rounding();
    std::optional<NextRun> next;
    if (least + lost <= allowed_error()) {
      next = unmade(is_shifted() ? Rounding::kShifted : Rounding::kPerturbed);
    } else if (least <= allowed_error()) {
      next = enclosing_run();
    }
    return next ? AccuracyVerdict(*next) : so_far;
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

  double allowed_error() const {
    const AccuracyGoal& goal = checks_.goal;
    const double shift = static_cast<double>(goal.atol_exp2) - evidence_.running.exp2;
    const double absolute = goal.atol == 0 ? 0 : std::exp2(std::log2(goal.atol) + shift);
    return std::max(goal.tolerance * evidence_.largest, absolute);
  }

  // If there were so many perturbed runs, and those not yet made agreed with the answer exactly.
  double with_margin(std::size_t samples) const {
    double norm = 0;
    for (const double distance : evidence_.distances) norm = std::hypot(norm, distance);
    return kMargins[std::min(samples, kMargins.size()) - 1] * norm / std::sqrt(samples);
  }

  double measured_rounding() const {
    const std::size_t samples = evidence_.distances.size();
    if (samples >= kRunsToOverruleEstimate) return with_margin(samples);
    return std::max(with_margin(samples), evidence_.running.rounding);
  }

  double least_rounding() const {
    return with_margin(is_shifted() ? checks_.runs.size() / 2
                                    : std::ranges::count(checks_.runs, Rounding::kPerturbed));
  }

  bool is_shifted() const { return checks_.runs.back() == Rounding::kShifted; }

  Accuracy accuracy(double rounding, double underflow) const {
    const double error = rounding + underflow;
    Accuracy accuracy{.assurance = checks_.assurance,
                      .error_estimate = error == 0 ? 0 : error / evidence_.largest,
                      .log2_error = std::log2(error) + evidence_.running.exp2};
    if (!(error <= allowed_error())) {
      accuracy.inexactness =
          underflow > rounding ? Inexactness::kUnderflow : Inexactness::kCancellation;
    }
    return accuracy;
  }

  const Checks& checks_;
  const Evidence& evidence_;
};

}  // namespace

AccuracyVerdict weigh(const Checks& checks, const Evidence& evidence) {
  return Judge(checks, evidence).verdict();
}

}  // namespace harrow
