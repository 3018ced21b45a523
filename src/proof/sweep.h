// A program, as the proof sees it: one running tensor, which takes in all sites in stages.
#pragma once

#include <optional>
#include <vector>

#include "network/norms/mirror.h"
#include "plan/program.h"

namespace harrow::proof {

// One step of the running tensor, whose operand is a site or the product of several. If the step
// leaves a sum for later, the stage goes on until that is made.
struct Stage {
  std::vector<norms::TensorId> sites;
  double roundings = 0;  // The most that any term meets, from the exact sites to the step's result.
};

using Sweep = std::vector<Stage>;

// Premise 2 of docs/proof-for-norms.md. None unless the program is real, dense and in one slice.
// Of a step's two tensors, the one with more sites counts as the running one.
std::optional<Sweep> sweep_of(const Network& network, const Program& program);

}  // namespace harrow::proof
