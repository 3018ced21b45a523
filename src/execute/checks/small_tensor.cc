#include "execute/checks/small_tensor.h"

#include <algorithm>

#include "tensor/magnitude.h"

namespace harrow {
namespace {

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

}  // namespace

Indices distinct(const Indices& axes) {
  Indices result;
  for (IndexId index : axes) {
    if (std::ranges::count(result, index) == 0) result.push_back(index);
  }
  return result;
}

std::vector<std::uint32_t> count_ends(const Network& network) {
  std::vector<std::uint32_t> ends(network.sizes.size());
  for (const Indices& axes : network.inputs) {
    for (IndexId index : distinct(axes)) ++ends[index];
  }
  for (IndexId index : network.output) ++ends[index];
  return ends;
}

SmallTensor read_small_tensor(const Network& network, LeafReader& leaves, std::uint32_t tensor) {
  const Indices& axes = network.inputs[tensor];
  SmallTensor leaf{distinct(axes), read_whole(leaves, tensor)};
  if (leaf.axes.size() < axes.size()) keep_diagonals(network, axes, leaf.values);
  normalize(leaf.values);
  return leaf;
}

}  // namespace harrow
