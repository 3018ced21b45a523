#include "proof/circuits/allowances.h"

#include <cmath>

#include "proof/circuits/tunables.h"
#include "tensor/correction/sampling.h"

namespace harrow::proof {
namespace {

// How far the worst error of a usual sample could move the result.
double reach_of(const StemStep& step, double log2_unit) {
  return kUsualRoundingsPerTerm * std::pow(step.terms, 1.5) *
         std::exp2(step.log2_rms + step.log2_environment - log2_unit - 53);
}

// A step of reach q and noise s does a share (q/s)^2 of its work w again. For a given sum of all
// s^2, the total is least if s^2 goes as q times the root of w. It is then the square of the sum of
// these claims, over the sum of all s^2.
double claim_of(const StemStep& step, double log2_unit) {
  return step.is_tiled ? reach_of(step, log2_unit) * std::sqrt(step.multiply_adds) : 0;
}

// The unit is the root of the sum of all s^2. It balances the cost of samples against that of a
// miss, which grow as its inverse square and as its square.
double best_log2_unit(const Stem& stem, double work, double log2_allowed) {
  const double log2_most = log2_allowed - std::log2(kUsualDeviations);
  double claims = 0;
  for (const StemStep& step : stem.steps) claims += claim_of(step, log2_most);
  const double share = std::pow(kCostOfCorrection * claims * claims / work / kCostOfMiss, 0.25);
  return log2_most + std::log2(std::min(share, kMostShareOfTolerance));
}

}  // namespace

std::optional<Certificate> allot_noise(const Stem& stem, double log2_allowed) {
  double work = 0;
  for (const StemStep& step : stem.steps) work += step.multiply_adds;
  Certificate certificate{.log2_unit = best_log2_unit(stem, work, log2_allowed)};
  const double log2_unit = certificate.log2_unit;
  if (!(std::abs(log2_unit) <= kMostLog2)) return std::nullopt;

  // A step that would do all its work again needs no noise, and leaves it to the others.
  double claimed = 0, kept = 0, usual_claim = 0;
  for (const StemStep& step : stem.steps) claimed += claim_of(step, log2_unit);
  std::vector<double> claims;
  for (const StemStep& step : stem.steps) {
    const double claim = claim_of(step, log2_unit), reach = reach_of(step, log2_unit);
    kept += claims.emplace_back(reach * reach * claimed < claim ? claim : 0);
    usual_claim += claims.back() * step.multiply_adds / work;
  }

  double again = stem.multiply_adds_of_operands;
  for (const ValueId value : stem.phases) certificate.phases.try_emplace(value);
  for (std::size_t i = 0; i < claims.size(); ++i) {
    const StemStep& step = stem.steps[i];
    StepAllowance allowance{step.log2_environment};
    double weight = 1;
    if (claims[i] > 0) {
      allowance.noise = std::sqrt(claims[i] / kept);
      // So no step makes larger jumps than a usual one.
      allowance.least_weight =
          std::clamp(kLeastWeight * claims[i] / usual_claim, kLeastWeight, 1.0);
      weight = allowance.least_weight + std::pow(reach_of(step, log2_unit) / allowance.noise, 2);
    }
    certificate.phases[step.phase].push_back(allowance);
    again += step.multiply_adds * std::min(weight, 1.0);
  }
  if (!(again <= kMostCorrectedShare * work + kFreeMultiplyAdds)) return std::nullopt;
  return certificate;
}

}  // namespace harrow::proof
