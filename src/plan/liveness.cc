#include "plan/liveness.h"

#include "plan/geometry.h"

namespace harrow {

std::vector<bool> kept_values(const Program& program) {
  std::vector<bool> kept(program.values.size());
  for (std::size_t i = 0; i < program.invariant_operations; ++i) {
    kept[result_of(program.operations[i])] = true;
    for (ValueId input : inputs_of(program.operations[i])) kept[input] = false;
  }
  std::vector<std::uint32_t> periods(program.values.size());
  for (const Operation& operation : program.operations) {
    periods[result_of(operation)] = operation.period;
    for (ValueId input : inputs_of(operation)) {
      if (periods[input] > operation.period) kept[input] = true;
    }
  }
  return kept;
}

bool runs_with_next(const Program& program, std::size_t operation, const std::vector<bool>& kept) {
  if (operation + 1 >= program.operations.size()) return false;
  const auto* first = std::get_if<Phase>(&program.operations[operation].action);
  const auto* second = std::get_if<Phase>(&program.operations[operation + 1].action);
  if (!first || !second || second->input != first->result) return false;
  if (first->blocks_at_once > 1 || second->blocks_at_once > 1) return false;
  const Value& input = program.values[first->input];
  const Value& between = program.values[first->result];
  const Value& result = program.values[second->result];
  return input.blocked() && between.block_modes == input.block_modes && result.blocked() &&
         result.block_modes != input.block_modes && !kept[first->input] && !kept[first->result] &&
         2 * stored_elements(between) <= stored_elements(input);
}

std::uint64_t count_block_pieces(const Value& value) {
  std::uint64_t pieces = 1;
  for (std::size_t i = 0; i < value.piece_modes; ++i) pieces *= value.modes[i].size;
  return pieces;
}

std::uint64_t whole_elements(const Value& value) {
  return volume(value.block_modes) * volume(value.modes);
}

std::uint64_t stored_elements(const Value& value) {
  const std::uint64_t pieces = count_block_pieces(value);
  return pieces * round_up(volume(value.modes) / pieces, kGrainElements);
}

std::vector<double> live_elements(const Program& program) {
  const std::vector<bool> kept = kept_values(program);
  const auto elements = [&](ValueId id) { return whole_elements(program.values[id]); };
  std::vector<double> after;
  after.reserve(program.operations.size());
  std::uint64_t live = 0;
  for (const Operation& operation : program.operations) {
    live += elements(result_of(operation));
    for (ValueId input : inputs_of(operation)) live -= kept[input] ? 0 : elements(input);
    after.push_back(static_cast<double>(live));
  }
  return after;
}

}  // namespace harrow
