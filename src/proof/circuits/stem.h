// A program, as the proof for circuits sees it: one running tensor, which takes in small operands.
// Each step gets a bound on its environment: lemma 1 of docs/proof-for-circuits.md.
#pragma once

#include <optional>
#include <vector>

#include "plan/program.h"
#include "proof/circuits/time_order.h"

namespace harrow::proof {

struct StemStep {
  ValueId phase = 0;            // The value that its phase makes.
  double log2_environment = 0;  // As in StepAllowance. The other figures only guide choices.
  double log2_rms = 0;          // Of its output, if the tensors were independent.
  double terms = 0, multiply_adds = 0;
  bool is_tiled = false;  // Otherwise all of it is done again.
};

struct Stem {
  std::vector<ValueId> phases;  // As in StemStep. One that only permutes has no step.
  std::vector<StemStep> steps;
  double multiply_adds_of_operands = 0;  // Every member makes those in wide arithmetic.
  double most_wide_elements = 0;         // That a member holds in one phase.
};

// Premise 2. None unless the program is complex, dense and in one slice, and has only loads and
// phases, whose operands are made without blocks.
std::optional<Stem> stem_of(const Network& network, const Program& program, const TimeOrder& order);

}  // namespace harrow::proof
