// Contracts a few tensors by one loop for each index, reading them where they lie. That is the
// quickest way if there are few terms for each number read or written, as in `ij,ij->ij`,
// `bi,bi->b` or `ij->i`. It serves execute/lone_product.h.
//
// An addition is off by at most 2^-53 of its result, and no term is larger than the partial sums
// before and after it together. So the sizes of an entry's partial sums bound its error (Higham,
// Accuracy and Stability of Numerical Algorithms, 3.3). Among many sums some are small by chance.
// Those that their bound leaves in doubt are made again in long doubles.
#pragma once

#include <algorithm>
#include <cmath>
#include <functional>
#include <span>

#include "execute/executor.h"

namespace harrow {

inline constexpr std::size_t kMostLoopedTensors = 4;

// What is known of some problems of a result (accuracy/problems.h), which may be a single one. The
// size of a problem is the largest of its real and imaginary parts.
struct ProblemBounds {
  void include(const ProblemBounds& other) {
    largest = std::max(largest, other.largest);
    least = std::min(least, other.least);
    error = std::max(error, other.error);
    relative_error = std::max(relative_error, other.relative_error);
    in_doubt |= other.in_doubt;
  }

  static ProblemBounds of_one(double size, double error) {
    return {size, size == 0 ? HUGE_VAL : size, error, error == 0 ? 0 : error / size};
  }

  double largest = 0;
  double least = HUGE_VAL;  // Other than zero.
  double error = 0;
  double relative_error = 0;  // The worst, over its own problem's size.
  bool in_doubt = false;      // The rest then means nothing.
};

// So many zeros, or null if there is no room.
using NewNumbers = std::function<double*(std::uint64_t count)>;

// The tensors have the network's type, and no product of their entries overflows. `result` holds
// zeros. There is a doubt if a problem misses the goal, a number underflows, or memory is short.
ProblemBounds contract_in_loops(const Network& network, std::span<const double* const> tensors,
                                double* result, const AccuracyGoal& goal,
                                const NewNumbers& new_numbers, Supervisor& supervisor);

}  // namespace harrow
