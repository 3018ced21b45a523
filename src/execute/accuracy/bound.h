// The worst-case error of a network whose numbers are all real and not negative.
//
// Its value is a sum of products, none of them negative. Each rounding multiplies some of those
// products by 1 + d, with |d| <= u = 2^-53. So if no product meets more than n roundings, every
// element of the result is right to n u / (1 - n u) of itself, in whatever order the sums are taken
// (Higham, Accuracy and Stability of Numerical Algorithms, lemma 3.1). This fails only if a number
// underflows, which the kernels notice.
//
// If all the products are whole numbers too, and an element is below 2^53, then every partial sum
// that reaches it fits a double. So nothing was rounded, in whatever order and gauge.
#pragma once

#include "base/file.h"
#include "execute/accuracy/verdict.h"
#include "execute/sum_file.h"
#include "network/leaf_file.h"
#include "plan/plan.h"

namespace harrow {

bool all_non_negative(const LeafFile& leaf_file);
bool all_positive(const LeafFile& leaf_file);
// Whether they are whole numbers too.
bool all_counts(const LeafFile& leaf_file);

// Relative to the computed result.
double rounding_bound(const Plan& plan);
double bound_after(double roundings);

// The share of itself within which an enclosure must hold each element, for an underflow to count
// as harmless.
double harmless_share(const AccuracyGoal& goal);
// Whether each element of one side of an enclosure is within that share of the answer's.
bool is_near_each_element(const ResultSummary& answer, const Path& answer_file,
                          const ResultSummary& side, const Path& side_file, double share);

// Whether an error may keep a client from rounding to the right whole number.
bool may_hide_last_unit(const Accuracy& accuracy);

// Adds to a verdict what is proved of its run. Only checks of a network without signs may have a
// `rounding_bound`. An exact count keeps its bound unless that may hide its last unit.
Accuracy with_claims(Accuracy accuracy, const Checks& checks, const Evidence& evidence);

}  // namespace harrow
