#include "network/outer_products.h"

#include "network/norms/small_tensor.h"
#include "network/tunables.h"

namespace harrow {
namespace {

bool is_outer_product(const std::vector<Complex>& entries, const Network& network,
                      const Indices& axes) {
  std::vector<std::vector<long double>> marginals;
  for (const IndexId axis : axes) marginals.emplace_back(network.sizes[axis]);
  long double total = 0;
  norms::Odometer place(network, axes);
  for (const Complex entry : entries) {
    if (entry.imag() != 0 || entry.real() < 0) return false;
    for (std::size_t i = 0; i < axes.size(); ++i) marginals[i][place[i]] += entry.real();
    total += entry.real();
    place.advance();
  }
  for (norms::Odometer again(network, axes); const Complex entry : entries) {
    long double product = 1;
    for (std::size_t i = 0; i < axes.size(); ++i) product *= marginals[i][again[i]];
    if (product != entry.real()) return false;
    again.advance();
  }
  return total == 1;
}

}  // namespace

std::vector<std::uint32_t> find_outer_products(const Network& network, const LeafFile& leaf_file) {
  LeafReader leaves(leaf_file);
  std::vector<std::uint32_t> found;
  for (std::uint32_t leaf = 0; leaf < network.inputs.size(); ++leaf) {
    const Indices& axes = network.inputs[leaf];
    if (axes.size() >= 2 && axes.size() <= kMostOuterProductAxes &&
        norms::distinct(axes).size() == axes.size() &&
        count_elements(network, axes) <= kMostOuterProductElements &&
        is_outer_product(norms::read_leaf(leaves, leaf), network, axes)) {
      found.push_back(leaf);
    }
  }
  return found;
}

}  // namespace harrow
