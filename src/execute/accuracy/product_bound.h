// The proof and the audit of a lone product of matrices (execute/lone_product.h).
#pragma once

#include "tensor/matrix_product.h"

namespace harrow {

// The most that a term meets in multiply_matrices(). One that is made at random counts twice.
double roundings_of_product(const ProductShape& shape);

// No entry of `sum` is farther than this from that of left * right, if nothing has underflowed. It
// is infinite if the sum of a row shows that the processor may have miscalculated.
double bound_product_error(const ProductShape& shape, const double* left, const double* right,
                           const double* sum);

}  // namespace harrow
