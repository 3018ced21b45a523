#include "tensor/sectors/shape.h"

#include <algorithm>
#include <numeric>

#include "base/error.h"
#include "tensor/sectors/hands.h"

namespace harrow {

SectorTensor after_step(const ChargeGroup& group, SectorTensor tensor, const SectorStep& step) {
  for (const OperandLeg& leg : step.operand) {
    std::erase_if(tensor.legs, [&](SectorLeg own) { return own.index == leg.index; });
    if (leg.after != OperandLeg::kSummed) tensor.legs.push_back({leg.index, leg.after});
  }
  tensor.total = group.add(tensor.total, step.total);
  return tensor;
}

SectorTensor after_pass(const ChargeGroup& group, SectorTensor tensor,
                        const SectorPassShape& pass) {
  for (const SectorStep& step : pass.steps) tensor = after_step(group, std::move(tensor), step);
  HARROW_CHECK(pass.order.size() == tensor.legs.size());
  for (auto place = tensor.legs.begin(); const std::uint32_t index : pass.order) {
    const auto found = std::ranges::find(place, tensor.legs.end(), index, &SectorLeg::index);
    HARROW_CHECK(found != tensor.legs.end());
    std::iter_swap(place++, found);
  }
  return tensor;
}

SectorTensor output_of(const ChargeGroup& group, const SectorRunShape& shape) {
  SectorTensor tensor = shape.input;
  for (const SectorPassShape& pass : shape.passes)
    tensor = after_pass(group, std::move(tensor), pass);
  return tensor;
}

Sectors sectors_of(const ChargeTable& charges, std::span<const SectorLeg> legs) {
  Sectors sectors(1);
  for (const SectorLeg leg : legs) {
    sectors = combined(charges.group, values_of(charges.bases[leg.basis]), sectors);
  }
  return sectors;
}

bool has_index(std::span<const SectorLeg> legs, std::uint32_t index) {
  return std::ranges::find(legs, index, &SectorLeg::index) != legs.end();
}

SectorLegs without(SectorLegs legs, std::span<const SectorLeg> others) {
  std::erase_if(legs, [&](SectorLeg leg) { return has_index(others, leg.index); });
  return legs;
}

std::vector<std::uint32_t> indices_of(std::span<const SectorLeg> legs) {
  std::vector<std::uint32_t> indices(legs.size());
  std::ranges::transform(legs, indices.begin(), &SectorLeg::index);
  return indices;
}

bool is_own_image(const ChargeTable& charges, std::span<const SectorLeg> legs) {
  return charges.images.empty() || std::ranges::all_of(legs, [&](SectorLeg leg) {
           return has_index(legs, charges.images[leg.index]);
         });
}

// Each sector keeps half of its states, so that hands stay as even as they are without images.
Sectors dealt_sectors(const ChargeTable& charges, const Cut& cut) {
  Sectors sectors = sectors_of(charges, cut.legs);
  if (charges.images.empty()) return sectors;
  Sectors own_images(1);
  for (const SectorLeg leg : cut.legs) {
    const Basis& basis = charges.bases[leg.basis];
    const std::uint32_t image = charges.images[leg.index];
    if (image < leg.index) continue;
    own_images = combined(charges.group, own_images,
                          image == leg.index ? values_of(basis) : Sectors{{0, basis.size()}});
  }
  for (auto& [charge, states] : sectors) {
    const bool gets_odd_one = charge < charges.group.subtract(0, charge);
    states = (states + count_states(own_images, charge) + gets_odd_one) / 2;
  }
  std::erase_if(sectors, [](const Sector& one) { return one.states == 0; });
  return sectors;
}

bool adds_images(const ChargeTable& charges, const Cut& blocks, const std::optional<Cut>& pieces) {
  return !charges.images.empty() && pieces && !(blocks.legs.empty() && pieces->legs.empty());
}

std::uint64_t count_stored(const ChargeTable& charges, const SectorTensor& tensor,
                           const Cut& blocks, const std::optional<Cut>& pieces) {
  const ChargeGroup& group = charges.group;
  const Cut other_cut = pieces.value_or(Cut());
  const sectors::Hands own(charges, blocks), others(charges, other_cut);
  const Sectors &first = own.sectors(), &second = others.sectors();
  const Sectors rest =
      sectors_of(charges, without(without(tensor.legs, blocks.legs), other_cut.legs));
  const bool images = adds_images(charges, blocks, pieces);
  std::vector<std::uint64_t> entries;  // For each pair of their states.
  for (const Sector& one : first) {
    const Charge left = group.subtract(tensor.total, one.charge),
                 left_by_image = group.add(tensor.total, one.charge);
    for (const Sector& other : second) {
      entries.push_back(count_states(rest, group.subtract(left, other.charge)));
      if (images) entries.back() += count_states(rest, group.subtract(left_by_image, other.charge));
    }
  }
  const std::vector second_hands = others.distinct();
  std::uint64_t most = 0;
  for (const sectors::Hand& hand : own.distinct()) {
    std::vector<std::uint64_t> sums(second.size());
    for (std::size_t i = 0; i < hand.size(); ++i) {
      for (std::size_t j = 0; hand[i] > 0 && j < sums.size(); ++j)
        sums[j] += hand[i] * entries[i * sums.size() + j];
    }
    for (const sectors::Hand& other : second_hands) {
      most = std::max(
          most, std::inner_product(sums.begin(), sums.end(), other.begin(), std::uint64_t{0}));
    }
  }
  return most;
}

}  // namespace harrow
