#include "execute/accuracy/verdict.h"

#include <algorithm>
#include <cmath>

#include "execute/accuracy/tunables.h"

namespace harrow {
namespace {

class Judge {
 public:
  Judge(const Checks& checks, const Evidence& evidence) : checks_(checks), evidence_(evidence) {
    for (std::size_t run = 1; run <= evidence.distances.size(); ++run) {
      const double distance = evidence.distances[run - 1];
      if (checks.runs[run] == Rounding::kPerturbed) {
        ++samples_;
        sample_norm_ = std::hypot(sample_norm_, distance);
      } else {
        enclosure_width_ += distance;
        enclosed_ = checks.runs[run] == Rounding::kDownward;  // The later of the two.
      }
    }
  }

  std::optional<Accuracy> verdict() const {
    const double lost = evidence_.running.underflow;
    switch (checks_.assurance) {
      case Assurance::kUnchecked:
        return accuracy(evidence_.running.rounding, lost);
      case Assurance::kBounded:
        // The watch tells for certain whether anything underflowed, but only roughly how much.
        if (lost == 0) return accuracy(checks_.rounding_bound * evidence_.largest, 0);
        return enclosed_ ? std::optional(accuracy(0, enclosure_width_)) : std::nullopt;
      case Assurance::kMeasured:
        break;
    }
    const Accuracy measured =
        accuracy(measured_rounding(), enclosed_ ? std::min(lost, enclosure_width_) : lost);
    const bool passes = measured.inexactness == Inexactness::kNone;
    return passes || !may_yet_pass() ? std::optional(measured) : std::nullopt;
  }

 private:
  double allowed_error() const {
    const AccuracyGoal& goal = checks_.goal;
    const double shift = static_cast<double>(goal.atol_exp2) - evidence_.running.exp2;
    const double absolute = goal.atol == 0 ? 0 : std::exp2(std::log2(goal.atol) + shift);
    return std::max(goal.tolerance * evidence_.largest, absolute);
  }

  double measured_rounding() const {
    const double margin = kMargins[std::min(samples_, kMargins.size()) - 1];
    const double measured = margin * sample_norm_ / std::sqrt(samples_);
    if (samples_ >= kRunsToOverruleEstimate) return measured;
    return std::max(measured, evidence_.running.rounding);
  }

  // If all the remaining runs agreed with the answer exactly.
  bool may_yet_pass() const {
    if (evidence_.distances.size() + 1 == checks_.runs.size()) return false;
    double lost = evidence_.running.underflow;
    if (std::ranges::count(checks_.runs, Rounding::kDownward) > 0) {
      lost = std::min(lost, enclosure_width_);
    }
    return kMargins.back() * sample_norm_ / std::sqrt(kMargins.size()) + lost <= allowed_error();
  }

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
  std::size_t samples_ = 0;  // The perturbed runs, and the 2-norm of their distances.
  double sample_norm_ = 0;
  double enclosure_width_ = 0;
  bool enclosed_ = false;
};

}  // namespace

std::optional<Accuracy> weigh(const Checks& checks, const Evidence& evidence) {
  return Judge(checks, evidence).verdict();
}

}  // namespace harrow
