// For tests: networks with their values and their right answer.
#pragma once

#include <algorithm>
#include <map>
#include <random>

#include "execute/sum_file.h"
#include "network/leaf_file.h"

namespace harrow {

// A random network small enough to sum over every choice of its indices. It is real for three
// seeds in seven.
struct Problem {
  explicit Problem(std::uint64_t seed) : random(seed) {
    if (seed % 7 >= 4) network.element = ElementType::kFloat64;
    double terms = 1;
    while (terms < 4000) {
      constexpr std::uint64_t kSizes[] = {1, 2, 2, 2, 3, 3, 4, 4, 5, 6, 7};
      network.sizes.push_back(below(40) == 0 ? 67 : kSizes[below(std::size(kSizes))]);
      network.labels.push_back(std::to_string(network.labels.size()));
      terms *= network.sizes.back();
    }
    network.inputs.resize(1 + below(7));
    for (IndexId index = 0; index < network.sizes.size(); ++index) {
      const std::uint64_t uses = below(4) == 0 ? 1 + below(3) : 2;
      for (std::uint64_t use = 0; use < uses; ++use) place(index);
      if (below(4) == 0) network.output.push_back(index);
    }
    std::ranges::shuffle(network.output, random);
    write_leaves();
  }

  using Leaves = std::map<std::size_t, std::vector<Complex>>;

  // The other leaves are random.
  explicit Problem(Network given, const Leaves& fixed = {}) : network(std::move(given)) {
    write_leaves(fixed);
  }

  std::uint64_t below(std::uint64_t limit) { return random() % limit; }

  std::uint64_t elements(const Indices& axes) const {
    std::uint64_t count = 1;
    for (IndexId index : axes) count *= network.sizes[index];
    return count;
  }

  void place(IndexId index) {
    Indices& axes = network.inputs[below(network.inputs.size())];
    const bool repeated = std::ranges::count(axes, index) > 0;
    if (repeated && elements(axes) > 500) return;
    axes.insert(axes.begin() + below(axes.size() + 1), index);
  }

  void write_leaves(const Leaves& fixed = {}) {
    std::normal_distribution<double> normal;
    LeafWriter writer(leaf_file);
    for (const Indices& axes : network.inputs) {
      std::vector<Complex>& leaf = leaves.emplace_back(elements(axes));
      for (Complex& value : leaf)
        value = {normal(random), is_real(network.element) ? 0 : normal(random)};
      if (fixed.contains(leaves.size() - 1)) leaf = fixed.at(leaves.size() - 1);
      writer.append(leaf);
      writer.end_tensor();
    }
    writer.finish();
  }

  std::vector<Complex> reference() const {
    std::vector<Complex> result(elements(network.output));
    std::vector<std::uint64_t> digits(network.sizes.size());
    const auto offset = [&](const Indices& axes) {
      std::uint64_t offset = 0;
      for (IndexId index : axes) offset = offset * network.sizes[index] + digits[index];
      return offset;
    };
    for (std::size_t carried = 0; carried < digits.size();) {
      Complex term = 1;
      for (std::size_t i = 0; i < leaves.size(); ++i) term *= leaves[i][offset(network.inputs[i])];
      result[offset(network.output)] += term;
      for (carried = 0; carried < digits.size(); digits[carried++] = 0) {
        if (++digits[carried] < network.sizes[carried]) break;
      }
    }
    return result;
  }

  // Summed over the elements, and relative to the largest.
  double error_of(const ResultSummary& summary, const Path& result_file, double divisor = 1) const {
    const std::vector<Complex> expected = reference();
    std::vector<Complex> mantissa(expected.size());
    read_elements(File::open(result_file), network.element, 0, mantissa);
    double largest = 0, error = 0;
    for (std::size_t i = 0; i < expected.size(); ++i) {
      largest = std::max(largest, std::abs(expected[i]));
      error += std::abs(mantissa[i] * std::ldexp(1.0, summary.exp2) / divisor - expected[i]);
    }
    return error / largest;
  }

  Plan plan(Rank gang_size) {
    PlanOptions options{.seed = random(), .min_slices = below(2) == 0 ? 1 + below(12) : 1};
    std::uint64_t most_slices = 1;
    for (std::uint64_t size : network.sizes) {
      most_slices = std::min(most_slices * size, options.min_slices);
    }
    options.min_slices = most_slices;
    if (environments) options.environments = network.inputs;
    if (gang_size > 1 || below(2) == 0) options.gang_size = std::max<Rank>(gang_size, 2);
    const ClusterProfile profile{.nodes = std::max<Rank>(gang_size, 2), .memory = 256 * MiB};
    return decode_plan(encode_plan(make_plan(network, profile, options)));
  }

  std::mt19937_64 random;
  Network network;
  bool environments = false;  // Whether plans are to give them.
  std::vector<std::vector<Complex>> leaves;
  TemporaryFolder folder;
  Path leaf_file = folder.path() / "leaves";
};

}  // namespace harrow
