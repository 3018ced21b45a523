// Which sums of a step must be made again with care, after a fast kernel has made them all plainly.
//
// A check adds terms plainly only if they span at most 2^kMostSpreadLog2. They span no more than
// the *spreads* of their column and of their lane of rows together, so each of the two may use what
// the other leaves. Among thousands of random numbers one is often tiny, but it seldom meets
// another.
#pragma once

#include "tensor/simd/simd.h"
#include "tensor/simd/spread.h"

namespace harrow {

// Whether this run mixes the large steps in such numbers (tensor/mixer.h).
inline bool mixes(const Dither& dither, ElementType type) {
  return dither.small_terms == SmallTerms::kMixed && simd(type).mix_rows != nullptr;
}

// The answer makes a long sum in stretches, and then needs no care, however lopsided its factors. A
// check has no stretches: two totals could cancel to exactly zero.
inline std::size_t stretches_of(std::size_t terms, Role role) {
  const std::size_t stretches = divide_up(terms, kPlainTerms);
  return role == Role::kAnswer && stretches <= kPlainTerms ? stretches : 1;
}

class Care {
 public:
  Care() = default;
  // For an operand that is packed as [matrix, column, term], and not yet rewritten.
  Care(ElementType type, const std::byte* elements, std::size_t matrices, std::size_t columns,
       std::size_t terms, const Dither& dither);

  bool has_lopsided_columns() const { return lopsided_columns_ > 0; }

  // Whether plain sums would be in vain, whatever the rows.
  bool covers(const RowProduct& product) const {
    return lopsided_columns_ == product.column_rows.size() && most_spread_ >= kMostSpreadLog2;
  }

  // The product has some of the operand's matrices. Its rows are screened only now, when they are
  // in the cache.
  void correct(const RowProduct& product) const;

 private:
  enum class Need { kNone, kLopsidedColumns, kAllColumns };

  Need need_for(int spread_of_rows) const;
  void correct_one_matrix(const RowProduct& product) const;
  void redo(RowProduct product, Need need) const;

  ElementType type_ = ElementType::kComplex128;
  std::uint32_t first_lopsided_ = 0, lopsided_columns_ = 0;  // All such are among these.
  int usual_spread_ = 0, most_spread_ = 0;  // Of the columns that are not lopsided, and of all.
};

}  // namespace harrow
