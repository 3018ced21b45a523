#include "execute/accuracy/harmless_underflow.h"

#include <algorithm>
#include <cmath>

namespace harrow {
namespace {

// The theorem rests on this. An underflow loses under 2^-1022 of a unit, so this leaves over 300
// bits for the counts of terms, steps and entries.
constexpr double kMostShrinkingLog2 = 700;

double log2_of_largest(const Magnitude& magnitude) {
  return std::log2(magnitude.largest) + static_cast<double>(magnitude.exp2);
}

bool has_lost(const Magnitude& magnitude) {
  return magnitude.lost_log2 != Magnitude().lost_log2;
}

}  // namespace

UnderflowReach::UnderflowReach(std::span<const Part> input) : log2_(-INFINITY) {
  for (const Part& part : input) add_to(part.magnitude);
}

// One factor is for the step's own growth. The other is for the unit of later operands, which a
// tile pass makes larger by as much as this step may enlarge the tile.
void UnderflowReach::multiply_by(const Magnitude& operand, std::uint64_t elements) {
  log2_ += log2_of_largest(operand) + 2 * std::log2(4.0 * static_cast<double>(elements));
  was_lost_ |= has_lost(operand);
}

void UnderflowReach::add_to(const Magnitude& sum) {
  log2_ = std::max(log2_, log2_of_largest(sum));
  was_lost_ |= has_lost(sum);
}

void UnderflowReach::forgive(Magnitude& output) const {
  if (!was_lost_ && output.largest > 0 && log2_ - log2_of_largest(output) <= kMostShrinkingLog2) {
    output.lost_log2 = Magnitude().lost_log2;
  }
}

}  // namespace harrow
