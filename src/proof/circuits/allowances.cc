#include "proof/circuits/allowances.h"

#include <cmath>
#include <span>

#include "base/confinement.h"
#include "proof/circuits/tunables.h"
#include "tensor/correction/sampling.h"

namespace harrow::proof {
namespace {

double square(double number) {
  return number * number;
}

// How far roundings of a last place of its usual numbers could move the result.
double last_place_of(const StemStep& step, double log2_unit) {
  return std::exp2(step.log2_rms + step.log2_environment - log2_unit - 53);
}

// Likewise for the worst error of a usual sample.
double reach_of(const StemStep& step, double log2_unit) {
  return kUsualRoundingsPerTerm * std::pow(step.terms, 1.5) * last_place_of(step, log2_unit);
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

// One choice of the head, which is all steps before `end`, and what follows from it.
struct Head {
  std::size_t start = 0;  // The first certified phase. Those before it have no blocks.
  std::size_t end = 0;
  std::vector<bool> is_repeated;  // By phase.
  std::vector<double> roundings;  // By step, in the unit.
  CorrectionBytes bytes;
  double work = 0;    // That it adds, in plain multiply-adds.
  double misses = 0;  // The share of typical amplitudes that would be too small.
};

class Allotter {
 public:
  Allotter(const Stem& stem, const Aim& aim) : stem_(stem), aim_(aim) {
    for (const StemStep& step : stem.steps) work_ += step.multiply_adds;
    log2_unit_ = aim.log2_unit.value_or(best_log2_unit(stem, work_, aim.log2_allowed));
  }

  std::optional<Allotment> run() const {
    if (!(std::abs(log2_unit_) <= kMostLog2)) return std::nullopt;
    const std::optional<Head> head = best_head();
    if (!head || !(head->misses <= kMostMisses)) return std::nullopt;
    const std::vector<StepAllowance> allowances = allowances_after(*head);

    Allotment made{{.log2_unit = log2_unit_}, head->bytes, head->misses};
    double again = stem_.multiply_adds_of_operands * aim_.cores;
    for (std::size_t number = head->start; number < stem_.phases.size(); ++number) {
      const StemPhase& phase = stem_.phases[number];
      CertifiedPhase& certified = made.certificate.phases[phase.result];
      certified.is_repeated = head->is_repeated[number];
      for (std::size_t i = phase.first_step; i < phase.end_step; ++i) {
        const StepAllowance& own = certified.steps.emplace_back(allowances[i]);
        certified.head_steps += i < head->end;
        if (i < head->end) continue;
        const double reach = reach_of(stem_.steps[i], log2_unit_);
        const double weight = own.noise > 0 ? own.least_weight + square(reach / own.noise) : 1;
        again += work_of(phase, i) * std::min(weight, 1.0) * (certified.is_repeated ? 2 : 1);
      }
    }
    const double extra = kCostOfCorrection * std::max(again - kFreeMultiplyAdds, 0.0) + head->work;
    made.certificate.pace = kLeastPace + extra / work_;
    if (!(made.certificate.pace <= kMostPace)) return std::nullopt;
    return made;
  }

 private:
  double work_of(const StemPhase& phase, std::size_t step) const {
    return stem_.steps[step].multiply_adds * (phase.is_blocked ? 1 : aim_.cores);
  }

  // The head ends with a pass. It may begin in any phase whose input every member can make.
  std::optional<Head> best_head() const {
    std::optional<Head> best;
    double least = INFINITY;
    bool has_had_blocks = false;
    std::optional<std::size_t> start;
    for (std::size_t number = 0, tried = 0; number < stem_.phases.size(); ++number) {
      const StemPhase& phase = stem_.phases[number];
      if (!has_had_blocks && phase.first_step < phase.end_step) start = number;
      has_had_blocks |= phase.is_blocked;
      for (std::size_t i = phase.first_step; i < phase.end_step; ++i) {
        if (!stem_.steps[i].ends_pass) continue;
        if (!start || stem_.steps[i].elements > kMostHeadElements || ++tried > kMostHeadsTried)
          return best;
        Head head = head_of(*start, i + 1);
        if (const double cost = cost_of(head); cost < least) {
          least = cost;
          best = std::move(head);
        }
      }
    }
    return best;
  }

  // In runs. Memory counts by its share of a node's.
  double cost_of(const Head& head) const {
    const double bytes = head.bytes.shared + 1.0 * head.bytes.per_block * aim_.threads;
    if (bytes > std::max(kMostShareOfNode * aim_.node_bytes, kHarmlessBytes)) return INFINITY;
    const bool is_short =
        head.end < stem_.steps.size() && stem_.steps[head.end].elements <= kElementsOfShortHead;
    return head.work / work_ + kCostOfMiss * head.misses + bytes / aim_.node_bytes +
           (is_short ? kCostOfShortHead : 0);
  }

  Head head_of(std::size_t start, std::size_t end) const {
    heed_confinement();
    const std::vector<StemStep>& steps = stem_.steps;
    const std::size_t first = stem_.phases[start].first_step;
    Head head{start, end, {}, std::vector<double>(steps.size())};
    double variance = 1 + square(kRoundingBesideNoise);
    for (const StemPhase& phase : stem_.phases) {
      const auto is_wide = [&](std::size_t i) { return i < end || !steps[i].is_tiled; };
      double all = 0;
      bool is_noisy = false;
      for (std::size_t i = phase.first_step; i < phase.end_step; ++i) {
        all += work_of(phase, i);
        if (i < end) head.work += 2 * kCostOfCorrection * work_of(phase, i);
        if (i < first || (is_wide(i) && i + 1 < phase.end_step && is_wide(i + 1))) continue;
        head.roundings[i] = kLargestOverUsual * last_place_of(steps[i], log2_unit_);
        variance += square(head.roundings[i]);
        is_noisy |= i >= end && steps[i].ends_pass && has_noisy_checksum(steps[i]);
      }
      head.is_repeated.push_back(is_noisy);
      if (is_noisy) head.work += kLeastPace * all;
    }
    head.misses = variance * square(kUsualDeviations * std::exp2(log2_unit_ - aim_.log2_allowed));
    head.bytes = bytes_of(head);
    return head;
  }

  bool has_noisy_checksum(const StemStep& step) const {
    return kUsualFaultOverLastPlace * last_place_of(step, aim_.log2_allowed) > kMostShareOfFault;
  }

  CorrectionBytes bytes_of(const Head& head) const {
    double shared = 0, per_block = 0, beside = 0, of_start = 0;
    for (std::size_t number = 0; number < stem_.phases.size(); ++number) {
      const StemPhase& phase = stem_.phases[number];
      double wide = 0;
      for (std::size_t i = phase.first_step; i < phase.end_step; ++i) {
        if (i < head.end || !stem_.steps[i].is_tiled)
          wide =
              std::max(wide, kWideTensorsAtOnce * kBytesPerWideElement * stem_.steps[i].elements);
      }
      // The first phase's input is held throughout, and is made as an operand is.
      if (number < head.start) of_start = std::max(of_start, wide + phase.making_bytes);
      const double held = phase.operand_bytes + (number == head.start ? of_start : 0);
      shared = std::max(shared, beside + held + phase.making_bytes + (phase.is_blocked ? 0 : wide));
      if (phase.is_blocked) per_block = std::max(per_block, wide);
      beside = phase.runs_with_next ? held : 0;
    }
    const auto whole = [](double bytes) { return static_cast<Bytes>(std::min(bytes, 0x1p50)); };
    return {whole(shared + kBytesPerCertifiedStep * stem_.steps.size()),
            whole(per_block) + kCorrectionBytesPerThread};
  }

  // By step. One that would do all its work again needs no noise, and leaves it to the others.
  std::vector<StepAllowance> allowances_after(const Head& head) const {
    const std::span sampled = std::span(stem_.steps).subspan(head.end);
    double claimed = 0, kept = 0, usual_claim = 0, rounded = 0;
    for (const StemStep& step : sampled) claimed += claim_of(step, log2_unit_);
    std::vector<double> claims(head.end);
    for (const StemStep& step : sampled) {
      const double claim = claim_of(step, log2_unit_), reach = reach_of(step, log2_unit_);
      kept += claims.emplace_back(reach * reach * claimed < claim ? claim : 0);
      usual_claim += claims.back() * step.multiply_adds / work_;
    }
    // A tensor with few entries that are not zero has larger ones, so leave what room is cheap.
    for (const double rounding : head.roundings) rounded += square(rounding);
    const double room = std::max(1.0, kRoundingBesideNoise / std::sqrt(rounded + 0x1p-100));

    std::vector<StepAllowance> allowances;
    for (std::size_t i = 0; i < claims.size(); ++i) {
      StepAllowance& allowance = allowances.emplace_back(stem_.steps[i].log2_environment);
      if (claims[i] > 0) {
        allowance.noise = std::sqrt(claims[i] / kept);
        // So no step makes larger jumps than a usual one.
        allowance.least_weight =
            std::clamp(kLeastWeight * claims[i] / usual_claim, kLeastWeight, 1.0);
      }
      allowance.rounding =
          std::max(room * head.roundings[i], kRoundingBesideNoise * allowance.noise);
    }
    return allowances;
  }

  const Stem& stem_;
  const Aim& aim_;
  double work_ = 0, log2_unit_ = 0;
};

}  // namespace

std::optional<Allotment> allot_noise(const Stem& stem, const Aim& aim) {
  return Allotter(stem, aim).run();
}

}  // namespace harrow::proof
