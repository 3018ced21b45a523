// What the first run of a deep circuit must keep to, so that its error is certified with no second
// run. docs/proof-for-circuits.md has the theorem, and src/proof/circuits makes these values.
#pragma once

#include <algorithm>
#include <cmath>
#include <map>
#include <vector>

#include "plan/program.h"

namespace harrow {

// Its noise and its rounding are in the certificate's unit.
struct StepAllowance {
  // No entry of the result has a larger environment, by its Frobenius norm, for the step's output.
  double log2_environment = 0;
  double noise = 0;         // The standard deviation that its sampling may add to that entry.
  double least_weight = 1;  // Of a sample: see tensor/correction/sampling.h.
  double rounding = 0;      // Likewise for its random roundings. A run counts what exceeds this.
};

struct CertifiedPhase {
  std::vector<StepAllowance> steps;  // A sum over `summed_first` counts as the first.
  // So many of the first are of the *head*, which is computed in wide numbers, and twice.
  std::uint32_t head_steps = 0;
  bool is_repeated = false;  // Each block is done twice, since its checksums would be too noisy.
};

// What the theorem needs to know of some steps: V, Q and J.
struct NoiseSums {
  void include(const CertifiedPhase& phase) {
    for (const StepAllowance& step : phase.steps) {
      sampled += step.noise * step.noise;
      rounded += step.rounding * step.rounding;
      jump = std::max(jump, step.noise / (2 * std::sqrt(step.least_weight)));
    }
  }

  double sampled = 0, rounded = 0, jump = 0;
};

struct Certificate {
  // The phases of the running tensor, by the value that each makes. The first one's input is made
  // again from the leaves, as each operand is.
  std::map<ValueId, CertifiedPhase> phases;
  double log2_unit = 0;
  double pace = 1;  // The run is predicted to compute for so many times as long as a plain one.
  // A job that has followed its cluster may have begun its run under so many other plans. Their
  // steps had at most this much more noise than those of this plan that they stand for.
  std::uint32_t earlier_plans = 0;
  NoiseSums inherited;
};

inline std::size_t steps_with_first_sum(const Phase& phase) {
  return phase.steps.size() + (phase.summed_first.empty() ? 0 : 1);
}

// Of a run that has come to this operation of the certified program.
inline NoiseSums noise_before(const Certificate& certificate, const Program& program,
                              std::size_t end) {
  NoiseSums sums = certificate.inherited;
  for (std::size_t number = 0; number < end; ++number) {
    const auto* const phase = std::get_if<Phase>(&program.operations[number].action);
    if (phase && certificate.phases.contains(phase->result))
      sums.include(certificate.phases.at(phase->result));
  }
  return sums;
}

}  // namespace harrow
