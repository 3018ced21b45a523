// A program, as the proof for circuits sees it: one running tensor, which takes in small operands.
// Each step gets a bound on its environment: lemma 1 of docs/proof-for-circuits.md.
#pragma once

#include <optional>
#include <vector>

#include "plan/program.h"
#include "proof/circuits/time_order.h"

namespace harrow::proof {

struct StemStep {
  double log2_environment = 0;  // As in StepAllowance. The other figures only guide choices.
  double log2_rms = 0;          // Of its output, if the tensors were independent.
  double terms = 0, multiply_adds = 0;
  double elements = 0;    // In one block: the larger of its input and its output.
  bool is_tiled = false;  // Otherwise all of it is done again.
  bool ends_pass = false;
};

struct StemPhase {
  ValueId result = 0;
  std::size_t first_step = 0, end_step = 0;  // One that only permutes has none.
  bool is_blocked = false;
  bool runs_with_next = false;  // See plan/liveness.h.
  // What a member holds of its exact operands, and for a moment besides while it makes one.
  double operand_bytes = 0, making_bytes = 0;
};

struct Stem {
  std::vector<StemPhase> phases;
  std::vector<StemStep> steps;
  double multiply_adds_of_operands = 0;  // Every member makes those in wide arithmetic.
};

// Premise 2. None unless the program is complex, dense and in one slice, and has only loads and
// phases, whose operands are made without blocks.
std::optional<Stem> stem_of(const Network& network, const Program& program, const TimeOrder& order);

}  // namespace harrow::proof
