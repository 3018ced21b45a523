#include "execute/stages.h"

#include <algorithm>

#include "plan/backward/remaking.h"
#include "plan/geometry.h"
#include "plan/multiply_geometry.h"

namespace harrow {

Value held_output(const Program& program, const Phase& phase) {
  const ExchangeShape shape = exchange_shape(program, phase);
  return {.block_modes = phase.block_modes,
          .modes = followed_by(shape.cutting, shape.piece),
          .piece_modes = static_cast<std::uint32_t>(shape.cutting.size())};
}

std::uint64_t stage_units(const Program& program, const Operation& operation) {
  if (const auto* multiply = std::get_if<Multiply>(&operation.action)) {
    return MultiplyGeometry(program, *multiply).block_products();
  }
  const auto* gradient = std::get_if<Gradient>(&operation.action);
  const Phase* phase = gradient ? &gradient->phase : std::get_if<Phase>(&operation.action);
  return phase && !phase->block_modes.empty() ? volume(phase->block_modes) : 0;
}

std::vector<ValueId> inputs_used_up(const Context& context, std::uint32_t operation) {
  const Operation& in_hand = context.program.operations[operation];
  std::vector<ValueId> used_up;
  if (std::holds_alternative<Multiply>(in_hand.action)) return used_up;
  for (const ValueId input : inputs_of(in_hand)) {
    const bool stays = context.values.lifetimes().outlives(input, operation);
    if (context.program.values[input].blocked() && !stays) used_up.push_back(input);
  }
  return used_up;
}

bool can_resume_within(const Context& context, std::uint32_t operation) {
  const Program& program = context.program;
  if (program.environments.empty()) return true;
  const std::vector<ValueId> used_up = inputs_used_up(context, operation);
  const auto is_saved_in_part = [&](ValueId id) {
    return program.values[id].keeping == Keeping::kSaved && std::ranges::count(used_up, id) > 0;
  };
  const std::vector<bool> repeated = backward::repeated_operations(program, operation);
  for (std::uint32_t number = 0; number < operation; ++number) {
    const ValueIds inputs = inputs_of(program.operations[number]);
    if (repeated[number] && std::ranges::any_of(inputs, is_saved_in_part)) return false;
  }
  return true;
}

void drop_remade_blocks(Context& context, const Position& position) {
  const DoneBlocks done(position.within);
  for (const ValueId input : inputs_used_up(context, position.operation)) {
    if (context.program.values[input].keeping == Keeping::kSaved) continue;
    Share& share = context.values.share(input);
    for (std::uint64_t block = share.blocks.begin; block < share.blocks.end; ++block) {
      if (done.contains(block)) std::ranges::generate(share.block(block), [] { return Piece{}; });
    }
  }
}

StageProgress no_progress(std::uint64_t units, const BlockMap& block_map) {
  return {.total = units, .begun_by = block_map.weights()};
}

std::uint64_t DoneBlocks::count_in(BlockRange range) const {
  std::uint64_t count = 0;
  while (range.begin < range.end) {
    const BlockRange its = first_owners_.owned(first_owners_.owner(range.begin, blocks_), blocks_);
    const std::uint64_t end = its.begin + its.size() * done_ / blocks_;
    count += std::clamp(end, range.begin, range.end) - range.begin;
    range.begin = its.end;
  }
  return count;
}

BlockStage::BlockStage(const Context& context, const Phase& phase, StageProgress& progress,
                       double share_wanted)
    : first(!progress.begun()) {
  const std::uint64_t all = volume(phase.block_modes);
  if (first) progress = no_progress(all, context.block_map);
  const std::uint64_t one_for_each_thread =
      divide_up(all, context.block_map.most_blocks(all)) * phase.blocks_at_once;
  const std::uint64_t wanted = std::min(share_wanted, 1.0) * all, left = all - progress.done;
  std::uint64_t length = std::max(wanted / one_for_each_thread, 1ul) * one_for_each_thread;
  last = left < std::max(2 * wanted, length + 1);
  if (last) length = left;
  share = static_cast<double>(length) / all;

  const DoneBlocks before(progress);
  progress.done += length;
  const DoneBlocks after(progress);
  const BlockRange mine = context.block_map.owned(context.rank, all);
  for (std::uint64_t block = mine.begin; block < mine.end; ++block) {
    if (after.contains(block) && !before.contains(block)) blocks.push_back(block);
  }
  if (last) progress = {};
}

}  // namespace harrow
