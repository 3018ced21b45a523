#include "network/norms/mixing.h"

#include <algorithm>
#include <map>
#include <random>

#include "network/norms/small_tensor.h"
#include "network/tunables.h"

namespace harrow::norms {
namespace {

// A ket as a matrix. Its columns are the states of the indices that it sums with its bra alone.
class KetRows {
 public:
  KetRows(const Network& given, LeafReader& leaves, const Site& site, std::span<const Leg> legs) {
    const Indices& axes = given.inputs[site.ket.core];
    Indices indices = distinct(axes);
    const auto summed = std::ranges::partition(indices, [&](IndexId index) {
      return std::ranges::count(given.inputs[site.bra->core], index) == 0 ||
             std::ranges::any_of(
                 legs, [&](const Leg& leg) { return leg.index == index || leg.image == index; });
    });
    for (const IndexId index : summed) columns_ *= given.sizes[index];
    for (std::size_t stride = 1, axis = indices.size() - summed.size(); axis-- > 0;) {
      bonds_.push_back({stride, given.sizes[indices[axis]]});
      stride *= bonds_.back().size;
    }
    const std::vector<Complex> values = read_leaf(leaves, site.ket.core);
    const auto strides = strides_of(given, axes, indices);
    Odometer place(given, indices);
    do {
      const Complex value = values[place.offset(strides)];
      const std::size_t row = sizes_.size() / columns_;
      if (value != 0.0 && (filled_.empty() || filled_.back() != row)) filled_.push_back(row);
      sizes_.push_back(std::max(std::abs(value.real()), std::abs(value.imag())));
    } while (place.advance());
  }

  bool is_uneven(std::minstd_rand& random) const {
    if (filled_.empty() || bonds_.empty()) return false;
    std::size_t unlike = 0;
    for (std::size_t draw = 0; draw < kMixedPairsOfSite; ++draw) {
      const std::size_t ket = filled_[random() % filled_.size()];
      const std::size_t bra = filled_[random() % filled_.size()];
      const long double own = size_of_terms(ket, bra);
      unlike += std::ranges::any_of(bonds_, [&](Bond bond) {
        const std::size_t shift = bond.part_of(bra) - bond.part_of(ket);
        const long double other = size_of_terms(ket + shift, bra - shift);
        return std::max(own, other) > kMostMixedRatio * std::min(own, other);
      });
    }
    return unlike >= kUnlikePairsOfUnevenSite;
  }

 private:
  struct Bond {
    std::size_t part_of(std::size_t row) const { return row / stride % size * stride; }

    std::size_t stride = 1, size = 1;
  };

  // Of the site's entry for these two rows. The plain contraction's rounding is in proportion.
  long double size_of_terms(std::size_t ket, std::size_t bra) const {
    long double sum = 0;
    for (std::size_t column = 0; column < columns_; ++column)
      sum += 1.0L * sizes_[ket * columns_ + column] * sizes_[bra * columns_ + column];
    return sum;
  }

  std::size_t columns_ = 1;
  std::vector<Bond> bonds_;
  std::vector<double> sizes_;        // By row and column.
  std::vector<std::size_t> filled_;  // The rows that are not all zeros.
};

// By index of the layer, and by its value: the size of the largest entry that has it.
using Profiles = std::map<IndexId, std::vector<long double>>;

std::optional<Profiles> profiles_of(const Network& given, LeafReader& leaves, const Layer& layer,
                                    Bytes memory) {
  const Indices indices = distinct(axes_of(given, layer));
  std::vector<Leg> legs;
  Profiles profiles;
  for (const IndexId index : indices) {
    legs.push_back({index, index});
    profiles[index].resize(given.sizes[index]);
  }
  Site alone;
  alone.ket = layer;
  alone.hermitian = false;
  SiteEntries entries(given, leaves, alone, legs, memory);
  Odometer place(given, indices);
  do {
    for (const Part part : {Part::kReal, Part::kImaginary}) {
      const std::optional<Ball> entry = entries.part(part, place.values());
      if (!entry) return std::nullopt;
      const long double size = std::abs(entry->rounded_at_random(0));
      for (std::size_t axis = 0; axis < indices.size(); ++axis) {
        long double& largest = profiles[indices[axis]][place[axis]];
        largest = std::max(largest, size);
      }
    }
  } while (place.advance());
  return profiles;
}

bool are_unbalanced(std::span<const long double> first, std::span<const long double> second) {
  long double largest = 0;
  for (std::size_t value = 0; value < first.size(); ++value)
    largest = std::max(largest, first[value] * second[value]);
  return std::ranges::max(first) * std::ranges::max(second) > kMostImbalance * largest;
}

}  // namespace

bool mixes_unlike_entries(const Network& given, LeafReader& leaves, const RealForm& merged) {
  std::minstd_rand random(merged.recipes.size());
  std::size_t uneven = 0;
  for (const Recipe& recipe : merged.recipes) {
    if (!recipe.site || !recipe.site->bra) continue;
    uneven += KetRows(given, leaves, *recipe.site, recipe.legs).is_uneven(random);
    if (uneven > kMostUnevenSites) return true;
  }
  return false;
}

bool has_unbalanced_bond(const Network& given, LeafReader& leaves, const RealForm& merged,
                         Bytes memory) {
  Profiles first_ends;
  for (const Recipe& recipe : merged.recipes) {
    if (!recipe.site) continue;
    std::optional<Profiles> own = profiles_of(given, leaves, recipe.site->ket, memory);
    if (!own) return true;
    for (const Leg& leg : recipe.legs) {
      const auto end = own->find(own->contains(leg.index) ? leg.index : leg.image);
      if (!leg.is_bond() || end == own->end()) continue;
      const auto first = first_ends.extract(leg.index);
      if (first && are_unbalanced(first.mapped(), end->second)) return true;
      if (!first) first_ends.emplace(leg.index, end->second);
    }
  }
  return false;
}

}  // namespace harrow::norms
