// The worst-case error of a network whose numbers are all real and not negative.
//
// Its value is a sum of products, none of them negative. Each rounding multiplies some of those
// products by 1 + d, with |d| <= u = 2^-53. So if no product meets more than n roundings, every
// element of the result is right to n u / (1 - n u) of itself, in whatever order the sums are taken
// (Higham, Accuracy and Stability of Numerical Algorithms, lemma 3.1). This fails only if a number
// underflows, which the kernels notice.
#pragma once

#include "base/file.h"
#include "network/leaf_file.h"
#include "plan/plan.h"

namespace harrow {

bool all_non_negative(const LeafFile& leaf_file);

// Relative to the computed result.
double rounding_bound(const Plan& plan);
double bound_after(double roundings);

}  // namespace harrow
