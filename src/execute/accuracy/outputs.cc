#include "execute/accuracy/outputs.h"

#include <algorithm>
#include <cmath>

namespace harrow {
namespace {

// The norms of the terms, if the legend is one of means (docs/formats/environments.md) and fits the
// readings. A user may have sent any numbers.
std::span<const double> norms_of_terms(const Program& program) {
  constexpr std::size_t kHead = 4;
  const std::span legend(program.legend);
  if (legend.size() <= kHead || legend[0] != 1) return {};
  if (!(legend[3] >= 1 && legend[3] <= static_cast<double>(legend.size() - kHead))) return {};
  const auto terms = static_cast<std::size_t>(legend[3]);
  if (program.readings.size() % (terms + 1) != 1) return {};
  return legend.subspan(kHead, terms);
}

AccuracyGoal goal_of_output(const Plan& plan, const ResultSummary& answer, std::size_t output) {
  AccuracyGoal goal = plan.checks.goal;
  if (plan.program.krylov && output > plan.program.krylov->eigenvalues) goal.atol = 0;
  const std::span<const double> norms = norms_of_terms(plan.program);
  if (norms.empty()) return goal;
  if (output == 0) {
    goal.atol = INFINITY;
  } else if (const std::size_t term = (output - 1) % (norms.size() + 1); term == 0) {
    goal.atol = 0;
  } else {
    const ResultSummary& state = answer.output(output - term);
    goal.atol = goal.tolerance * std::abs(norms[term - 1]) * state.largest;
    goal.atol_exp2 = state.running.exp2;
  }
  return goal;
}

bool has_failed(const Accuracy& accuracy) {
  return accuracy.inexactness != Inexactness::kNone;
}

double log2_modulus(const ResultSummary& output) {
  return std::log2(output.largest) + static_cast<double>(output.running.exp2);
}

// Of the least modulus that it may have.
double log2_least(const ResultSummary& output, const Accuracy& accuracy) {
  if (!(accuracy.error_estimate < 1)) return -INFINITY;
  return log2_modulus(output) + std::log2(1 - accuracy.error_estimate);
}

// Whatever has its place may point the other way.
void fail_for_place(const ResultSummary& output, Inexactness cause, Accuracy& accuracy) {
  accuracy.inexactness = cause;
  accuracy.error_estimate = std::max(accuracy.error_estimate, 2.0);
  accuracy.log2_error = std::max(accuracy.log2_error, log2_modulus(output) + 1);
}

}  // namespace

AccuracyVerdict weigh_output(const Plan& plan, const ResultSummary& answer, std::size_t output,
                             const Evidence& evidence) {
  Checks own = plan.checks;
  own.goal = goal_of_output(plan, answer, output);
  return weigh(own, evidence);
}

void pass_on_failures(const Plan& plan, const ResultSummary& answer,
                      std::span<Accuracy> accuracies) {
  if (!plan.program.krylov) return;
  const std::size_t count = plan.program.krylov->eigenvalues;
  // From the last, so that only an eigenvalue's own failure is passed on.
  for (std::size_t later = count; later > 0; --later) {
    const ResultSummary& value = answer.output(later);
    const bool is_negligible =
        2 * value.largest <= allowed_error(plan.checks.goal, value.largest, value.running.exp2);
    for (std::size_t earlier = 1; earlier < later && !is_negligible; ++earlier) {
      const Accuracy& rival = accuracies[earlier];
      if (has_failed(rival) && !has_failed(accuracies[later]) &&
          log2_least(answer.output(earlier), rival) <= log2_modulus(value))
        fail_for_place(value, rival.inexactness, accuracies[later]);
    }
    const std::size_t vector = count + later;
    if (vector < accuracies.size() && has_failed(accuracies[later]) &&
        !has_failed(accuracies[vector]))
      fail_for_place(answer.output(vector), accuracies[later].inexactness, accuracies[vector]);
  }
}

}  // namespace harrow
