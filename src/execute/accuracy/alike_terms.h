// How many of a probed answer's roundings can go the same way.
//
// A gauge cancels along a summed index, so equal terms of one sum round alike, and so do equal
// slices. Single precision drops such terms whole if they are small. The answer's error then grows
// with their number, and a probe's noise only with its root: see
// journal/bugs/N1000-long-sums-outgrow-a-probe.md.
#pragma once

#include "plan/plan.h"

namespace harrow {

// The most terms that any sum adds without compensation, over all its blocks and slices.
double most_alike_terms(const Plan& plan);

}  // namespace harrow
