// The expectation value of a small matrix in a block: the sum of conj(x[row, rest]) * matrix[row,
// column] * x[column, rest]. It is not normalised.
//
// Its own error is at most a few dozen roundings of the block's squared norm times the matrix's
// norm. A check could repeat such an error, so it adds noise as large as that bound. So the value
// is checked against that scale, and a far smaller one needs an absolute tolerance.
//
// The count: a term takes 2 roundings, at most 34 additions and 2 more to join the sums. All the
// rest is in long doubles. Blocks that are alike have errors that are alike, so all the blocks of
// one value get the same share of their bound as noise. Independent draws would cancel.
#pragma once

#include <cstdint>
#include <span>

#include "tensor/dither.h"
#include "tensor/magnitude.h"
#include "tensor/modes.h"

namespace harrow {

class Expectations {
 public:
  // The block has one exponent, and must outlive this. It has real or complex doubles.
  Expectations(ElementType type, const Part& block, Modes layout);

  // Where a matrix acts on the block. Each mode of its rows goes with one of its columns, and both
  // are the same if it is diagonal there.
  struct Matrix {
    Part part;
    std::span<const Mode> rows, columns;  // The columns are modes of the block.
    std::span<const std::uint64_t> row_strides,
        column_strides;  // A diagonal's is with the columns.
    Dither of_all_blocks;
  };

  // Adds the value to `sum`, a single element, and returns the multiply-adds that it took.
  double add(const Matrix& matrix, Part& sum) const;

 private:
  template <class T>
  double add_as(const Matrix& matrix, Part& sum) const;

  ElementType type_;
  Part block_;
  Modes layout_;
  long double squares_ = 0;  // Of the stored elements.
};

}  // namespace harrow
