#include "plan/sweep/readings.h"

#include <algorithm>
#include <set>
#include <string>

#include "base/error.h"

namespace harrow::sweep {
namespace {

// Most of so many would have to be of size 1. It keeps the list of all cuts small.
constexpr std::size_t kMostOpenIndices = 256;

std::set<IndexId> indices_on(const Network& network, Reading leaves) {
  std::set<IndexId> indices;
  for (std::uint32_t leaf = leaves.begin; leaf < leaves.end; ++leaf)
    indices.insert(network.inputs[leaf].begin(), network.inputs[leaf].end());
  return indices;
}

std::string name_of(const Network& network, IndexId index) {
  return index < network.labels.size() ? network.labels[index] : std::to_string(index);
}

void check_order(const Network& network, std::span<const Reading> readings) {
  if (readings.size() < 2) throw Refused("a sweep needs at least two readings; for one, give none");
  if (!network.output.empty() || network.sample_index) {
    throw Refused("readings are numbers, so their network can have no open index and no samples");
  }
  std::uint32_t first = 1;
  if (readings.back().is_quadratic)
    throw Refused("the last reading cannot be quadratic: it must close the open indices");
  for (const auto [begin, end, is_quadratic] : readings) {
    if (begin < first || end <= begin) {
      throw Refused("the reading [{}, {}] must begin at tensor {} or later, and end after that",
                    begin, end, first);
    }
    first = end;
  }
  if (first != network.inputs.size()) {
    throw Refused("the last reading must end at {}, the number of tensors, and not at {}",
                  network.inputs.size(), first);
  }
  for (const auto [begin, end, is_quadratic] : readings) {
    if (is_quadratic && end - begin != 1)
      throw Refused("the reading [{}, {}] is quadratic, so it must be one tensor", begin, end);
  }
}

void check_matrix(const Network& network, std::uint32_t leaf, const std::set<IndexId>& open) {
  constexpr double kMostEntries = 1 << 16;  // Every member holds it.
  const Indices& axes = network.inputs[leaf];
  const std::size_t half = axes.size() / 2;
  std::set<IndexId> seen;
  bool fits = axes.size() == 2 * half;
  for (std::size_t i = 0; fits && i < half; ++i) {
    const IndexId row = axes[i], column = axes[half + i];
    fits = open.contains(column) && seen.insert(column).second &&
           (row == column || (!open.contains(row) && seen.insert(row).second &&
                              network.sizes[row] == network.sizes[column]));
  }
  if (!fits) {
    throw Refused(
        "tensor {} is a quadratic reading, so its last axes must be open indices, and each of as "
        "many first axes the same index, or a new one of the same size",
        leaf);
  }
  if (count_elements(network, {seen.begin(), seen.end()}) > kMostEntries)
    throw Refused("tensor {} is a quadratic reading of over {} entries", leaf, kMostEntries);
}

}  // namespace

std::vector<Indices> cuts_of(const Network& network, std::span<const Reading> readings) {
  std::vector<std::uint32_t> last_leaf(network.sizes.size());
  for (std::uint32_t leaf = 0; leaf < network.inputs.size(); ++leaf) {
    for (const IndexId index : network.inputs[leaf]) last_leaf[index] = leaf;
  }
  std::vector<Indices> cuts;
  std::set<IndexId> open;
  for (std::size_t i = 0; i < readings.size(); ++i) {
    open.merge(indices_on(network, leaves_before(readings, i)));
    std::erase_if(open, [&](IndexId index) { return last_leaf[index] < readings[i].begin; });
    const std::set<IndexId> closed = indices_on(network, readings[i]);
    if (readings[i].is_quadratic) check_matrix(network, readings[i].begin, open);
    if (open.size() > kMostOpenIndices)
      throw Refused("reading {} has {} open indices, which no cluster can hold", i, open.size());
    for (const IndexId index : open) {
      if (readings[i].is_quadratic || closed.contains(index)) continue;
      throw Refused("index '{:.80}' is open at reading {}, which has no tensor to close it",
                    name_of(network, index), i);
    }
    cuts.emplace_back(open.begin(), open.end());
  }
  return cuts;
}

void check_readings(const Network& network, std::span<const Reading> readings) {
  check_order(network, readings);
  const std::vector<Indices> cuts = cuts_of(network, readings);
  for (std::size_t i = 1; i < readings.size(); ++i) {
    std::set<IndexId> taken = indices_on(network, leaves_before(readings, i));
    taken.insert(cuts[i].begin(), cuts[i].end());
    for (const IndexId index : cuts[i - 1]) {
      if (taken.contains(index)) continue;
      throw Refused("index '{:.80}' is open at reading {}, but no later tensor has it",
                    name_of(network, index), i - 1);
    }
  }
}

}  // namespace harrow::sweep
