#include "network/diagonals.h"

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>

#include "network/leaf_file.h"
#include "network/samples.h"
#include "network/tunables.h"

namespace harrow {
namespace {

struct Axis {
  IndexId index = 0;
  std::uint64_t size = 1;
  std::uint64_t stride = 1;

  std::uint64_t digit_at(std::uint64_t place) const { return place / stride % size; }
};

using AxisPair = std::pair<Axis, Axis>;

std::vector<AxisPair> pairs_of_equal_size(const Network& network, const Indices& indices) {
  std::vector<Axis> later;
  std::vector<AxisPair> pairs;
  std::uint64_t stride = 1;
  for (auto index = indices.rbegin(); index != indices.rend(); ++index) {
    const Axis axis{*index, network.sizes[*index], stride};
    if (axis.size == 1) continue;
    stride *= axis.size;
    if (may_run_over_samples(network, *index)) continue;
    for (const Axis& other : later) {
      if (other.size == axis.size && other.index != axis.index) pairs.emplace_back(axis, other);
    }
    later.push_back(axis);
  }
  return pairs;
}

// The pairs whose digits agree wherever the tensor is not zero. A dense tensor rules them all out
// with its first few elements.
std::vector<AxisPair> diagonal_pairs(const Network& network, LeafReader& leaves,
                                     std::size_t tensor) {
  std::vector<AxisPair> pairs = pairs_of_equal_size(network, network.inputs[tensor]);
  for (std::uint64_t place = 0; place < leaves.elements(tensor) && !pairs.empty();) {
    for (const Complex value : leaves.read(tensor, place)) {
      const auto differ = [place](const AxisPair& pair) {
        return pair.first.digit_at(place) != pair.second.digit_at(place);
      };
      if (value != 0.0) std::erase_if(pairs, differ);
      ++place;
    }
  }
  return pairs;
}

// Sets of indices that have become one. None has two open indices.
class JoinedIndices {
 public:
  explicit JoinedIndices(const Network& network)
      : sets_(network.sizes.size()), open_(network.sizes.size()) {
    for (const IndexId index : network.output) open_[index] = true;
  }

  IndexId leader(IndexId index) { return sets_.find_set(index); }

  // Returns whether they are one now.
  bool join(IndexId first, IndexId second) {
    first = leader(first);
    second = leader(second);
    if (first == second) return true;
    if (open_[first] && open_[second]) return false;
    open_[first] = open_[second] = open_[first] || open_[second];
    sets_.link(first, second);
    return true;
  }

 private:
  boost::disjoint_sets_with_storage<> sets_;
  std::vector<bool> open_;  // By leader.
};

// Each set gets the next number and the label of its first index, or of its open one.
Network renamed(const Network& network, JoinedIndices& joined) {
  Network result{.element = network.element, .reversed = network.reversed};
  std::vector<std::optional<IndexId>> numbers(network.sizes.size());
  const auto rename = [&](const Indices& indices) {
    Indices names;
    for (const IndexId index : indices) {
      std::optional<IndexId>& number = numbers[joined.leader(index)];
      if (!number) {
        number = result.sizes.size();
        result.sizes.push_back(network.sizes[index]);
        result.labels.push_back(network.labels[index]);
      }
      names.push_back(*number);
    }
    return names;
  };
  result.output = rename(network.output);
  for (const Indices& indices : network.inputs) result.inputs.push_back(rename(indices));
  if (network.sample_index) result.sample_index = rename({*network.sample_index}).front();
  return result;
}

}  // namespace

std::optional<Network> join_diagonals(const Network& network, const LeafFile& leaf_file) {
  LeafReader leaves(leaf_file);
  JoinedIndices joined(network);
  std::size_t junctions = 0, whole = 0;
  for (std::size_t tensor = 0; tensor < network.inputs.size(); ++tensor) {
    bool loses_index = false;
    for (const auto& [first, second] : diagonal_pairs(network, leaves, tensor)) {
      loses_index |= joined.join(first.index, second.index);
    }
    // A diagonal matrix alone changes no cut, and would only hide a norm's mirror.
    const Indices& axes = network.inputs[tensor];
    if (std::ssize(axes) - std::count(axes.begin(), axes.end(), network.sample_index) <= 2)
      continue;
    ++junctions;
    whole += !loses_index;
  }
  if (whole >= kMostWholeShare * junctions) return std::nullopt;
  return renamed(network, joined);
}

}  // namespace harrow
