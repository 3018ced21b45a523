// Puts more threads to work on a plan that was made for one, without changing any bit of its sums.
//
// Order, slices, blocks and ranges stay as they are. Threads take whole slices, whole blocks, or
// strips of a multiply's products. Where blocks are few they share each pass, which is cut just as
// for one thread.
#pragma once

#include "plan/plan.h"

namespace harrow {

// For a gang of one, and no environments. It takes as many of the profile's threads as pay and fit.
void share_among_threads(Plan& plan, const ClusterProfile& profile);

}  // namespace harrow
