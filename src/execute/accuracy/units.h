// An output's errors are counted in the unit of its answer. But a product of hundreds of zeros is
// only noise, and one run's noise can be 2^1,000 times another's, and yet far below the `atol`. The
// unit of the evidence then follows the larger run, so that no distance overflows.
#pragma once

#include "execute/accuracy/verdict.h"

namespace harrow {

// Takes the distance of a check in units of 2^answer_exp2, where it may be infinite, and gives it
// in those of `evidence`, which it may enlarge. `log2_size` is that of the check's largest element.
double in_unit_of(Evidence& evidence, std::int64_t answer_exp2, double distance, double log2_size);

}  // namespace harrow
