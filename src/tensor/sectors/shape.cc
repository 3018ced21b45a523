#include "tensor/sectors/shape.h"

#include <algorithm>

#include "base/error.h"
#include "base/units.h"

namespace harrow {

SectorTensor after_step(const ChargeGroup& group, SectorTensor tensor, const SectorStep& step) {
  for (const OperandLeg& leg : step.operand) {
    std::erase_if(tensor.legs, [&](SectorLeg own) { return own.index == leg.index; });
    if (leg.after != OperandLeg::kSummed) tensor.legs.push_back({leg.index, leg.after});
  }
  tensor.total = group.add(tensor.total, step.total);
  return tensor;
}

SectorTensor after_pass(const ChargeGroup& group, SectorTensor tensor, const SectorPassShape& pass) {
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
  for (const SectorPassShape& pass : shape.passes) tensor = after_pass(group, std::move(tensor), pass);
  return tensor;
}

Sectors sectors_of(const ChargeTable& charges, std::span<const SectorLeg> legs) {
  Sectors sectors(1);
  for (const SectorLeg leg : legs) {
    sectors = combined(charges.group, values_of(charges.bases[leg.basis]), sectors);
  }
  return sectors;
}

Sectors sectors_of(const ChargeGroup& group, std::span<const Level> levels) {
  Sectors sectors(1);
  for (const Level& level : levels) sectors = combined(group, level.values, sectors);
  return sectors;
}

Sectors share_of(Sectors sectors, std::uint64_t parts) {
  for (Sector& sector : sectors) sector.states = divide_up(sector.states, parts);
  return sectors;
}

Levels levels_of(const ChargeTable& charges, const SectorLegs& legs, std::initializer_list<Cut> cuts) {
  Levels levels;
  for (std::span rest(legs); !rest.empty();) {
    const SectorLeg leg = rest.front();
    const Cut* cut = std::ranges::find_if(
        cuts, [&](const Cut& one) { return one.legs > 0 && one.first_index == leg.index; });
    const std::size_t count = cut == cuts.end() ? 1 : cut->legs;
    HARROW_CHECK(count <= rest.size());
    levels.push_back({leg.index, cut == cuts.end()
                                     ? values_of(charges.bases[leg.basis])
                                     : share_of(sectors_of(charges, rest.first(count)), cut->parts)});
    rest = rest.subspan(count);
  }
  return levels;
}

std::uint64_t count_stored(const ChargeTable& charges, const SectorTensor& tensor, std::initializer_list<Cut> cuts) {
  return count_states(sectors_of(charges.group, levels_of(charges, tensor.legs, cuts)), tensor.total);
}

}  // namespace harrow
