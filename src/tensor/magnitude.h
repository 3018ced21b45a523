// What travels beside every stretch of elements: its power-of-two exponent, and what the error
// estimate needs. The true values are the stored ones times 2^exp2.
//
// Each piece of a distributed tensor has its own, so no exponent needs agreement across a gang.
// It is trivially copyable, and only src/tensor looks inside. It means the same for every element
// type.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <span>

#include "base/element.h"
#include "tensor/guards/seal.h"

namespace harrow {

// The high half of a double: all its range, and six digits.
class RoughDouble {
 public:
  // NOLINTNEXTLINE(google-explicit-constructor)
  RoughDouble(double value = 0)
      : high_((std::bit_cast<std::uint64_t>(value) + (std::uint64_t{1} << 31)) >> 32) {}
  // NOLINTNEXTLINE(google-explicit-constructor)
  operator double() const { return std::bit_cast<double>(std::uint64_t{high_} << 32); }
  RoughDouble& operator*=(double factor) { return *this = *this * factor; }

 private:
  std::uint32_t high_;
};

struct Magnitude {
  std::int64_t exp2 = 0;
  // No stored real or imaginary part is larger, and 0 means that all are 0. The parts that one run
  // writes share one bound.
  double largest = 0;

  // For the error estimate: see noise.h. All are per element and in the stored units, so a part's
  // magnitude also serves for a view of it.
  // The seal belongs to tensor/guards/. Format 6 stored the low half of the noise in its place, and
  // its jobs do not look at it.
  double rms = 0;  // The root mean square of the elements.
  Seal seal;
  RoughDouble noise;  // That of their errors.
  // See amplification.h. Formats before 9 stored other things here, and their jobs ignore it.
  // The running tensor of a corrected run has its Exposure here: see execute/accuracy/exposure.h.
  std::uint32_t amplification = 0;
  RoughDouble fresh_noise;  // That of the share of the errors that cancellation can still amplify.
  float roundings = 0;      // How many still count, of those that the elements have had.
  // What underflow may have taken. Only this is certain: it is finite if anything has underflowed.
  float lost_log2 = -std::numeric_limits<float>::infinity();

  bool operator==(const Magnitude&) const = default;
};

// Whoever holds a part knows the type of its elements.
struct Part {
  template <class T>
  T* as() const {
    return reinterpret_cast<T*>(data);
  }

  std::byte* data = nullptr;
  Magnitude magnitude;
};

// Scales exact input values (any finite numbers, subnormal or huge) in place by a power of two.
Magnitude normalize(ElementType type, std::span<std::byte> values);

// Brings parts of `elements` each to one exponent in place, and returns the whole's magnitude.
Magnitude unify(ElementType type, std::span<const Part> parts, std::uint64_t elements);

// sum += term, for sums over slices. A zero sum starts as zeros with Magnitude{}. It rounds at
// random, so each term of one sum needs another DitherScope.
void add_to(ElementType type, Part& sum, const Part& term, std::uint64_t elements);

// The magnitude of two disjoint parts of one tensor taken together, without touching elements.
// It serves `rescale` and `relative_error`, and is no input for a step.
Magnitude joined(const Magnitude& first, const Magnitude& second);

// Rewrites a part's elements for the exponent of `whole`, which `joined` made from it and others.
void rescale(ElementType type, const Part& part, std::uint64_t elements, const Magnitude& whole);

// The estimated largest error of an element, over the largest element.
double relative_error(const Magnitude& magnitude);

// The same estimate by its two causes, and not relative: in units of 2^exp2.
struct RunningErrors {
  std::int64_t exp2 = 0;
  double rounding = 0;
  double underflow = 0;  // Zero only if nothing has underflowed.
  // No estimate, but a bound: on the roundings after the run, which its checks would repeat.
  double unmeasured = 0;
  bool unbalanced = false;          // Of an audited run: whether it failed an audit or a seal.
  bool amplified = false;           // See amplification.h.
  std::uint32_t amplification = 0;  // The word that tells that.
};

// `largest` is the largest modulus among the stored elements.
RunningErrors running_errors(const Magnitude& magnitude, double largest);

}  // namespace harrow
