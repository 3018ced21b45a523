// A program, as the proof sees it: one running tensor, which takes in all sites in stages.
#pragma once

#include <optional>
#include <vector>

#include "plan/program.h"
#include "proof/true_norm.h"

namespace harrow::proof {

// The steps of the running tensor from one whole cut to the next. At a whole cut it has taken in
// both layers of some sites and nothing else, and has left no sum for later.
struct Stage {
  std::size_t begin = 0, end = 0;  // The places of its leaves.
  std::vector<TensorId> sites;     // In a good order to take them in one by one.
  double roundings = 0;  // The most that any term meets, from the exact sites to the next cut.
};

// A tensor that the program makes: the product of the leaves at the places [begin, end).
struct Intermediate {
  ValueId value = 0;  // That its operation makes.
  std::size_t begin = 0, end = 0;
  double unsummed = 1;  // The terms of the sums that it has left for later.
};

struct Sweep {
  std::vector<TensorId> leaves;  // By place.
  std::vector<Stage> stages;
  // In the program's order. A phase has one before its first step, and one after each.
  std::vector<Intermediate> intermediates;
};

// Premise 2 of docs/proof-for-norms.md. None unless the program is real, dense and in one slice.
// Of a step's two tensors, the one with more leaves counts as the running one.
std::optional<Sweep> sweep_of(const TrueNorm& norm, const Program& program);

// By place: the roundings of the stage that ends with it, or else 0.
std::vector<double> roundings_by_place(const Sweep& sweep);

// For a run that has begun in another layout of the same steps, with these leaves and roundings.
// Its stages end where both layouts have a whole cut, and are charged for the steps of either.
Sweep going_on_from(Sweep sweep, const std::vector<TensorId>& earlier_leaves,
                    const std::vector<double>& earlier_roundings);

enum class Flattening {
  kAllStages,
  kNarrowStages,  // Only those whose cuts then stay within the widest that a stage ends with.
};

// It takes in the sites of those stages one by one, which rids them of long sums.
SsaPath flattened(const TrueNorm& norm, const Sweep& sweep, Flattening flattening);

}  // namespace harrow::proof
