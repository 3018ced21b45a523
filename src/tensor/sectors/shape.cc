#include "tensor/sectors/shape.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "base/error.h"

namespace harrow {
namespace {

// A hand differs from the one before only where a sector begins.
std::vector<Hand> distinct_hands(const Level& level) {
  std::set<std::uint64_t> parts;
  std::vector<Hand> hands;
  for (std::uint64_t dealt = 0; const Sector& sector : level.values) {
    if (parts.insert(dealt % level.parts).second)
      hands.push_back(hand_of(level.values, dealt % level.parts, level.parts));
    dealt += sector.states;
  }
  return hands;
}

}  // namespace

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

Sectors sectors_of(const ChargeGroup& group, std::span<const Level> levels) {
  Sectors sectors(1);
  for (const Level& level : levels) sectors = combined(group, level.values, sectors);
  return sectors;
}

Hand hand_of(const Sectors& sectors, std::uint64_t part, std::uint64_t parts) {
  Hand hand;
  hand.reserve(sectors.size());
  for (std::uint64_t dealt = parts - 1 - part; const Sector& sector : sectors) {
    hand.push_back((dealt + sector.states) / parts - dealt / parts);
    dealt += sector.states;
  }
  return hand;
}

Levels levels_of(const ChargeTable& charges, const SectorLegs& legs,
                 std::initializer_list<Cut> cuts) {
  Levels levels;
  for (std::span rest(legs); !rest.empty();) {
    const SectorLeg leg = rest.front();
    const Cut* cut = std::ranges::find_if(
        cuts, [&](const Cut& one) { return one.legs > 0 && one.first_index == leg.index; });
    const std::size_t count = cut == cuts.end() ? 1 : cut->legs;
    HARROW_CHECK(count <= rest.size());
    levels.push_back(cut == cuts.end()
                         ? Level{leg.index, values_of(charges.bases[leg.basis])}
                         : Level{leg.index, sectors_of(charges, rest.first(count)), cut->parts});
    rest = rest.subspan(count);
  }
  return levels;
}

std::uint64_t count_stored(const ChargeTable& charges, const SectorTensor& tensor,
                           std::initializer_list<Cut> cuts) {
  const ChargeGroup& group = charges.group;
  Levels levels = levels_of(charges, tensor.legs, cuts);
  levels.insert(levels.end(), 2, {.values = Sectors(1)});
  std::ranges::sort(levels, {}, &Level::parts);
  const Level &first = levels.end()[-2], &second = levels.back();
  const Sectors rest = sectors_of(group, std::span(levels).first(levels.size() - 2));
  std::vector<std::uint64_t> entries;  // For each pair of their states.
  for (const Sector& one : first.values) {
    const Charge left = group.subtract(tensor.total, one.charge);
    for (const Sector& other : second.values)
      entries.push_back(count_states(rest, group.subtract(left, other.charge)));
  }
  const std::vector<Hand> second_hands = distinct_hands(second);
  std::uint64_t most = 0;
  for (const Hand& hand : distinct_hands(first)) {
    std::vector<std::uint64_t> sums(second.values.size());
    for (std::size_t i = 0; i < hand.size(); ++i) {
      for (std::size_t j = 0; hand[i] > 0 && j < sums.size(); ++j)
        sums[j] += hand[i] * entries[i * sums.size() + j];
    }
    for (const Hand& other : second_hands) {
      most = std::max(
          most, std::inner_product(sums.begin(), sums.end(), other.begin(), std::uint64_t{0}));
    }
  }
  return most;
}

}  // namespace harrow
