#include "plan/liveness.h"

#include "base/checksum.h"
#include "base/confinement.h"
#include "plan/geometry.h"

namespace harrow {

Lifetimes::Lifetimes(const Program& program) : last_use_(program.values.size()) {
  heed_confinement();
  // The invariant operations count as having the longest period of all.
  std::vector<std::uint32_t> periods(program.values.size());
  for (std::uint32_t number = 0; number < program.operations.size(); ++number) {
    const Operation& operation = program.operations[number];
    const std::uint32_t period =
        number < program.invariant_operations ? UINT32_MAX : operation.period;
    for (ValueId result : results_of(operation)) periods[result] = period;
    for (ValueId input : inputs_of(operation)) {
      last_use_[input] = periods[input] > period ? kKept : number;
    }
  }
}

bool runs_with_next(const Program& program, std::size_t operation, const Lifetimes& lifetimes) {
  if (operation + 1 >= program.operations.size()) return false;
  const auto* first = std::get_if<Phase>(&program.operations[operation].action);
  const auto* second = std::get_if<Phase>(&program.operations[operation + 1].action);
  if (!first || !second || second->input != first->result) return false;
  if (first->blocks_at_once > 1 || second->blocks_at_once > 1) return false;
  const Value& input = program.values[first->input];
  const Value& between = program.values[first->result];
  const Value& result = program.values[second->result];
  return input.blocked() && between.block_modes == input.block_modes && result.blocked() &&
         result.block_modes != input.block_modes && !lifetimes.outlives(first->input, operation) &&
         !lifetimes.outlives(first->result, operation + 1) &&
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

Bytes block_bytes_on_disk(const Value& value, ElementType element) {
  return count_block_pieces(value) * sizeof(Magnitude) + sizeof(Checksum) +
         volume(value.modes) * size_of(element);
}

std::vector<double> saved_elements(const Program& program, Rank gang_size) {
  const Lifetimes lifetimes(program);
  const auto elements = [&](ValueId id) {
    const Value& value = program.values[id];
    const std::uint64_t blocks = divide_up(volume(value.block_modes), gang_size);
    return value.keeping == Keeping::kSaved ? blocks * volume(value.modes) : 0;
  };
  std::vector<double> after;
  after.reserve(program.operations.size());
  std::uint64_t live = 0;
  for (const Operation& operation : program.operations) {
    for (ValueId result : results_of(operation)) live += elements(result);
    for (ValueId input : inputs_of(operation)) {
      if (!lifetimes.outlives(input, after.size())) live -= elements(input);
    }
    after.push_back(static_cast<double>(live));
  }
  return after;
}

}  // namespace harrow
