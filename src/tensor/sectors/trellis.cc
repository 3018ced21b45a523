#include "tensor/sectors/trellis.h"

#include <ranges>

#include "base/error.h"
#include "base/hang_detection/tick.h"

namespace harrow {

Trellis::Trellis(const ChargeGroup& group, std::span<const Level> levels,
                 std::span<const Charge> totals, Edges kind, std::size_t depth) {
  std::vector<Sectors> from(levels.size() + 1, Sectors(1));  // By level: those of it and all later.
  for (std::size_t level = levels.size(); level-- > 0;) {
    if (levels[level].parts > 1) depth = std::max(depth, level + 1);
    from[level] = combined(group, levels[level].values, from[level + 1]);
  }
  std::vector<Charge> owed;  // By node.
  const auto add_node = [&](Charge charge, std::uint64_t states) {
    owed.push_back(charge);
    nodes.push_back({.states = static_cast<std::uint32_t>(states)});
    return static_cast<std::uint32_t>(nodes.size() - 1);
  };
  for (const Charge total : totals) add_node(total, count_states(from[0], total));

  for (std::size_t level = 0, node = 0; level < std::min(depth, levels.size()); ++level) {
    if (levels[level].parts > 1) {
      cut_ = levels[level];
      first_cut_node_ = node;
      end_cut_node_ = nodes.size();
    }
    hang_detection::tick();
    const Sectors& later = from[level + 1];
    std::vector<std::uint32_t> numbers(later.size());  // Of their nodes. Zero is a root's.
    for (const std::size_t end = nodes.size(); node < end; ++node) {
      nodes[node].first_edge = edges.size();
      std::uint32_t offset = 0;
      for (std::uint32_t value = 0; value < levels[level].values.size(); ++value) {
        const Sector& own = levels[level].values[value];
        if (const Sector* rest = find_sector(later, group.subtract(owed[node], own.charge))) {
          std::uint32_t& next = numbers[rest - later.data()];
          if (next == 0) next = add_node(rest->charge, rest->states);
          edges.push_back({offset, next, value});
          offset += own.states * rest->states;
        } else if (kind == Edges::kByValue) {
          edges.emplace_back();
        }
      }
      nodes[node].end_edge = edges.size();
    }
  }
  nodes.shrink_to_fit();
  edges.shrink_to_fit();
}

Trellis Trellis::of_part(std::uint64_t part) const {
  Trellis own = *this;
  const Hand hand = hand_of(cut_.values, part, cut_.parts);
  for (std::uint32_t number = end_cut_node_; number-- > 0;) {
    Node& node = own.nodes[number];
    std::uint64_t states = 0;
    for (Edge& edge :
         std::span(own.edges).subspan(node.first_edge, node.end_edge - node.first_edge)) {
      edge.offset = states;
      const std::uint64_t copies = number >= first_cut_node_ ? hand[edge.value] : 1;
      if (edge.next > 0) states += copies * own.nodes[edge.next].states;
    }
    HARROW_CHECK(states <= UINT32_MAX);
    node.states = states;
  }
  return own;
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
