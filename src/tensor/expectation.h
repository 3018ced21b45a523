// The expectation values of small matrices in a block: each the sum of conj(x[row, rest]) *
// matrix[row, column] * x[column, rest]. They are not normalised.
//
// The block is read one *chunk* at a time, which stays in the first cache for all the matrices.
//
// A value's own error is at most a few dozen roundings of the block's squared norm times the
// matrix's norm. A check could repeat such an error, so it adds noise as large as that bound. So
// the value is checked against that scale, and a far smaller one needs an absolute tolerance.
//
// The count is in simd/overlap.h, and all the rest is in long doubles. Blocks that are alike have
// errors that are alike, so all the blocks of one value get the same share of their bound as noise.
// Independent draws would cancel.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "tensor/dither.h"
#include "tensor/magnitude.h"
#include "tensor/modes.h"
#include "tensor/simd/overlap.h"

namespace harrow {

// It is made from shapes once. Several threads may then use it, each for a block.
class Expectations {
 public:
  // Where a matrix acts on a block. Each mode of its rows goes with one of its columns, and both
  // are the same if it is diagonal there.
  struct Shape {
    Modes rows, columns;                                     // The columns are modes of the block.
    std::vector<std::uint64_t> row_strides, column_strides;  // A diagonal's is with the columns.
    Dither of_all_blocks;
  };

  struct Number {
    Complex element;
    Magnitude magnitude;
  };

  // Copies the `count` elements of a chunk, from `first` on, as they are to be measured. It must
  // not enlarge any.
  using CopyChunk = std::function<void(std::uint64_t first, std::uint64_t count, const double* from,
                                       std::span<double> to)>;

  // For blocks of real or complex doubles, in parts that the first `part_modes` choose.
  Expectations(ElementType type, const Modes& layout, std::size_t part_modes,
               std::vector<Shape> shapes);

  // Gives a number for each matrix, and returns the multiply-adds.
  double measure(std::span<const Part> block, std::span<const Part> matrices,
                 std::span<Number> numbers, const CopyChunk& copy_chunk = {}) const;

 private:
  class Measurement;

  struct Axis {
    std::uint64_t size = 1, stride = 0;
  };
  struct Term {
    Shape shape;
    std::vector<std::uint64_t> strides;  // Of its columns, in the block.
    std::vector<Axis> far;               // Those of them that choose the chunk.
    OverlapKernel kernel;
    std::vector<std::uint16_t> starts;  // The kernel's, in a chunk, where its other columns are 0.
  };

  Term term_for(Shape shape, const Modes& layout) const;

  ElementType type_;
  std::uint64_t elements_ = 1, part_ = 1, chunk_ = 1;
  Term identity_;
  std::vector<Term> terms_;
};

}  // namespace harrow
