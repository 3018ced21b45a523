// What follows from a program's operations: the shapes of runs, and who needs which block. The
// memory bound, the cost model and the executor all take it from here, so they cannot disagree.
#pragma once

#include <cstdint>
#include <vector>

#include "base/small_vector.h"
#include "plan/block_map.h"
#include "plan/program.h"
#include "tensor/run.h"

namespace harrow {

// The stride of each of `modes` in `layout`; 0 for one that `layout` lacks.
std::vector<std::uint64_t> strides_in(const Modes& modes, const Modes& layout);

// The stride of each index in a layout that has its modes together.
std::vector<std::pair<IndexId, std::uint32_t>> index_strides(const Modes& layout,
                                                             std::span<const ModeOrigin> origins);
std::vector<std::uint32_t> strides_of(const SectorLegs& legs, const Modes& layout,
                                      std::span<const ModeOrigin> origins);

// Takes a row-major number over some modes to the sum of each digit times that mode's stride.
class Projection {
 public:
  Projection() = default;
  Projection(const Modes& from, const std::vector<std::uint64_t>& strides);
  // What the digits of `from` contribute to a row-major number over `to`.
  Projection(const Modes& from, const Modes& to) : Projection(from, strides_in(from, to)) {}

  std::uint64_t operator()(std::uint64_t number) const;

  // How many consecutive numbers, from any multiple of this count, have consecutive images.
  std::uint64_t contiguous() const;

 private:
  struct Digit {
    std::uint64_t size = 0;
    std::uint64_t stride = 0;
  };
  std::vector<Digit> digits_;  // Fastest first, with neighbours merged where strides allow.
};

// The values that an operation reads, and those that it makes.
using ValueIds = SmallVector<ValueId, 8>;
ValueIds inputs_of(const Operation& operation);
ValueIds results_of(const Operation& operation);
// Of a Load, a Phase, a Multiply or a Copy, which make one.
ValueId result_of(const Operation& operation);

bool makes_blocks(const Program& program, const Operation& operation);

// The block modes by which its work is shared out. With none, every member does all of it.
const Modes& worked_blocks(const Program& program, const Operation& operation);

// If its matrices have no zeros but those off their diagonal modes.
double multiply_adds_per_block(const Program& program, const Observe& observe);
double multiply_adds_per_block(const Program& program, const KrylovStep& step);

bool has_multiply(const Program& program);
bool has_parts(const Program& program);

// A piece is one block of the phase, with one choice of the cutting modes.
struct ExchangeShape {
  Modes cutting;  // Block modes of the result alone, then any that only make the pieces smaller.
  Modes piece;    // The layout of a piece.
};

ExchangeShape exchange_shape(const Program& program, const Phase& phase);

// The run that each block of the phase goes through. Its output parts are the pieces.
RunShape run_shape(const Program& program, const Phase& phase);

// The shape of a run in sectors, in one slice.
SectorRunShape shape_in_slice(const Program& program, const SectorRunShape& shape,
                              std::uint64_t slice);

// The modes of a symmetric tensor stand for no index, and their ids follow the program's own. This
// one counts the elements of a piece.
Mode piece_mode(const Program& program, std::uint64_t elements);

// A symmetric tensor that one set of blocks has written and another will read. Either may be whole.
Value packed_value(const Modes& leaving, const Modes& arriving, Mode piece);

}  // namespace harrow
