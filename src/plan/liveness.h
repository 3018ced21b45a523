// How long values live, and how much room they take. Shared by the layout and the memory bound.
#pragma once

#include <cstdint>
#include <vector>

#include "plan/program.h"

namespace harrow {

// By value: whether it serves several slices, being read more often than it is made. Such a value
// lives for ever; any other ends with the operation that reads it.
std::vector<bool> kept_values(const Program& program);

// Of all its blocks together, with no rounding.
std::uint64_t whole_elements(const Value& value);

// The elements of a replicated value, or of one block with each piece rounded up for the pool.
std::uint64_t stored_elements(const Value& value);

// The pieces of one block.
std::uint64_t count_block_pieces(const Value& value);

// By operation: the elements of all the values that are live after it.
std::vector<double> live_elements(const Program& program);

}  // namespace harrow
