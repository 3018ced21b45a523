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
