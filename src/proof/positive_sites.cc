#include "proof/positive_sites.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "base/error.h"
#include "network/norms/small_tensor.h"
#include "proof/tunables.h"

namespace harrow::proof {
namespace {

// Helmert's orthogonal matrix, on a bond's diagonal entries. Its first row is their sum.
void put_identity_first(std::vector<double>& entries, std::size_t stride, std::size_t size) {
  std::array<std::size_t, kMostKetSize> places{};
  std::array<double, kMostKetSize> weights{};
  for (std::size_t x = 0; x < size; ++x) {
    places[x] = diagonal_place(x, size) * stride;
    weights[x] = 1 / std::sqrt(static_cast<double>(x == 0 ? size : x * (x + 1)));
  }
  for (std::size_t block = 0; block < entries.size(); block += stride * size * size) {
    for (std::size_t first = block; first < block + stride; ++first) {
      double sum = entries[first];
      for (std::size_t x = 1; x < size; ++x) {
        const double own = entries[first + places[x]];
        entries[first + places[x]] = (sum - static_cast<double>(x) * own) * weights[x];
        sum += own;
      }
      entries[first] = sum * weights[0];
    }
  }
}

}  // namespace

ScaledLeaf::ScaledLeaf(std::vector<double> values) : entries(std::move(values)) {
  double largest = 0;
  for (const double entry : entries) largest = std::max(largest, std::abs(entry));
  if (largest > 0) exp2 = scale_down(entries, largest);
}

PositiveSites::PositiveSites(const TrueNorm& norm, ReadLeaf read_leaf)
    : norm_(norm), read_leaf_(std::move(read_leaf)), holders_(norms::holders_of(norm.graph)) {
  for (IndexId leg = 0; leg < norm.graph.sizes.size(); ++leg) {
    const std::size_t size = std::lround(std::sqrt(norm.graph.sizes[leg]));
    HARROW_CHECK(size * size == norm.graph.sizes[leg] && size <= kMostKetSize);
    HARROW_CHECK(holders_[leg].size() == 2);
    ket_sizes_.push_back(size);
  }
}

TensorId PositiveSites::beyond(TensorId site, IndexId leg) const {
  return holders_[leg][is_first_end(site, leg) ? 1 : 0];
}

ScaledLeaf PositiveSites::merged(TensorId site, std::optional<std::size_t> state) const {
  const Indices& legs = graph().inputs[site];
  if (norm_.is_cap(site)) {
    std::vector<double> entries(graph().sizes[legs[0]]);
    for (std::size_t x = 0; x < ket_size(legs[0]); ++x)
      entries[diagonal_place(x, ket_size(legs[0]))] = state.value_or(x) == x ? 1 : 0;
    return ScaledLeaf(std::move(entries));
  }
  ScaledLeaf first(read_leaf(site * norm_.leaves_per_site()));
  if (norm_.layers == Layers::kMerged) return first;

  // By entry of the site: the rows of the ket that meet in it.
  std::vector<std::pair<std::uint32_t, std::uint32_t>> rows{{0, 0}};
  std::size_t states = first.entries.size();
  for (const IndexId leg : legs) {
    const std::size_t size = ket_size(leg);
    decltype(rows) own, longer;
    for (std::size_t value = 0; value < size * size; ++value)
      own.emplace_back(norms::ends_of_bond(value, size));
    longer.reserve(rows.size() * own.size());
    for (const auto& [ket, bra] : rows) {
      for (const auto& [x, y] : own) longer.emplace_back(ket * size + x, bra * size + y);
    }
    rows = std::move(longer);
    states /= size;
  }
  std::vector<double> entries(rows.size());
  for (std::size_t i = 0; i < rows.size(); ++i) {
    const auto [ket, bra] = rows[i];
    for (std::size_t p = 0; p < states; ++p)
      entries[i] += first.entries[ket * states + p] * first.entries[bra * states + p];
  }
  ScaledLeaf product(std::move(entries));
  product.exp2 += 2 * first.exp2;
  return product;
}

SiteMap PositiveSites::map(TensorId site, const Indices& from, const Indices& to,
                           std::optional<std::size_t> state) const {
  const ScaledLeaf whole = merged(site, state);
  SiteMap map{as_map(graph(), site, whole.entries, from, to), whole.exp2};
  std::size_t stride = whole.entries.size();
  for (const Indices* legs : {&from, &to}) {
    for (const IndexId leg : *legs)
      put_identity_first(map.matrix.entries, stride /= graph().sizes[leg], ket_size(leg));
  }
  return map;
}

Matrix as_map(const Network& network, TensorId tensor, std::span<const double> entries,
              const Indices& from, const Indices& to) {
  const Indices& axes = network.inputs[tensor];
  Indices both = from;
  both.insert(both.end(), to.begin(), to.end());
  HARROW_CHECK(std::ranges::is_permutation(both, axes));
  std::vector<std::size_t> shape, order;
  for (std::size_t axis = 0; axis < axes.size(); ++axis) {
    shape.push_back(network.sizes[axes[axis]]);
    order.push_back(std::ranges::find(axes, both[axis]) - axes.begin());
  }
  Matrix matrix;
  matrix.entries = permuted(entries, shape, order);
  matrix.with_rows(static_cast<std::size_t>(count_elements(network, from)));
  return matrix;
}

}  // namespace harrow::proof
