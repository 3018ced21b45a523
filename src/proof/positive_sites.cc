#include "proof/positive_sites.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

#include "base/error.h"
#include "network/norms/small_tensor.h"
#include "proof/tunables.h"

namespace harrow::proof {
namespace {

bool has(const Indices& axes, IndexId index) {
  return std::ranges::count(axes, index) > 0;
}

// By leg: whether its `index` is in the layer that the site calls its ket. None unless the site is
// a sum of kets times their conjugates.
std::optional<std::vector<bool>> sides_of_legs(const Network& given, const Indices& images,
                                               const norms::Recipe& recipe) {
  const std::optional<norms::Site>& site = recipe.site;
  if (!site || !site->bra || !site->hermitian || recipe.link != norms::Link::kNone ||
      site->ket.absorbed.size() != site->bra->absorbed.size() || recipe.legs.size() > kMostLegs) {
    return std::nullopt;
  }
  // The layers may meet only on an index that is its own image. Any other would exchange two of the
  // ket's indices, which is not positive.
  const Indices ket = axes_of(given, site->ket), bra = axes_of(given, *site->bra);
  for (const IndexId index : ket) {
    if (has(bra, index) && images[index] != index) return std::nullopt;
  }
  std::vector<bool> sides;
  for (const norms::Leg& leg : recipe.legs) {
    if (!leg.is_bond() || given.sizes[leg.index] > kMostKetSize) return std::nullopt;
    sides.push_back(has(ket, leg.index));
  }
  return sides;
}

// Where a bond has its entry (x, x): the inverse of norms::ends_of_bond().
std::size_t diagonal_place(std::size_t x, std::size_t size) {
  return 2 * x % size * size + x;
}

void scale_axis(std::vector<double>& entries, std::size_t stride,
                const std::vector<double>& factors) {
  for (double* next = entries.data(); next != entries.data() + entries.size();) {
    for (const double factor : factors) {
      for (std::size_t i = 0; i < stride; ++i) *next++ *= factor;
    }
  }
}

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

bool is_true_norm(const Network& given, const norms::RealForm& form) {
  const Network& network = form.network;
  if (!network.output.empty() || form.is_fermionic || form.purpose != norms::Purpose::kValue)
    return false;
  const norms::Holders holders = norms::holders_of(network);
  std::vector<std::vector<bool>> sides;
  for (TensorId site = 0; site < form.recipes.size(); ++site) {
    std::optional<std::vector<bool>> own = sides_of_legs(given, form.images, form.recipes[site]);
    if (!own) return false;
    sides.push_back(std::move(*own));
    for (std::size_t axis = 0; axis < sides.back().size(); ++axis) {
      const std::vector<TensorId>& ends = holders[network.inputs[site][axis]];
      if (ends.size() != 2 || ends[0] == ends[1] ||
          form.recipes[site].legs[axis].second_end != (site == ends[1])) {
        return false;
      }
    }
  }

  // A site may call either of its layers the ket. One choice must suit all bonds.
  std::vector<std::optional<bool>> swapped(sides.size());
  for (TensorId start = 0; start < sides.size(); ++start) {
    if (swapped[start]) continue;
    swapped[start] = false;
    for (std::vector<TensorId> waiting{start}; !waiting.empty();) {
      const TensorId site = waiting.back();
      waiting.pop_back();
      for (std::size_t axis = 0; axis < sides[site].size(); ++axis) {
        const IndexId leg = network.inputs[site][axis];
        const TensorId other = holders[leg][0] + holders[leg][1] - site;
        const Indices& theirs = network.inputs[other];
        const bool differs =
            sides[site][axis] != sides[other][std::ranges::find(theirs, leg) - theirs.begin()];
        const bool needed = (swapped[site] == true) != differs;
        if (!swapped[other]) waiting.push_back(other);
        if (swapped[other].value_or(needed) != needed) return false;
        swapped[other] = needed;
      }
    }
  }
  return true;
}

PositiveSites::PositiveSites(const Network& network, ReadLeaf read_leaf)
    : network_(network), read_leaf_(std::move(read_leaf)), holders_(norms::holders_of(network)) {
  for (IndexId leg = 0; leg < network.sizes.size(); ++leg) {
    const std::size_t size = std::lround(std::sqrt(network.sizes[leg]));
    HARROW_CHECK(size * size == network.sizes[leg] && size <= kMostKetSize);
    HARROW_CHECK(holders_[leg].size() == 2);
    gauges_.emplace_back(size, 1.0);
  }
  choose_gauges();
}

TensorId PositiveSites::beyond(TensorId site, IndexId leg) const {
  return holders_[leg][is_first_end(site, leg) ? 1 : 0];
}

std::pair<std::vector<double>, int> PositiveSites::scaled_leaf(TensorId site) const {
  std::vector<double> entries = read_leaf_(site);
  double largest = 0;
  for (const double entry : entries) largest = std::max(largest, std::abs(entry));
  const int exp2 = largest == 0 ? 0 : scale_down(entries, largest);
  return {std::move(entries), exp2};
}

std::vector<double> PositiveSites::diagonal_of(TensorId site) const {
  std::vector<std::size_t> places{0};
  for (const IndexId leg : network_.inputs[site]) {
    std::vector<std::size_t> longer;
    for (const std::size_t place : places) {
      for (std::size_t x = 0; x < ket_size(leg); ++x)
        longer.push_back(place * network_.sizes[leg] + diagonal_place(x, ket_size(leg)));
    }
    places = std::move(longer);
  }
  const std::vector<double> entries = scaled_leaf(site).first;
  std::vector<double> diagonal(places.size());
  std::ranges::transform(places, diagonal.begin(), [&](std::size_t at) { return entries[at]; });
  return diagonal;
}

// Belief propagation on the diagonal entries, which are not negative. The gauge makes the two
// messages of each bond equal.
void PositiveSites::choose_gauges() {
  std::vector<std::vector<double>> diagonals;
  for (TensorId site = 0; site < network_.inputs.size(); ++site)
    diagonals.push_back(diagonal_of(site));
  std::array messages{gauges_, gauges_};  // From the second end, and from the first.
  for (int sweep = 0; sweep < kSweepsOfMessages; ++sweep) {
    for (std::size_t turn = 0; turn < diagonals.size(); ++turn) {
      hang_detection::tick();
      const TensorId site = sweep % 2 == 0 ? turn : diagonals.size() - 1 - turn;
      const Indices& legs = network_.inputs[site];
      std::vector<double> belief = diagonals[site];
      std::size_t stride = belief.size();
      for (const IndexId leg : legs)
        scale_axis(belief, stride /= ket_size(leg), messages[is_first_end(site, leg) ? 0 : 1][leg]);
      stride = belief.size();
      for (const IndexId leg : legs) {
        const std::size_t arriving = is_first_end(site, leg) ? 0 : 1;
        std::vector<double> sent(ket_size(leg), kFloor);
        stride /= sent.size();
        for (std::size_t i = 0; i < belief.size(); i += stride) {
          const std::size_t x = i / stride % sent.size();
          sent[x] += std::reduce(&belief[i], &belief[i] + stride) / messages[arriving][leg][x];
        }
        const double largest = std::ranges::max(sent);
        for (double& one : sent) one = std::max(one / largest, kLeastMessage);
        messages[1 - arriving][leg] = std::move(sent);
      }
    }
  }
  for (IndexId leg = 0; leg < gauges_.size(); ++leg) {
    for (std::size_t x = 0; x < ket_size(leg); ++x) {
      const double gauge = std::sqrt(messages[0][leg][x] / messages[1][leg][x]);
      if (gauge > 0) gauges_[leg][x] = std::clamp(gauge, 1 / kMostGauge, kMostGauge);
    }
  }
}

// Off the diagonal, a first end holds twice the real or imaginary part, and a second end holds it
// once (norms/site_entries.h). An orthonormal basis has the root of 2 at both.
std::vector<double> PositiveSites::factors_of(TensorId site, IndexId leg) const {
  std::vector<double> factors(network_.sizes[leg]);
  for (std::size_t value = 0; value < factors.size(); ++value) {
    const auto [x, y] = norms::ends_of_bond(value, ket_size(leg));
    const double factor = std::sqrt(gauges_[leg][x] * gauges_[leg][y] / (x == y ? 1 : 2));
    factors[value] = is_first_end(site, leg) ? factor : 1 / factor;
  }
  return factors;
}

SiteMap PositiveSites::map(TensorId site, const Indices& from, const Indices& to) const {
  const Indices& axes = network_.inputs[site];
  Indices legs = from;
  legs.insert(legs.end(), to.begin(), to.end());
  HARROW_CHECK(std::ranges::is_permutation(legs, axes));
  std::vector<std::size_t> shape, order;
  for (std::size_t axis = 0; axis < axes.size(); ++axis) {
    shape.push_back(network_.sizes[axes[axis]]);
    order.push_back(std::ranges::find(axes, legs[axis]) - axes.begin());
  }
  const auto [leaf, exp2] = scaled_leaf(site);
  SiteMap map{.exp2 = exp2};
  std::vector<double>& entries = map.matrix.entries = permuted(leaf, shape, order);
  map.matrix.with_rows(static_cast<std::size_t>(count_elements(network_, from)));

  std::size_t stride = entries.size();
  for (const IndexId leg : legs)
    scale_axis(entries, stride /= network_.sizes[leg], factors_of(site, leg));
  map.exp2 += scale_down(entries, norm_above(entries));
  map.stretch = operator_norm_of_sizes(map.matrix);
  stride = entries.size();
  for (const IndexId leg : legs)
    put_identity_first(entries, stride /= network_.sizes[leg], ket_size(leg));
  return map;
}

}  // namespace harrow::proof
