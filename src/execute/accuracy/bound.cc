#include "execute/accuracy/bound.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "base/checksum.h"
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

// The sizes of a leaf's entries over the largest, to about seven digits and in ascending order. Of
// a large leaf, only those in some windows that are spread over it.
std::vector<float> sampled_sizes(LeafReader& leaves, std::size_t tensor) {
  const std::uint64_t elements = leaves.elements(tensor);
  const std::uint64_t stride = std::max(kSampleWindow, divide_up(elements, kSampleWindows));
  std::vector<double> sizes;
  for (std::uint64_t first = 0; first < elements; first += stride) {
    for (std::uint64_t i = first; i < std::min(elements, first + kSampleWindow); ++i) {
      const Complex value = leaves.read(tensor, i).front();
      sizes.push_back(std::max(std::abs(value.real()), std::abs(value.imag())));
    }
  }
  std::ranges::sort(sizes);
  std::vector<float> shares;
  for (const double size : sizes) shares.push_back(size == 0 ? 0 : size / sizes.back());
  return shares;
}

// Zeros count as tiny: they keep a small number apart from the large ones until a sum meets both.
bool has_tiny_or_equal_entries(std::span<const float> sizes) {
  std::size_t ordinary = 0;
  for (std::size_t i = 0; i < sizes.size(); ++i) {
    ordinary += sizes[i] * kLopsided > 1 && (i == 0 || sizes[i] != sizes[i - 1]);
  }
  return sizes.size() - ordinary > kLeastStructuredShare * ordinary;
}

// Each further tensor on a hyper-index multiplies entries without mixing them, and so spreads them.
std::size_t tensors_beyond_bonds(const Network& network) {
  std::vector<std::uint8_t> ends(network.sizes.size());
  for (const IndexId index : network.output) ends[index] = 1;
  std::size_t found = 0;
  for (const Indices& indices : network.inputs) {
    bool beyond = false;
    for (const IndexId index : indices) {
      beyond |= ends[index] == kMostPlainEnds && network.sizes[index] > 1;
      if (ends[index] < kMostPlainEnds) ++ends[index];
    }
    found += beyond;
  }
  return found;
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

bool may_round_alike(const Network& network, const Path& leaf_file) {
  LeafReader leaves(leaf_file);
  std::uint64_t found = tensors_beyond_bonds(network);
  std::vector<std::uint64_t> likenesses;
  for (std::size_t tensor = 0; tensor < leaves.tensors(); ++tensor) {
    if (leaves.elements(tensor) < 2) continue;
    const std::vector<float> sizes = sampled_sizes(leaves, tensor);
    if (has_tiny_or_equal_entries(sizes)) {
      found += divide_up(leaves.elements(tensor), kEntriesAsOneLeaf);
    } else {
      likenesses.push_back(checksum(std::as_bytes(std::span(sizes))));
    }
  }
  // Two of a kind are no more than a ket and its bra.
  std::ranges::sort(likenesses);
  for (std::size_t i = 2; i < likenesses.size(); ++i) found += likenesses[i] == likenesses[i - 2];
  return found >= kLeastStructuredLeaves + leaves.tensors() / kLeavesPerChance;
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
