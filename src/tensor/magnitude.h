// What travels beside every stretch of elements: its power-of-two exponent, and what the error
// estimate needs. The true values are the stored ones times 2^exp2.
//
// Each piece of a distributed tensor has its own, so no exponent needs agreement across a gang.
// It is trivially copyable, and only src/tensor looks inside.
#pragma once

#include <cstdint>
#include <span>

#include "base/units.h"

namespace harrow {

struct Magnitude {
  std::int64_t exp2 = 0;
  double largest = 0;  // Of the stored real and imaginary parts. 0 if all are: exp2 is then void.
};

struct Part {
  Complex* data = nullptr;
  Magnitude magnitude;
};

// Scales exact input values (any finite doubles, subnormal or huge) in place by a power of two.
Magnitude normalize(std::span<Complex> values);

// Brings parts of `elements` each to one exponent in place, and returns the whole's magnitude.
Magnitude unify(std::span<const Part> parts, std::uint64_t elements);

// sum += term, for sums over slices. A zero sum starts as zeros with Magnitude{}.
void add_to(Part& sum, const Part& term, std::uint64_t elements);

// The magnitude of two disjoint parts of one tensor taken together, without touching elements.
Magnitude joined(const Magnitude& first, const Magnitude& second);

// Rewrites a part's elements for the exponent of `whole`, which `joined` made from it and others.
void rescale(const Part& part, std::uint64_t elements, const Magnitude& whole);

// The estimated largest error of an element, over the largest element.
double relative_error(const Magnitude& magnitude);

}  // namespace harrow
