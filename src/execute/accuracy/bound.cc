#include "execute/accuracy/bound.h"

#include <algorithm>
#include <cmath>

#include "execute/accuracy/tunables.h"
#include "network/leaf_file.h"
#include "plan/multiply_geometry.h"
#include "tensor/tunables.h"

namespace harrow {
namespace {

constexpr double kUnitRoundoff = 0x1p-53;

// A term of a sum of K products is rounded once as a product, and in at most K - 1 additions. One
// that is rounded at random counts twice, but a kernel makes it only after dozens of terms.
double roundings_in(const Program& program, const Operation& operation) {
  if (const auto* phase = std::get_if<Phase>(&operation.action)) {
    double roundings = volume(phase->summed_first);
    for (const Absorb& step : phase->steps) roundings += volume(step.summed) + 1;
    return roundings;
  }
  if (const auto* multiply = std::get_if<Multiply>(&operation.action)) {
    const MultiplyGeometry geometry(program, *multiply);
    return (geometry.product().inner + 1.0) * geometry.terms();
  }
  return 2;  // A Load rounds a trace once.
}

// Each addition of a short sum can drop a whole term. In a longer one the terms are of similar
// size. The sum then grows from nothing, and a rounding is on average half of the most that it can
// be.
double biased_additions(std::uint64_t terms) {
  return std::max(std::min(terms, kPlainTerms) - 1.0, terms / 4.0 - 1);
}

}  // namespace

bool all_non_negative(const Path& leaf_file) {
  LeafReader leaves(leaf_file);
  const auto non_negative = [](Complex value) { return value.real() >= 0 && value.imag() == 0; };
  for (std::size_t tensor = 0; tensor < leaves.tensors(); ++tensor) {
    for (std::uint64_t done = 0; done < leaves.elements(tensor);) {
      const std::span<const Complex> values = leaves.read(tensor, done);
      if (!std::ranges::all_of(values, non_negative)) return false;
      done += values.size();
    }
  }
  return true;
}

bool has_lopsided_leaves(const Path& leaf_file) {
  LeafReader leaves(leaf_file);
  const auto size = [](Complex value) {
    return std::max(std::abs(value.real()), std::abs(value.imag()));
  };
  // Their bias grows with their number, and the noise of a check with the root of all the leaves'.
  const std::size_t enough =
      std::max<std::size_t>(kLeastLopsidedLeaves, std::sqrt(leaves.tensors()));
  std::size_t found = 0;
  for (std::size_t tensor = 0; tensor < leaves.tensors() && found < enough; ++tensor) {
    if (leaves.elements(tensor) == 0) continue;
    const std::span<const Complex> values = leaves.read(tensor, 0);
    const double least = size(std::ranges::max(values, {}, size)) / kLopsided;
    const auto large =
        std::ranges::count_if(values, [&](Complex value) { return size(value) > least; });
    const auto tiny = std::ssize(values) - std::ranges::count(values, Complex()) - large;
    found += tiny >= kLeastTinyEntries && tiny > kLeastTinyShare * large;
  }
  return found == enough;
}

double rounding_bound(const Plan& plan) {
  if (!plan.program.environments.empty()) return INFINITY;           // Their sums are far too long.
  double roundings = 2.0 * (plan.slices_per_range + plan.ranges());  // They are made at random.
  for (const Operation& operation : plan.program.operations) {
    roundings += roundings_in(plan.program, operation);
  }
  // The second n u below the line makes it relative to the computed value, not the exact one.
  const double total = roundings * kUnitRoundoff;
  return 2 * total < 1 ? total / (1 - 2 * total) : INFINITY;
}

double bias_of_plain_sums(const Plan& plan) {
  const auto additions_in = [](const Phase& phase) {
    const auto of_sum = [](const Modes& summed) {
      return biased_additions(volume(summed) > kMostTileExtent ? kPanelInner : volume(summed));
    };
    double additions = of_sum(phase.summed_first);
    for (const Absorb& step : phase.steps) additions += of_sum(step.summed);
    return additions;
  };
  // An environment meets each step once, forward or backward, however often the plan repeats it.
  const bool backward = !plan.program.environments.empty();
  double additions = 0;
  for (const Operation& operation : plan.program.operations) {
    if (const auto* phase = std::get_if<Phase>(&operation.action); phase && !backward)
      additions += additions_in(*phase);
    if (const auto* back = std::get_if<Gradient>(&operation.action)) {
      additions += additions_in(back->phase);
    }
    if (std::holds_alternative<Multiply>(operation.action))
      additions += biased_additions(kProductDepth);
  }
  return additions * kUnitRoundoff * (is_real(plan.program.element) ? 1 : 2);
}

}  // namespace harrow
