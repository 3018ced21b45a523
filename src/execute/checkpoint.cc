#include "execute/checkpoint.h"

namespace harrow {

std::uint64_t steps_before(const Program& program, SliceRange range, const Position& position) {
  if (position.invariant()) return 0;
  const std::size_t first = program.invariant_operations;
  return (*position.slice - range.begin) * count_steps(program, first, program.operations.size()) +
         count_steps(program, first, position.operation);
}

}  // namespace harrow
