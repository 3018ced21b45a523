#include "execute/checks/probe.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "execute/checks/mean_field.h"
#include "execute/checks/sweep_orders.h"
#include "execute/checks/tunables.h"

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
    work.push_back(elements > kLargestSmallTensor ? kInfinity : 4 * sizes * elements);
  }
  return work;
}

// The least work of a leaf that the budget does not reach, when the cheapest go first.
double unaffordable_work(std::vector<double> work, double budget) {
  std::ranges::sort(work);
  const auto beyond = std::ranges::find_if(work, [&](double one) { return (budget -= one) < 0; });
  return beyond == work.end() ? kInfinity : *beyond;
}

// A mean field without noise, and one with.
class FieldPair {
 public:
  explicit FieldPair(const Network& network)
      : plain_(network, 0), noisy_(network, kProbeVariance) {}

  // Returns how far apart they are at this leaf, as a relative variance.
  double absorb(const SmallTensor& leaf) {
    const double plain = plain_.absorb(leaf), noisy = noisy_.absorb(leaf);
    if (!(plain > 0 && noisy > 0)) return plain == noisy ? 0 : 1;  // Both 0 if it is exactly so.
    double drift = std::abs(noisy / plain - 1);
    for (IndexId index : leaf.axes) {
      const std::span<const Complex> first = plain_.state(index), second = noisy_.state(index);
      for (std::size_t i = 0; i < first.size(); ++i) {
        drift = std::max(drift, largest_part(first[i] - second[i]));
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
    return work[tensor] < too_much ? read_small_tensor(network, leaves, tensor)
                                   : SmallTensor{distinct(network.inputs[tensor])};
  };

  double amplification = 0;
  for (const SweepOrder& order : sweep_orders(network)) {
    FieldPair fields(network);
    for (std::uint32_t tensor : order) {
      const double drift = fields.absorb(load(tensor));
      amplification = std::max(amplification, std::sqrt(drift / kProbeVariance));
      if (amplification > kSuspectAmplification) return amplification;
    }
  }
  return amplification;
}

}  // namespace harrow
