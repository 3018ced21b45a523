#include "network/outer_products.h"

#include "network/norms/small_tensor.h"
#include "network/tunables.h"

namespace harrow {
namespace {

bool is_outer_product(const std::vector<Complex>& entries, std::size_t columns) {
  std::vector<long double> row_sums(entries.size() / columns), column_sums(columns);
  for (std::size_t i = 0; i < entries.size(); ++i) {
    if (entries[i].imag() != 0 || entries[i].real() < 0) return false;
    row_sums[i / columns] += entries[i].real();
    column_sums[i % columns] += entries[i].real();
  }
  for (std::size_t i = 0; i < entries.size(); ++i) {
    if (row_sums[i / columns] * column_sums[i % columns] != entries[i].real()) return false;
  }
  return true;
}

}  // namespace

std::vector<std::uint32_t> find_outer_products(const Network& network, const LeafFile& leaf_file) {
  LeafReader leaves(leaf_file);
  std::vector<std::uint32_t> found;
  for (std::uint32_t leaf = 0; leaf < network.inputs.size(); ++leaf) {
    const Indices& axes = network.inputs[leaf];
    if (axes.size() == 2 && axes[0] != axes[1] &&
        count_elements(network, axes) <= kMostOuterProductElements &&
        is_outer_product(norms::read_leaf(leaves, leaf), network.sizes[axes[1]])) {
      found.push_back(leaf);
    }
  }
  return found;
}

}  // namespace harrow
