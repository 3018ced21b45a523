#include "execute/accuracy/proved.h"

#include <cmath>

#include "execute/accuracy/verdict.h"

namespace harrow {

std::optional<Accuracy> proved_accuracy(const Plan& plan, const ResultSummary& answer) {
  const RunningErrors& running = answer.running;
  if (!plan.log2_proved_error || !plan.checks.audited || plan.checks.narrow ||
      running.underflow > 0 || running.unbalanced) {
    return std::nullopt;
  }
  const auto exp2 = static_cast<double>(running.exp2);
  const double error = std::exp2(*plan.log2_proved_error - exp2) + running.unmeasured;
  // No rounded value is right to better than this. One that seems so exceeds the proof's own bound
  // on it, and is no result of a sound processor.
  const bool is_possible = error >= 0x1p-53 * answer.largest;
  if (!is_possible || !(error <= allowed_error(plan.checks.goal, answer.largest, running.exp2)))
    return std::nullopt;
  return Accuracy{.assurance = Assurance::kBounded,
                  .error_estimate = error / answer.largest,
                  .log2_error = std::log2(error) + exp2};
}

}  // namespace harrow
