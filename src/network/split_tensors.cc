#include "network/split_tensors.h"

#include <algorithm>
#include <bit>
#include <random>
#include <set>

#include "network/leaf_file.h"
#include "network/samples.h"
#include "network/shifted_halves.h"
#include "network/tunables.h"

namespace harrow {
namespace {

// A half with one axis would leave the graph as it was.
constexpr std::size_t kLeastSideAxes = 2;

// A tensor as a matrix.
struct Unfolding {
  Indices row_axes, column_axes;
  std::size_t rows = 1;
  std::vector<Complex> matrix;
};

struct Split {
  Indices left_axes, right_axes;  // Without the new index, which comes last and first.
  Factors factors;
  std::optional<ShiftedHalves> shifts;

  std::size_t elements() const { return factors.left.size() + factors.right.size(); }
};

// Bit k of `in_rows` is for axis k.
Unfolding unfold(const Network& network, const Indices& axes, std::span<const Complex> values,
                 unsigned in_rows) {
  Unfolding unfolding{.matrix = std::vector<Complex>(values.size())};
  for (std::size_t axis = 0; axis < axes.size(); ++axis) {
    (in_rows >> axis & 1 ? unfolding.row_axes : unfolding.column_axes).push_back(axes[axis]);
    if (in_rows >> axis & 1) unfolding.rows *= network.sizes[axes[axis]];
  }
  std::vector<std::size_t> targets(values.size());
  std::size_t row_stride = values.size() / unfolding.rows, column_stride = 1;
  for (std::size_t axis = axes.size(), known = 1; axis-- > 0;) {
    const std::uint64_t size = network.sizes[axes[axis]];
    std::size_t& stride = in_rows >> axis & 1 ? row_stride : column_stride;
    for (std::size_t place = known; place < known * size; ++place)
      targets[place] = targets[place - known] + stride;
    stride *= size;
    known *= size;
  }
  for (std::size_t place = 0; place < values.size(); ++place)
    unfolding.matrix[targets[place]] = values[place];
  return unfolding;
}

// Of all the ways to part the axes, the one with the smallest halves.
std::optional<Split> best_split(const Network& network, const Indices& axes,
                                std::span<const Complex> values, const SplitRules& rules) {
  std::optional<Split> best;
  for (unsigned in_rows = 1; in_rows < 1u << axes.size(); in_rows += 2) {
    const std::size_t row_axes = std::popcount(in_rows);
    if (std::min(row_axes, axes.size() - row_axes) < kLeastSideAxes) continue;
    Unfolding unfolding = unfold(network, axes, values, in_rows);
    std::optional<Factors> factors =
        factor_low_rank(unfolding.matrix, unfolding.rows, rules.most_change);
    if (!factors) continue;
    Split split{std::move(unfolding.row_axes), std::move(unfolding.column_axes),
                std::move(*factors)};
    if (split.factors.change > 0 && rules.shifted_pairs > 0) {
      split.shifts = ShiftedHalves::of(unfolding.matrix, split.factors);
      if (!split.shifts) continue;
    }
    if (!best || split.elements() < best->elements()) best = std::move(split);
  }
  return best;
}

// Whether each row is a multiple of just one of the rows that were kept.
bool keeps_terms(const Factors& factors) {
  for (auto row = factors.left.begin(); row != factors.left.end();) {
    const auto next = row + static_cast<std::ptrdiff_t>(factors.rank);
    if (std::count_if(row, next, [](Complex entry) { return entry != 0.0; }) > 1) return false;
    row = next;
  }
  return factors.change == 0;
}

bool is_junction(const Indices& axes) {
  return std::set(axes.begin(), axes.end()).size() >= 2 * kLeastSideAxes;
}

template <typename Take>
void read(LeafReader& reader, std::size_t tensor, Take take) {
  for (std::uint64_t done = 0; done < reader.elements(tensor);) {
    const std::span<const Complex> part = reader.read(tensor, done);
    take(part);
    done += part.size();
  }
}

std::optional<Split> split_of(const Network& network, LeafReader& reader, std::size_t tensor,
                              const SplitRules& rules) {
  const Indices& axes = network.inputs[tensor];
  const auto varies = [&](IndexId index) { return may_run_over_samples(network, index); };
  if (!is_junction(axes) || axes.size() > kMostSplitAxes || std::ranges::any_of(axes, varies) ||
      reader.elements(tensor) > kLargestSplitTensor) {
    return std::nullopt;
  }
  std::vector<Complex> values;
  read(reader, tensor, [&](auto part) { values.insert(values.end(), part.begin(), part.end()); });
  return best_split(network, axes, values, rules);
}

class Splitter {
 public:
  Splitter(const Network& network, const LeafFile& leaf_file, const LeafFile& split_file,
           const SplitRules& rules)
      : network_(network),
        rules_(rules),
        reader_(leaf_file),
        writer_(split_file),
        result_{.output = network.output,
                .sizes = network.sizes,
                .labels = network.labels,
                .sample_index = network.sample_index} {}

  // Returns whether the tensor was split.
  bool add(std::size_t tensor) {
    std::optional<Split> split = split_of(network_, reader_, tensor, rules_);
    if (split) {
      add_halves(*split);
    } else {
      read(reader_, tensor, [&](auto part) { writer_.append(part); });
      end_tensor(network_.inputs[tensor]);
    }
    return split.has_value();
  }

  SplitNetwork finish() {
    writer_.finish();
    result_.element = writer_.element();
    return {std::move(result_), has_shifted_copies_, keeps_terms_};
  }

 private:
  void add_halves(Split& split) {
    const auto bond = static_cast<IndexId>(result_.sizes.size());
    result_.sizes.push_back(split.factors.rank);
    result_.labels.emplace_back();
    split.left_axes.push_back(bond);
    split.right_axes.insert(split.right_axes.begin(), bond);
    keeps_terms_ &= keeps_terms(split.factors);
    std::vector copies{split.factors};
    for (std::uint32_t pair = 0; split.shifts && pair < rules_.shifted_pairs; ++pair) {
      const auto [plus, minus] = split.shifts->draw(random_, network_.element);
      copies.insert(copies.end(), {plus, minus});
      has_shifted_copies_ = true;
    }
    for (const Factors& copy : copies) writer_.append(copy.left);
    end_tensor(split.left_axes);
    for (const Factors& copy : copies) writer_.append(copy.right);
    end_tensor(split.right_axes);
  }

  void end_tensor(const Indices& axes) {
    writer_.end_tensor();
    result_.inputs.push_back(axes);
  }

  const Network& network_;
  const SplitRules rules_;
  LeafReader reader_;
  LeafWriter writer_;
  Network result_;
  bool has_shifted_copies_ = false;
  bool keeps_terms_ = true;
  std::mt19937_64 random_;
};

}  // namespace

// Most networks have nothing to split, and a sample shows that. Its seed is always the same.
bool may_split_tensors(const Network& network, const LeafFile& leaf_file, const SplitRules& rules) {
  std::vector<std::size_t> junctions, sample;
  for (std::size_t tensor = 0; tensor < network.inputs.size(); ++tensor) {
    if (is_junction(network.inputs[tensor])) junctions.push_back(tensor);
  }
  if (junctions.empty()) return false;
  LeafReader reader(leaf_file);
  std::ranges::sample(junctions, std::back_inserter(sample), kSplitSample, std::mt19937());
  return reader.size() <= kLargestSplitFile && std::ranges::any_of(sample, [&](std::size_t tensor) {
           return split_of(network, reader, tensor, rules).has_value();
         });
}

std::optional<SplitNetwork> split_tensors(const Network& network, const LeafFile& leaf_file,
                                          const LeafFile& split_file, const SplitRules& rules) {
  if (!may_split_tensors(network, leaf_file, rules)) return std::nullopt;
  Splitter splitter(network, leaf_file, split_file, rules);
  const auto junctions = std::ranges::count_if(network.inputs, is_junction);
  std::size_t whole = 0;
  for (std::size_t tensor = 0; tensor < network.inputs.size(); ++tensor) {
    whole += !splitter.add(tensor) && is_junction(network.inputs[tensor]);
    if (whole > kMostWholeShare * junctions) return std::nullopt;
  }
  return splitter.finish();
}

}  // namespace harrow
