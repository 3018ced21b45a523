// How long values live, and how much room they take. Shared by the layout and the memory bound.
#pragma once

#include <cstdint>
#include <vector>

#include "base/ids.h"
#include "plan/program.h"

namespace harrow {

// A value ends with the last operation that reads it, unless it is *kept*. That is one which serves
// several slices, being read more often than it is made, and so lives for ever.
class Lifetimes {
 public:
  explicit Lifetimes(const Program& program);

  bool kept(ValueId value) const { return last_use_[value] == kKept; }
  // Whether it is still needed after that operation, which reads it.
  bool outlives(ValueId value, std::size_t operation) const { return last_use_[value] > operation; }

 private:
  static constexpr std::uint32_t kKept = UINT32_MAX;

  std::vector<std::uint32_t> last_use_;
};

// Whether an operation and the next are the two sides of a *valley*: one phase, cut in two where
// its tensor is small so that a checkpoint can be taken there. Only the second side sends. So when
// no checkpoint is due, each block goes through both at once, and the links need not stand idle
// during the first. The small block in between takes the room that the first side's input frees.
bool runs_with_next(const Program& program, std::size_t operation, const Lifetimes& lifetimes);

// Of all its blocks together, with no rounding.
std::uint64_t whole_elements(const Value& value);

// The elements of a replicated value, or of one block with each piece rounded up for the pool.
std::uint64_t stored_elements(const Value& value);

// Of one block of a snapshot, with its pieces' magnitudes and a checksum.
Bytes block_bytes_on_disk(const Value& value, ElementType element);

// The pieces of one block.
std::uint64_t count_block_pieces(const Value& value);

// By operation: the elements of the values that a checkpoint after it would hold. For a larger
// gang, the most that one member would save: it owns whole blocks, and may save all that is
// replicated.
std::vector<double> saved_elements(const Program& program, Rank gang_size = 1);

}  // namespace harrow
