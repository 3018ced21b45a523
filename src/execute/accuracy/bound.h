// The worst-case error of a network whose numbers are all real and not negative.
//
// Its value is a sum of products, none of them negative. Each rounding multiplies some of those
// products by 1 + d, with |d| <= u = 2^-53. So if no product meets more than n roundings, every
// element of the result is right to n u / (1 - n u) of itself, in whatever order the sums are taken
// (Higham, Accuracy and Stability of Numerical Algorithms, lemma 3.1). This fails only if a number
// underflows, which the kernels notice.
#pragma once

#include "base/file.h"
#include "plan/plan.h"

namespace harrow {

bool all_non_negative(const Path& leaf_file);

// Whether many sums may be rounded in the same direction, which only a check in doubles sees. That
// takes equal sums, or terms that are tiny beside their sums. Neither is to be expected where the
// leaves and their entries are all different, are of similar size, and are joined by plain bonds.
// So this counts the leaves that are otherwise.
bool may_round_alike(const Network& network, const Path& leaf_file);

// Relative to the computed result.
double rounding_bound(const Plan& plan);

// Of any network: what the plain sums of its fast kernels may round the same way in every step,
// relative to terms that do not cancel. A check in single precision sees none of that if the terms
// are small (kPlainTerms in tensor/tunables.h), and otherwise only a sum with random signs.
double bias_of_plain_sums(const Plan& plan);

}  // namespace harrow
