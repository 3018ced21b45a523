#include "network/symmetry/signed_mirror.h"

#include <algorithm>
#include <bit>
#include <boost/pending/disjoint_sets.hpp>
#include <numbers>

#include "network/norms/fingerprints.h"
#include "network/norms/small_tensor.h"
#include "network/symmetry/tunables.h"

namespace harrow::symmetry {
namespace {

using namespace norms;

bool has(const Indices& indices, IndexId index) {
  return std::ranges::count(indices, index) > 0;
}

bool changes_only_signs(std::span<const Complex> values, std::size_t stride, std::size_t size) {
  for (std::size_t i = 0; i < values.size(); ++i) {
    const Complex first = values[i - i / stride % size * stride];
    if (values[i] != first && values[i] != -first) return false;
  }
  return true;
}

Network without_guests(const Network& network, LeafReader& leaves) {
  Network bare{.inputs = network.inputs, .output = network.output, .sizes = network.sizes};
  const Holders holders = holders_of(network);
  for (TensorId tensor = 0; tensor < network.inputs.size(); ++tensor) {
    hang_detection::tick();
    const std::vector<Complex> values = read_leaf(leaves, tensor);
    std::erase_if(bare.inputs[tensor], [&](IndexId index) {
      return holders[index].size() + has(network.output, index) > 2 &&
             changes_only_signs(values, stride_of(network, network.inputs[tensor], index),
                                network.sizes[index]);
    });
  }
  return bare;
}

std::optional<Mirror> mirror_without_signs(const Network& network, LeafReader& leaves) {
  const Network bare = without_guests(network, leaves);
  const auto sizes_of_entries = [&](TensorId tensor) {
    const std::vector<Complex> values = read_leaf(leaves, tensor);
    const auto strides = strides_of(network, network.inputs[tensor], bare.inputs[tensor]);
    std::vector<Complex> sizes;
    Odometer place(bare, bare.inputs[tensor]);
    do {
      const Complex value = values[place.offset(strides)];
      sizes.emplace_back(std::abs(value.real()) + std::abs(value.imag()) / std::numbers::pi);
    } while (place.advance());
    return sizes;
  };
  return find_mirror(bare, holders_of(bare), Fingerprints(bare, sizes_of_entries));
}

// Parity is taken to be the sum of the charges in the chosen factors.
std::vector<std::uint64_t> odd_values(const Network& network, const Symmetry& found,
                                      Charge lowest_bits) {
  std::vector<std::uint64_t> odd(network.sizes.size());
  for (const TensorCharges& tensor : found.tensors) {
    for (const auto& [index, basis] : tensor.axes) {
      for (unsigned value = 0; const Charge charge : found.charges.bases[basis])
        odd[index] |= static_cast<std::uint64_t>(std::popcount(charge & lowest_bits) % 2)
                      << value++;
    }
  }
  return odd;
}

// What the mirror does to a tensor and its image. A *pattern* has a bit for each of their indices,
// which is the parity of its value.
class SiteSigns {
 public:
  using Pattern = std::uint32_t;

  // None unless the image is the conjugate, but for a sign that depends only on the pattern. A
  // tensor that is its own image has no partner to share a sign with, and must be Hermitian.
  static std::optional<SiteSigns> of(const Network& network, LeafReader& leaves,
                                     const SignedMirror& guess, TensorId tensor) {
    const Mirror& mirror = guess.mirror;
    const TensorId image = mirror.tensors[tensor];
    SiteSigns site;
    site.indices = network.inputs[tensor];
    std::ranges::copy(network.inputs[image], std::back_inserter(site.indices));
    site.indices = distinct(site.indices);
    if (site.indices.size() > kMostIndicesOfSignedSite) return std::nullopt;
    Indices compared, images;
    std::vector<unsigned> bits;
    for (unsigned bit = 0; bit < site.indices.size(); ++bit) {
      const IndexId index = site.indices[bit], other = mirror.indices[index];
      if (!has(site.indices, other)) return std::nullopt;
      site.image_bits_.push_back(std::ranges::find(site.indices, other) - site.indices.begin());
      site.bonds_ |= Pattern{index < other} << bit;
      if (!has(network.inputs[tensor], index) && !has(network.inputs[image], other)) continue;
      compared.push_back(index);
      images.push_back(other);
      bits.push_back(bit);
      site.compared_ |= 1u << bit;
    }

    const auto ours = read_leaf(leaves, tensor), theirs = read_leaf(leaves, image);
    const auto our_strides = strides_of(network, network.inputs[tensor], compared),
               their_strides = strides_of(network, network.inputs[image], images);
    if (count_elements(network, compared) > kMostEntriesOfTensor) return std::nullopt;
    site.signs_.resize(std::size_t{1} << site.indices.size());
    Odometer place(network, compared);
    do {
      const Complex own = ours[place.offset(our_strides)],
                    other = std::conj(theirs[place.offset(their_strides)]);
      if (own == 0.0 && other == 0.0) continue;
      Pattern pattern = 0;
      for (std::size_t i = 0; i < bits.size(); ++i)
        pattern |= (guess.signs.odd_values[compared[i]] >> place[i] & 1) << bits[i];
      std::int8_t& sign = site.signs_[pattern];
      if (sign == 0) sign = own == other || image == tensor ? 1 : -1;
      if (own != (sign > 0 ? other : -other)) return std::nullopt;
    } while (place.advance());
    return site;
  }

  // Visits the odd bonds of each pattern that has a term, and whether the mirror negates that term.
  void for_each_term(auto visit) const {
    for (Pattern pattern = 0; pattern < signs_.size(); ++pattern) {
      if (signs_[pattern & compared_] == 0) continue;
      Pattern image = 0;
      for (unsigned bit = 0; bit < image_bits_.size(); ++bit)
        image |= (pattern >> bit & 1) << image_bits_[bit];
      const int sign = signs_[pattern & compared_] * signs_[image & compared_];
      if (sign != 0) visit((pattern ^ image) & bonds_, sign < 0);
    }
  }

  Indices indices;

 private:
  std::vector<unsigned> image_bits_;
  Pattern bonds_ = 0;               // The lower index of each.
  Pattern compared_ = 0;            // The indices on which the following depends.
  std::vector<std::int8_t> signs_;  // By pattern. Zero if it has no entries.
};

// A site's term with two odd bonds says whether they have the same direction there.
class Directions {
 public:
  Directions(const Network& network, const Mirror& mirror)
      : sites_(network.sizes.size()), classes_(2 * network.sizes.size()) {
    for (TensorId tensor = 0; tensor < network.inputs.size(); ++tensor) {
      const TensorId site = std::min(tensor, mirror.tensors[tensor]);
      for (const IndexId index : network.inputs[tensor]) {
        if (std::ranges::count(sites_[index], site) == 0) sites_[index].push_back(site);
      }
    }
    for (const IndexId index : network.output) sites_[index].push_back(kOutside);
  }

  bool has_two_ends(IndexId bond) const { return sites_[bond].size() == 2; }

  void relate(TensorId site, IndexId first, IndexId second, bool same) {
    for (const bool leaves : {false, true})
      classes_.union_set(claim(first, site, leaves), claim(second, site, leaves == same));
  }

  TensorId origin(IndexId bond) {
    const std::size_t first = 2 * std::size_t{bond};
    return sites_[bond][classes_.find_set(first) < classes_.find_set(first + 1) ? 0 : 1];
  }

 private:
  static constexpr TensorId kOutside = UINT32_MAX;

  // The number of the claim that a bond leaves this site, or that it enters.
  std::size_t claim(IndexId bond, TensorId site, bool leaves) const {
    return 2 * std::size_t{bond} + ((sites_[bond][0] == site) != leaves);
  }

  std::vector<std::vector<TensorId>> sites_;     // By index.
  boost::disjoint_sets_with_storage<> classes_;  // Of claims that stand or fall together.
};

// Completes the guess. Returns whether it then holds for every term of every site.
bool direct_bonds(const Network& network, LeafReader& leaves, SignedMirror& guess) {
  using Pattern = SiteSigns::Pattern;
  const Mirror& mirror = guess.mirror;
  const auto for_each_term = [&](auto visit) {
    for (TensorId tensor = 0; tensor < network.inputs.size(); ++tensor) {
      if (tensor > mirror.tensors[tensor]) continue;
      const std::optional site = SiteSigns::of(network, leaves, guess, tensor);
      if (!site) return false;
      site->for_each_term(
          [&](Pattern odd, bool negated) { visit(tensor, site->indices, odd, negated); });
    }
    return true;
  };
  Directions directions(network, mirror);
  const auto relate = [&](TensorId site, const Indices& indices, Pattern odd, bool negated) {
    if (std::popcount(odd) == 2)
      directions.relate(site, indices[std::countr_zero(odd)], indices[std::bit_width(odd) - 1],
                        negated);
  };
  if (!for_each_term(relate)) return false;

  MirrorSigns& signs = guess.signs;
  signs.origins.assign(network.sizes.size(), 0);
  for (IndexId index = 0; index < network.sizes.size(); ++index) {
    const IndexId image = mirror.indices[index];
    if (image <= index) continue;
    if (!directions.has_two_ends(index) || signs.odd_values[index] != signs.odd_values[image])
      return false;
    signs.origins[index] = signs.origins[image] = directions.origin(index);
  }
  bool holds = true;
  const auto check = [&](TensorId site, const Indices& indices, Pattern odd, bool negated) {
    int turns = negated ? 2 : 0;
    for (; odd != 0; odd &= odd - 1)
      turns += signs.turn(indices[std::countr_zero(odd)], site, site);
    holds &= turns % 4 == 0;
  };
  return for_each_term(check) && holds;
}

}  // namespace

// A tensor gives no charge to an index that it lacks.
bool negates_charges(const Mirror& mirror, const Symmetry& found) {
  const ChargeTable& charges = found.charges;
  const auto cancel = [&](Charge one, Charge other) { return charges.group.add(one, other) == 0; };
  for (TensorId tensor = 0; tensor < found.tensors.size(); ++tensor) {
    const TensorCharges &own = found.tensors[tensor],
                        &image = found.tensors[mirror.tensors[tensor]];
    if (!cancel(own.total, image.total)) return false;
    for (const auto& [index, id] : own.axes) {
      const Basis &basis = charges.bases[id], none(basis.size());
      const auto other =
          std::ranges::find(image.axes, mirror.indices[index], &std::pair<IndexId, BasisId>::first);
      if (!std::ranges::equal(
              basis, other == image.axes.end() ? none : charges.bases[other->second], cancel))
        return false;
    }
  }
  return true;
}

std::optional<SignedMirror> find_signed_mirror(const Network& network, LeafReader& leaves,
                                               const Symmetry& found) {
  const auto repeats = [](const Indices& axes) { return distinct(axes).size() < axes.size(); };
  if (std::ranges::max(network.sizes) > 64 || std::ranges::any_of(network.inputs, repeats))
    return std::nullopt;
  std::optional<Mirror> mirror = mirror_without_signs(network, leaves);
  if (!mirror || !negates_charges(*mirror, found)) return std::nullopt;
  SignedMirror guess{std::move(*mirror)};
  Charge even_factors = 0;
  for (unsigned factor = 0; const std::uint32_t order : found.charges.group.orders)
    even_factors |= Charge{order % 2 == 0} << factor++ * ChargeGroup::kBits;
  for (Charge chosen = even_factors; chosen != 0; chosen = (chosen - 1) & even_factors) {
    guess.signs.odd_values = odd_values(network, found, chosen);
    if (direct_bonds(network, leaves, guess)) return guess;
  }
  return std::nullopt;
}

}  // namespace harrow::symmetry
