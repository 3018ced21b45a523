// What the first run of a deep circuit must keep to, so that its error is certified with no second
// run. docs/proof-for-circuits.md has the theorem, and src/proof/circuits makes these values.
#pragma once

#include <map>
#include <vector>

#include "plan/program.h"

namespace harrow {

struct StepAllowance {
  // No entry of the result has a larger environment, by its Frobenius norm, for the step's output.
  double log2_environment = 0;
  // The standard deviation that its sampling may add to that entry, in the certificate's unit.
  double noise = 0;
  double least_weight = 1;  // Of a sample: see tensor/correction/sampling.h.
};

struct Certificate {
  // The phases of the running tensor, by the value that each makes. A sum over `summed_first`
  // counts as a phase's first step.
  std::map<ValueId, std::vector<StepAllowance>> phases;
  double log2_unit = 0;
};

inline std::size_t steps_with_first_sum(const Phase& phase) {
  return phase.steps.size() + (phase.summed_first.empty() ? 0 : 1);
}

}  // namespace harrow
