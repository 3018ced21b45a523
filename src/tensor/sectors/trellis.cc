#include "tensor/sectors/trellis.h"

#include <ranges>
#include <utility>

#include "base/error.h"
#include "base/hang_detection/tick.h"

namespace harrow {

Trellis::Trellis(const ChargeGroup& group, std::span<const Basis> levels,
                 std::span<const Charge> totals, std::size_t depth) {
  std::vector<Sectors> own(levels.size());
  std::vector<Sectors> from(levels.size() + 1, Sectors(1));  // By level: those of it and all later.
  for (std::size_t level = levels.size(); level-- > 0;) {
    own[level] = combined(group, values_of(levels[level]), from.back());
    if (level > 0) from[level] = combined(group, own[level], from[level + 1]);
  }
  std::vector<Charge> owed;  // By node.
  const auto add_node = [&](Charge charge, std::uint64_t states) {
    owed.push_back(charge);
    nodes.push_back({.states = states});
    return static_cast<std::uint32_t>(nodes.size() - 1);
  };
  for (const Charge total : totals)
    add_node(total, levels.empty() ? total == 0 : count_pairs(group, own[0], from[1], total));

  for (std::size_t level = 0, node = 0; level < std::min(depth, levels.size()); ++level) {
    hang_detection::tick();
    const Sectors &sectors = own[level], &later = from[level + 1];
    std::vector<std::uint32_t> sector_of;  // By value.
    for (const Charge charge : levels[level])
      sector_of.push_back(find_sector(sectors, charge) - sectors.data());
    // The next level's nodes, by its sectors and by this level's. Zero is a root, and so none.
    std::vector<std::uint32_t> numbers(later.size()), next(sectors.size());
    for (const std::size_t end = nodes.size(); node < end; ++node) {
      std::ranges::transform(sectors, next.begin(), [&](const Sector& one) -> std::uint32_t {
        const Sector* rest = find_sector(later, group.subtract(owed[node], one.charge));
        if (!rest) return 0;
        std::uint32_t& number = numbers[rest - later.data()];
        if (number == 0) number = add_node(rest->charge, rest->states);
        return number;
      });
      nodes[node].first_edge = edges.size();
      for (std::uint32_t value = 0; value < sector_of.size(); ++value) {
        if (next[sector_of[value]] > 0) edges.push_back({next[sector_of[value]], value});
      }
      nodes[node].end_edge = edges.size();
    }
  }
  nodes.shrink_to_fit();
  edges.shrink_to_fit();
}

Lookup::Lookup(const ChargeGroup& group, std::span<const Basis> levels,
               std::span<const Charge> totals, std::size_t depth)
    : root_values(levels.empty() ? 0 : levels[0].size()) {
  const Trellis trellis(group, levels, totals, depth);
  depth = std::min(depth, levels.size());
  for (std::size_t level = 0, node = 0, end = totals.size(); level < depth; ++level) {
    const std::size_t values = levels[level].size(), next_level = end;
    const std::size_t next_values = level + 1 < depth ? levels[level + 1].size() : 0;
    std::size_t first = edges.size();
    edges.resize(first + (end - node) * values);
    for (; node < next_level; ++node, first += values) {
      for (std::uint32_t offset = 0; const auto [next, value] : trellis.edges_of(node)) {
        edges[first + value] = {
            offset, static_cast<std::uint32_t>(edges.size() + (next - next_level) * next_values)};
        offset += trellis.nodes[next].states;
        end = std::max<std::size_t>(end, next + 1);
      }
    }
  }
  edges.shrink_to_fit();
}

std::vector<std::span<const SectorLeg>> fused_levels(const ChargeTable& charges,
                                                     std::span<const SectorLeg> legs,
                                                     std::uint64_t most_values) {
  std::vector<std::span<const SectorLeg>> levels;
  while (!legs.empty()) {
    std::size_t count = 1;
    while (count < legs.size() && dense_volume(charges, legs.last(count + 1)) <= most_values)
      ++count;
    levels.insert(levels.begin(), legs.last(count));
    legs = legs.first(legs.size() - count);
  }
  return levels;
}

Basis fused_basis(const ChargeTable& charges, std::span<const SectorLeg> legs) {
  Basis basis(1);
  for (const SectorLeg leg : legs) {
    for (const Charge outer : std::exchange(basis, {})) {
      for (const Charge inner : charges.bases[leg.basis])
        basis.push_back(charges.group.add(outer, inner));
    }
  }
  return basis;
}

std::vector<std::uint64_t> fused_sums(const ChargeTable& charges, std::span<const SectorLeg> legs,
                                      const std::map<std::uint32_t, std::uint64_t>& stride_of) {
  std::vector<std::uint64_t> sums(dense_volume(charges, legs));
  for (std::size_t inner = 1; const SectorLeg leg : legs | std::views::reverse) {
    const std::size_t end = inner * charges.bases[leg.basis].size();
    const std::uint64_t stride = stride_of.at(leg.index);
    for (std::size_t i = inner; i < end; ++i) sums[i] = sums[i - inner] + stride;
    inner = end;
  }
  return sums;
}

StatesByCharge::StatesByCharge(const ChargeGroup& group, std::span<const Axis> axes) {
  for (const Axis& axis : axes | std::views::reverse) {
    hang_detection::tick();
    Sectors sectors = combined(group, values_of(*axis.basis), sectors_);
    std::vector<std::uint32_t> starts(sectors.size()),
        offsets(offsets_.size() * axis.basis->size());
    for (std::size_t i = 1; i < starts.size(); ++i)
      starts[i] = starts[i - 1] + sectors[i - 1].states;
    std::vector<std::uint32_t> ends = starts;
    for (std::uint32_t shift = 0; const Charge charge : *axis.basis) {
      for (const std::uint32_t* from = offsets_.data(); const Sector old : sectors_) {
        std::uint32_t& end =
            ends[find_sector(sectors, group.add(charge, old.charge)) - sectors.data()];
        std::uint32_t* const to = offsets.data() + end;
        for (std::size_t i = 0; i < old.states; ++i) to[i] = from[i] + shift;
        from += old.states;
        end += old.states;
      }
      shift += axis.stride;
    }
    sectors_ = std::move(sectors);
    starts_ = std::move(starts);
    offsets_ = std::move(offsets);
  }
}

std::span<const std::uint32_t> StatesByCharge::with_charge(Charge charge) const {
  const Sector* sector = find_sector(sectors_, charge);
  if (!sector) return {};
  return std::span(offsets_).subspan(starts_[sector - sectors_.data()], sector->states);
}

std::vector<StatesByCharge::Axis> dense_axes(const ChargeTable& charges,
                                             std::span<const SectorLeg> legs) {
  std::vector<StatesByCharge::Axis> axes(legs.size());
  std::uint64_t stride = 1;
  for (std::size_t i = legs.size(); i-- > 0;) {
    axes[i] = {&charges.bases[legs[i].basis], static_cast<std::uint32_t>(stride)};
    stride *= axes[i].basis->size();
    HARROW_CHECK(stride <= UINT32_MAX);
  }
  return axes;
}

std::uint64_t dense_volume(const ChargeTable& charges, std::span<const SectorLeg> legs) {
  std::uint64_t states = 1;
  for (const SectorLeg leg : legs) states *= charges.bases[leg.basis].size();
  return states;
}

}  // namespace harrow
