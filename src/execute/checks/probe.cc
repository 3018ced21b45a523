#include "execute/checks/probe.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "execute/checks/mean_field.h"
#include "execute/checks/sweep_orders.h"
#include "execute/checks/tunables.h"
#include "tensor/magnitude.h"

namespace harrow {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();

// The multiply-adds that each leaf takes, in two sweeps of two mean fields.
std::vector<double> work_by_leaf(const Network& network, const LeafReader& leaves) {
  std::vector<double> work;
  for (std::size_t tensor = 0; tensor < leaves.tensors(); ++tensor) {
    double sizes = 0;
    for (IndexId index : network.inputs[tensor]) {
      sizes += std::min(network.sizes[index], kLargestProbedIndex);
    }
    const std::uint64_t elements = leaves.elements(tensor);
    work.push_back(elements > kLargestProbedLeaf ? kInfinity : 4 * sizes * elements);
  }
  return work;
}

// The least work of a leaf that the budget does not reach, when the cheapest go first.
double unaffordable_work(std::vector<double> work, double budget) {
  std::ranges::sort(work);
  const auto beyond = std::ranges::find_if(work, [&](double one) { return (budget -= one) < 0; });
  return beyond == work.end() ? kInfinity : *beyond;
}

Indices distinct(const Indices& axes) {
  Indices result;
  for (IndexId index : axes) {
    if (std::ranges::count(result, index) == 0) result.push_back(index);
  }
  return result;
}

// Where an index is on several axes, only the elements on that diagonal count.
void keep_diagonals(const Network& network, const Indices& axes, std::vector<Complex>& values) {
  std::vector<std::uint64_t> digits(axes.size());
  const auto on_diagonals = [&](std::uint64_t offset) {
    for (std::size_t axis = axes.size(); axis-- > 0; offset /= network.sizes[axes[axis]]) {
      digits[axis] = offset % network.sizes[axes[axis]];
    }
    for (std::size_t axis = 0; axis < axes.size(); ++axis) {
      if (digits[axis] != digits[std::ranges::find(axes, axes[axis]) - axes.begin()]) return false;
    }
    return true;
  };
  std::size_t kept = 0;
  for (std::size_t offset = 0; offset < values.size(); ++offset) {
    if (on_diagonals(offset)) values[kept++] = values[offset];
  }
  values.resize(kept);
}

std::vector<Complex> read_whole(LeafReader& leaves, std::size_t tensor) {
  std::vector<Complex> values;
  values.reserve(leaves.elements(tensor));
  while (values.size() < leaves.elements(tensor)) {
    const std::span<const Complex> more = leaves.read(tensor, values.size());
    values.insert(values.end(), more.begin(), more.end());
  }
  return values;
}

// A mean field without noise, and one with.
class Twins {
 public:
  explicit Twins(const Network& network) : plain_(network, 0), noisy_(network, kProbeVariance) {}

  // Returns how far apart they are at this leaf, as a relative variance.
  double absorb(const ProbedLeaf& leaf) {
    const double plain = plain_.absorb(leaf), noisy = noisy_.absorb(leaf);
    if (!(plain > 0 && noisy > 0)) return plain == noisy ? 0 : 1;  // Both 0 if it is exactly so.
    double drift = std::abs(noisy / plain - 1);
    for (IndexId index : leaf.axes) {
      const std::span<const Complex> first = plain_.state(index), second = noisy_.state(index);
      for (std::size_t i = 0; i < first.size(); ++i) {
        const Complex difference = first[i] - second[i];
        drift = std::max({drift, std::abs(difference.real()), std::abs(difference.imag())});
      }
    }
    return drift;
  }

 private:
  MeanField plain_, noisy_;
};

}  // namespace

double probe_amplification(const Network& network, LeafReader& leaves, double multiply_adds) {
  const std::vector<double> work = work_by_leaf(network, leaves);
  const double too_much = unaffordable_work(work, multiply_adds);
  const auto load = [&](std::uint32_t tensor) {
    const Indices& axes = network.inputs[tensor];
    ProbedLeaf leaf{.axes = distinct(axes)};
    if (work[tensor] >= too_much) return leaf;
    leaf.values = read_whole(leaves, tensor);
    if (leaf.axes.size() < axes.size()) keep_diagonals(network, axes, leaf.values);
    normalize(leaf.values);
    return leaf;
  };

  double amplification = 0;
  for (const SweepOrder& order : sweep_orders(network)) {
    Twins twins(network);
    for (std::uint32_t tensor : order) {
      const double drift = twins.absorb(load(tensor));
      amplification = std::max(amplification, std::sqrt(drift / kProbeVariance));
      if (amplification > kSuspectAmplification) return amplification;
    }
  }
  return amplification;
}

}  // namespace harrow
