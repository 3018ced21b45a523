#include "plan/multiply_geometry.h"

#include <algorithm>
#include <map>
#include <set>

#include "plan/liveness.h"

namespace harrow {

MultiplyGeometry::MultiplyGeometry(const Program& program, const Multiply& multiply)
    : blocks_per_group_(multiply.blocks_per_group) {
  const Value& left = program.values[multiply.left];
  const Value& right = program.values[multiply.right];
  const Value& result = program.values[multiply.result];

  product_ = {.batch = volume(shared_with(shared_with(left.modes, right.modes), result.modes)),
              .rows = volume(without(left.modes, right.modes)),
              .inner = volume(without(left.modes, result.modes)),
              .columns = volume(without(right.modes, left.modes))};

  const Modes summed = without(left.block_modes, result.block_modes);
  terms_ = volume(summed);
  scattered_ = Projection(Modes(summed.rbegin(), summed.rend()), summed);
  result_blocks_ = volume(result.block_modes);
  const auto operand = [&](ValueId id) {
    const Modes& block_modes = program.values[id].block_modes;
    return Operand{.value = id,
                   .from_result = {result.block_modes, block_modes},
                   .from_term = {summed, block_modes},
                   .to_term = {block_modes, summed},
                   .blocks = volume(block_modes),
                   .block_elements = stored_elements(program.values[id])};
  };
  left_ = operand(multiply.left);
  right_ = operand(multiply.right);
}

std::uint64_t MultiplyGeometry::term(Rank rank, const Deal& deal, std::uint64_t turn) const {
  const auto own_term = [&](const Operand& operand) {
    return operand.to_term(deal.nearest_block(rank, operand.blocks));
  };
  return (own_term(left_) + own_term(right_) + scattered_(turn)) % terms_;
}

std::vector<BlockRange> MultiplyGeometry::groups(Rank rank, const Deal& deal) const {
  const BlockRange owned = deal.owned(rank, result_blocks_);
  std::vector<BlockRange> groups;
  for (std::uint64_t begin = owned.begin; begin < owned.end; begin += blocks_per_group_) {
    groups.push_back({begin, std::min(owned.end, begin + blocks_per_group_)});
  }
  return groups;
}

Round MultiplyGeometry::round(BlockRange group) const {
  Round round;
  for (std::uint64_t block = group.begin; block < group.end; ++block) {
    round.products.push_back({block});
  }
  const Projection& streamed = operand(side_to_stream(group)).from_result;
  std::ranges::stable_sort(round.products, {}, [&](const Round::Product& product) {
    return streamed(product.result_block);
  });

  std::map<std::pair<Side, std::uint64_t>, std::size_t> places;
  const auto need = [&](Side side, std::size_t product) {
    const std::uint64_t block = operand(side).from_result(round.products[product].result_block);
    const auto [entry, is_new] = places.try_emplace({side, block}, round.needs.size());
    if (is_new) round.needs.push_back({side, block});
    round.needs[entry->second].last_product = product;
    return entry->second;
  };
  for (std::size_t i = 0; i < round.products.size(); ++i) {
    round.products[i].left = need(Side::kLeft, i);
    round.products[i].right = need(Side::kRight, i);
  }
  return round;
}

Side MultiplyGeometry::side_to_stream(BlockRange group) const {
  const auto panel = [&](const Operand& operand) {
    std::set<std::uint64_t> blocks;
    for (std::uint64_t block = group.begin; block < group.end; ++block) {
      blocks.insert(operand.from_result(block));
    }
    return Panel{blocks.size(), operand.block_elements};
  };
  const Panel left = panel(left_), right = panel(right_);
  return right.elements() + left.block_elements == least_window(left, right) ? Side::kLeft
                                                                             : Side::kRight;
}

std::uint64_t least_window(Panel first, Panel second) {
  return std::min(first.elements() + second.block_elements,
                  second.elements() + first.block_elements);
}

// Cut the result's block modes anywhere. The group meets few choices of the leading ones, and for
// each it needs at most every choice of the operand's modes among the trailing ones.
std::uint64_t most_operand_blocks(const Modes& result_block_modes, const Modes& operand,
                                  std::uint64_t group) {
  std::uint64_t most = group, trailing = 1, choices = 1;
  for (auto mode = result_block_modes.rbegin(); mode != result_block_modes.rend(); ++mode) {
    trailing *= mode->size;
    if (contains(operand, *mode)) choices *= mode->size;
    most = std::min(most, (divide_up(group - 1, trailing) + 1) * choices);
  }
  return std::min(most, choices);
}

}  // namespace harrow
