// The running error estimate: how the noise in a Magnitude passes through steps and sums.
// docs/accuracy.md says what it sees and what it cannot.
//
// A step amplifies noise, relative to the signal, by the factor by which its terms cancel. Doing
// that to all the noise at every step would raise false alarms, because old noise has been shaped
// by the same tensors as the signal, and cancels as the signal does. So only *fresh* noise is
// amplified, and some of it settles at each step. Settled noise keeps its ratio to the signal.
//
// For example, take 100 steps in each of which the terms cancel by a factor of 2. The worst-case
// bound is 2^100 roundings. The amplification estimated here approaches 2^4, and stays there. But a
// single step that cancels by 10^12 shows in full.
#pragma once

#include "tensor/magnitude.h"
#include "tensor/matrix_product.h"

namespace harrow {

// The relative error that one step adds to an element whose terms do not cancel: a few roundings.
inline constexpr double kRounding = 3 * 0x1p-53;

constexpr double rounding_of(ElementType type) {
  return is_wide(type) ? 0x1p-100 : kRounding;
}

// Of a levelled magnitude: far beyond hopeless, and its square is far from overflowing.
inline constexpr double kLargestNoise = 0x1p200;

// What one step made of elements whose root mean square was 1.
struct StepGains {
  double signal = 0;   // The root mean square of the output;
  double terms = 0;    // what it would be if the same products had random signs;
  double average = 0;  // and what it would be for an input of white noise.
  bool underflowed = false;
  ElementType element = ElementType::kComplex128;

  // From 2-norms: of the input, of all the products and of the output, which may be of a sample of
  // the shape's rows, and of the whole operand.
  struct Norms {
    double input = 0, terms = 0, output = 0, operand = 0;
  };
  static StepGains from(const ProductShape& shape, const Norms& norms, bool underflowed);
};

// The magnitude after a step on elements stored as `input` and `operand` say. Its `largest` is
// left for the caller to set.
Magnitude after_step(const Magnitude& input, const Magnitude& operand, const StepGains& gains);

// Adds the rounding of a sum whose terms have the root mean square `terms`.
void note_rounding(Magnitude& magnitude, double terms, ElementType type = ElementType::kComplex128);

// Notes that elements stored with this magnitude's exponent have lost digits to underflow.
void note_underflow(Magnitude& magnitude);

// Notes it of these parts, which have just been written, of `elements` each and with one magnitude.
// In a check it also adds noise to them, to stand for what they may have lost: see dither.h. A loss
// in one factor of a product has since been multiplied by the other, whose level is 2^gain_log2.
void cover_underflow(ElementType type, std::span<const Part> parts, std::uint64_t elements,
                     Magnitude& magnitude, std::int64_t gain_log2 = 0);

// Whether this thread has underflowed since it last asked, or since its watch began. If it has, the
// watch will no longer say so.
bool take_underflow_flag();

// Watches this thread's arithmetic for as long as it lives.
class UnderflowWatch {
 public:
  UnderflowWatch();
  UnderflowWatch(const UnderflowWatch&) = delete;
  UnderflowWatch& operator=(const UnderflowWatch&) = delete;

  bool underflowed() const;
};

}  // namespace harrow
