#include "execute/accuracy/proved.h"

#include <algorithm>
#include <cmath>

#include "execute/accuracy/verdict.h"

namespace harrow {

std::optional<Accuracy> proved_accuracy(const Plan& plan, const ResultSummary& answer) {
  const RunningErrors& running = answer.running;
  if (!plan.norm_proof || !plan.checks.audited || plan.checks.narrow || running.underflow > 0 ||
      running.unbalanced) {
    return std::nullopt;
  }
  const auto exp2 = static_cast<double>(running.exp2);
  const double error = std::exp2(plan.norm_proof->log2_error - exp2) + running.unmeasured;
  // No rounded value is right to better than this. One that seems so exceeds the proof's own bound
  // on it, and is no result of a sound processor.
  const bool is_possible = error >= 0x1p-53 * answer.largest;
  // The exact value may be smaller than the answer.
  const double least = std::max(answer.largest - error, 0.0);
  const double allowed = allowed_error(plan.checks.goal, least, running.exp2);
  if (!is_possible ||
      !(error <= allowed && std::exp2(plan.norm_proof->log2_allowed - exp2) <= allowed))
    return std::nullopt;
  return Accuracy{.assurance = Assurance::kBounded,
                  .error_estimate = error / (least > 0 ? least : answer.largest),
                  .log2_error = std::log2(error) + exp2};
}

}  // namespace harrow
