#include "execute/accuracy/certified.h"

#include <cmath>
#include <numbers>

#include "execute/accuracy/exposure.h"
#include "execute/accuracy/tunables.h"
#include "execute/accuracy/verdict.h"

namespace harrow {
namespace {

constexpr double kOdds = 1000;
constexpr int kDirections = 8;  // In the complex plane.
constexpr int kRungs = 64;
constexpr double kUp = 1 + 0x1p-10;  // Covers the roundings of the limit itself.

// At least (e^x - 1 - x) / x^2, for x in [0, 3).
double curvature(double x) {
  return 1 / (2 * (1 - x / 3));
}

}  // namespace

double certified_error(const Certificate& certificate, double variance, std::uint64_t entries) {
  NoiseSums sums = certificate.inherited;
  for (const auto& [value, phase] : certificate.phases) sums.include(phase);
  const double sampled = sums.sampled + 0x1p-100, allowed = sums.rounded, jump = sums.jump;

  // The first rung is Bernstein's choice for what was known before the run. It has half of the
  // odds, and each further one is half as steep and has half of the rest.
  double log = std::log(2 * kOdds * kDirections * static_cast<double>(entries));
  const double known = sampled + allowed, third = jump * log / 3;
  const double aim = third + std::sqrt(third * third + 2 * known * log);
  double slope = aim / (known + jump * aim / 3), least = INFINITY;
  for (int rung = 0; rung < kRungs; ++rung, slope /= 2, log += std::numbers::ln2) {
    const double spread = curvature(slope * jump) * sampled + (allowed + variance) / 2;
    least = std::min(least, log / slope + slope * spread);
  }
  return (least / std::cos(std::numbers::pi / kDirections) +
          std::sqrt(variance * (1.0 + certificate.earlier_plans)) / kDeviationsOfBias) *
         kUp;
}

std::optional<Accuracy> certified_accuracy(const Plan& plan, const ResultSummary& answer) {
  const RunningErrors& running = answer.running;
  if (!plan.certificate || !plan.checks.audited || plan.checks.narrow || running.underflow > 0 ||
      running.unbalanced || answer.largest == 0) {
    return std::nullopt;
  }
  const auto exp2 = static_cast<double>(running.exp2);
  const double unit = std::exp2(std::max(plan.certificate->log2_unit - exp2, -900.0));
  const Exposure exposure = Exposure::of(running.amplification);
  const double error =
      unit * certified_error(*plan.certificate, exposure.variance, answer.elements()) +
      running.unmeasured;
  // The exact value may be smaller than the answer.
  const double least = answer.largest - error;
  const double allowed = allowed_error(plan.checks.goal, std::max(least, 0.0), running.exp2);
  if (!(error <= allowed && kMarginOfFaults * unit * exposure.fault <= allowed))
    return std::nullopt;
  return Accuracy{.assurance = Assurance::kCertified,
                  .error_estimate = error / (least > 0 ? least : answer.largest),
                  .log2_error = std::log2(error) + exp2};
}

}  // namespace harrow
