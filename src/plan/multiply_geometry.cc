#include "plan/multiply_geometry.h"

#include <algorithm>

#include "base/hang_detection/tick.h"
#include "plan/liveness.h"

namespace harrow {
namespace {

// The blocks of one operand that a group uses for term 0.
struct Uses {
  Uses(const Projection& from_result, BlockRange group) : places(group.size()) {
    for (std::uint64_t i = 0; i < group.size(); ++i) places[i] = from_result(group.begin + i);
    blocks = places;
    std::ranges::sort(blocks);
    blocks.erase(std::unique(blocks.begin(), blocks.end()), blocks.end());
    for (std::uint64_t& place : places) {
      place = std::ranges::lower_bound(blocks, place) - blocks.begin();
    }
  }

  std::vector<std::uint64_t> blocks;  // Ascending.
  std::vector<std::uint64_t> places;  // In `blocks`, for each result block.
};

}  // namespace

MultiplyGeometry::MultiplyGeometry(const Program& program, const Multiply& multiply)
    : blocks_per_group_(multiply.blocks_per_group) {
  const Value& left = program.values[multiply.left];
  const Value& right = program.values[multiply.right];
  const Value& result = program.values[multiply.result];

  product_ = {.batch = volume(shared_with(shared_with(left.modes, right.modes), result.modes)),
              .rows = volume(without(left.modes, right.modes)),
              .inner = volume(without(left.modes, result.modes)),
              .columns = volume(without(right.modes, left.modes)),
              .element = program.element};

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

std::uint64_t MultiplyGeometry::term(Rank rank, const BlockMap& block_map,
                                     std::uint64_t turn) const {
  const auto own_term = [&](const Operand& operand) {
    return operand.to_term(block_map.nearest_block(rank, operand.blocks));
  };
  return (own_term(left_) + own_term(right_) + scattered_(turn)) % terms_;
}

Stage MultiplyGeometry::next_stage(std::uint64_t done, double share,
                                   const BlockMap& block_map) const {
  const std::uint64_t turn = result_blocks_, all = block_products();
  const std::uint64_t wanted = share < 1 ? static_cast<std::uint64_t>(share * all) : all;
  if (done % turn == 0 && wanted >= turn) return {done, std::min(done + wanted / turn * turn, all)};
  const std::uint64_t one_each = divide_up(turn, block_map.most_blocks(turn));
  const std::uint64_t length = std::max(wanted / one_each, std::uint64_t{1}) * one_each;
  return {done, std::min(done + length, round_up(done + 1, turn))};
}

BlockRange MultiplyGeometry::turns(Stage stage) const {
  return {stage.begin / result_blocks_, divide_up(stage.end, result_blocks_)};
}

std::vector<Group> MultiplyGeometry::groups(Rank rank, const BlockMap& block_map,
                                            const BlockMap& first_owners, Stage stage) const {
  const std::uint64_t from = stage.begin % result_blocks_,
                      to = (stage.end - 1) % result_blocks_ + 1;
  std::vector<Group> groups;
  for (BlockRange rest = block_map.owned(rank, result_blocks_); rest.begin < rest.end;) {
    const Rank owner = first_owners.owner(rest.begin, result_blocks_);
    const BlockRange its = first_owners.owned(owner, result_blocks_);
    const auto block_at = [&](std::uint64_t part) {
      return std::clamp(its.begin + its.size() * part / result_blocks_, rest.begin, rest.end);
    };
    const std::uint64_t end = block_at(to);
    for (std::uint64_t begin = block_at(from); begin < end; begin += blocks_per_group_) {
      groups.push_back({{begin, std::min(end, begin + blocks_per_group_)}, owner});
    }
    rest.begin = its.end;
  }
  return groups;
}

BlockRange MultiplyGeometry::first_group(Rank rank, const BlockMap& block_map) const {
  const BlockRange owned = block_map.owned(rank, result_blocks_);
  return {owned.begin, std::min(owned.end, owned.begin + blocks_per_group_)};
}

Round MultiplyGeometry::round(BlockRange group) const {
  hang_detection::tick();
  const Uses left(left_.from_result, group), right(right_.from_result, group);
  const Panel left_panel{left.blocks.size(), left_.block_elements};
  const Panel right_panel{right.blocks.size(), right_.block_elements};
  const bool streams_left =
      right_panel.elements() + left_.block_elements == least_window(left_panel, right_panel);

  Round round;
  round.products.reserve(group.size());
  for (std::uint64_t i = 0; i < group.size(); ++i) {
    round.products.push_back({group.begin + i, left.places[i], right.places[i]});
  }
  std::ranges::sort(round.products, {}, [&](const Round::Product& product) {
    return std::pair(streams_left ? product.left : product.right, product.result_block);
  });

  // From places among an operand's blocks to places among the needs.
  constexpr std::size_t kUnseen = SIZE_MAX;
  std::vector<std::size_t> left_needs(left.blocks.size(), kUnseen);
  std::vector<std::size_t> right_needs(right.blocks.size(), kUnseen);
  for (std::size_t i = 0; i < round.products.size(); ++i) {
    const auto use = [&](Side side, std::uint64_t block, std::size_t& need) {
      if (need == kUnseen) {
        need = round.needs.size();
        round.needs.push_back({side, block});
      }
      round.needs[need].last_product = i;
      return need;
    };
    Round::Product& product = round.products[i];
    product.left = use(Side::kLeft, left.blocks[product.left], left_needs[product.left]);
    product.right = use(Side::kRight, right.blocks[product.right], right_needs[product.right]);
  }
  return round;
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
