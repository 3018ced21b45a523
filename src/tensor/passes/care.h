// How the sums of a step are made, so that they drop no more than their run may.
//
// A check adds terms plainly only if they span at most 2^kMostSpreadLog2, and otherwise lifts them
// (tensor/lift.h). They span no more than the *spreads* of the matrix's columns and of the rows
// together, so each of the two may use what the other leaves.
//
// The answer compensates the few long sums that it does not make in stretches, if they are
// lopsided. So does a check that cannot lift, with any lopsided sum.
#pragma once

#include "tensor/simd/simd.h"

namespace harrow {

// Whether this run can lift its sums of such numbers.
inline bool lifts(const Dither& dither, ElementType type) {
  return dither.role == Role::kDoubleCheck && simd(type).multiply_lifted != nullptr;
}

// A large term may absorb the others of its own stretch, and the totals of the other stretches.
constexpr bool drops_few(std::size_t terms, std::size_t stretches) {
  return (divide_up(terms, stretches) - 1) + (stretches - 1) <= kMostDropped;
}

// The answer makes a long sum in the fewest stretches that drop few terms, and then needs no care,
// however lopsided its factors. A check has no stretches: two totals could cancel to exactly zero.
constexpr std::size_t stretches_of(std::size_t terms, Role role) {
  for (std::size_t stretches = 1; role == Role::kAnswer && stretches <= kPlainTerms; ++stretches) {
    if (drops_few(terms, stretches)) return stretches;
  }
  return 1;
}

enum class Summation : std::uint8_t { kPlain, kLifted, kCompensated };

class Care {
 public:
  // For matrices that are packed as [column, term], and not yet rewritten. `type` is theirs.
  Care(ElementType type, const std::byte* elements, std::size_t columns, std::size_t terms,
       std::size_t stretches, const Dither& dither);
  // For no matrix yet.
  explicit Care(ElementType type) : type_(type) {}
  Care() = default;

  // Makes it serve the other's matrices too.
  void include(const Care& other);

  // What the sums need if the rows are lopsided, and if they are not.
  Summation at_most() const { return at_most_; }
  Summation at_least() const { return room_for_rows_ > 0 ? Summation::kPlain : at_most_; }

  // It may read the product's rows.
  Summation summation_for(const RowProduct& product) const {
    if (at_least() == at_most_) return at_most_;
    return has_lopsided_rows(product) ? at_most_ : Summation::kPlain;
  }

  // By the portable kernels. Only compensated sums may be in rows of any form.
  void multiply(const RowProduct& product, Summation summation) const;
  void multiply(const RowProduct& product) const { multiply(product, summation_for(product)); }

 private:
  bool has_lopsided_rows(const RowProduct& product) const;

  ElementType type_ = ElementType::kComplex128;
  Summation at_most_ = Summation::kPlain;
  int room_for_rows_ = 0;  // The most spread with which they are summed plainly.
};

}  // namespace harrow
