// Sums of long vectors, which are real, or complex as pairs of doubles. They wait for memory, so
// they read four vectors at once, with the widest loads that the processor has.
#pragma once

#include <span>

#include "base/units.h"

namespace harrow::krylov {

// sum += multiples[i] * (vectors[i] + offset), for each multiple.
void add_multiples(bool is_real, std::span<const Complex> multiples, double* const* vectors,
                   std::size_t offset, std::span<double> sum);

// Adds the two parts of conj(vectors[i]) * other to sums[2 i] and sums[2 i + 1].
void add_overlaps(bool is_real, std::span<double* const> vectors, std::span<const double> other,
                  double* sums);

double sum_of_squares(std::span<double> vector);

}  // namespace harrow::krylov
