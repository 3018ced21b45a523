// A bound on a small matrix's operator norm, which is tight for any multiple of an isometry.
#pragma once

#include <span>

#include "base/element.h"

namespace harrow {

// The matrix is row-major, with at most 2^16 entries of at most 2^100 each. The bound covers its
// own roundings and underflows.
double operator_norm_bound(std::span<const Complex> matrix, std::size_t columns);

}  // namespace harrow
