// Powers of two. Multiplying by one is exact, so exponents never change a result's digits.
#pragma once

#include <algorithm>
#include <bit>
#include <cfenv>
#include <cmath>
#include <cstdint>
#include <span>
#include <tuple>

#include "tensor/magnitude.h"

namespace harrow {

// 2^exponent, and no more than the largest power. Below the normal doubles it is zero, except in a
// run that rounds upward: that must give an upper bound, and so may drop nothing.
inline double power_of_two(std::int64_t exponent) {
  const std::int64_t least = exponent < -1022 && std::fegetround() == FE_UPWARD ? 1 : 0;
  const std::int64_t biased = std::clamp<std::int64_t>(exponent + 1023, least, 2046);
  return std::bit_cast<double>(biased << 52);
}

// floor(log2(value)) of a positive normal double, and -1023 for anything smaller.
inline std::int64_t exponent_of(double value) {
  return (std::bit_cast<std::int64_t>(value) >> 52) - 1023;
}

// Raises this thread's underflow flag.
void flag_underflow();

// A power of two that may be beyond the doubles, as two factors. Multiply by them in this order.
template <class Real = double>
struct Scale {
  static Scale of_log2(std::int64_t log2) {
    const std::int64_t most = std::clamp<std::int64_t>(log2, -1022, 1023);
    return {static_cast<Real>(power_of_two(log2 - most)), static_cast<Real>(power_of_two(most))};
  }

  Real excess = 1, most = 1;
};

// What to multiply stored elements by, to express them with the exponent `exp2`. So each loses no
// more than its own rounding to the least double, however large it was stored.
template <class Real = double>
Scale<Real> scale_for(const Magnitude& magnitude, std::int64_t exp2) {
  if (magnitude.largest == 0) return {1, 0};
  if (magnitude.exp2 - exp2 < -1022) flag_underflow();  // Multiplying by zero would not.
  return Scale<Real>::of_log2(magnitude.exp2 - exp2);
}

// The power of two at which this thread's run keeps the largest element of a tensor. A run that
// checks the answer keeps it higher, and so holds every number that the answer can, to spare.
std::int64_t level_log2();

// The same true values, described for another exponent. Notes it if they underflow.
Magnitude with_exponent(const Magnitude& magnitude, std::int64_t exp2);

// The same true values, with the exponent that puts `largest` at the level; of zeros, their noise.
Magnitude levelled(const Magnitude& magnitude);

// Orders levelled magnitudes by their claim to set a common exponent. Noise alone has the weaker
// claim, so that an estimate can never cost a true value its digits.
inline auto claim(const Magnitude& magnitude) {
  return std::tuple(magnitude.largest > 0, magnitude.largest > 0 || magnitude.noise > 0,
                    magnitude.exp2);
}

// What the exponents of doubles leave room for.
struct Range {
  std::int64_t least_exp2;  // Of a normal number.
  // The largest stored element of a part stays between these. So the power of two that levels it is
  // a normal number.
  double least_kept, most_kept;
  float lost_log2;  // What underflow takes from a sum of many terms.
  double faint;     // A tile that is so much below the level has used up too much of the range.
  double floor;     // The least noise that a check adds where it underflows: more than any loss.
};

inline constexpr Range kRange{-1022, 0x1p-450, 0x1p450, -1022, 0x1p-250, 0x1p-960};

// Levels what a step wrote, in the rare case that it is outside the range that is kept. The parts
// have one magnitude, before and after, and `elements` each.
void keep_in_range(ElementType type, std::span<Part> parts, std::uint64_t elements);

// Multiplies in doubles, so the factor may be beyond the type's range.
void multiply_by(ElementType type, std::span<std::byte> elements, Scale<> scale);

// The levelled magnitude of the parts of one tensor taken together.
Magnitude whole_of(std::span<const Part> parts);

// Squares serve only the running estimate, and must not raise the underflow flag. So those of
// numbers up to `least` count as zero.
inline double square_of(Complex value, double least = 0x1p-511) {
  const double real = std::abs(value.real()) > least ? value.real() : 0;
  const double imag = std::abs(value.imag()) > least ? value.imag() : 0;
  return real * real + imag * imag;
}

// What was seen of some elements while they were written.
struct Extent {
  double largest = 0;
  double squares = 0;

  static Extent of(Complex value) {
    return {std::max(std::abs(value.real()), std::abs(value.imag())), square_of(value)};
  }

  // The squares of elements below 2^-511 vanish.
  double norm() const { return std::max(std::sqrt(squares), largest); }

  void include(const Extent& other) {
    largest = std::max(largest, other.largest);
    squares += other.squares;
  }
};

// Sets `largest` and `rms` from the extent of all the elements.
void set_extent(Magnitude& magnitude, const Extent& extent, std::uint64_t elements);
// The same, for a magnitude whose `rms` was that of terms which do not cancel.
void set_extent_of_sum(Magnitude& magnitude, const Extent& extent, std::uint64_t elements);

}  // namespace harrow
