// Finds where a network that closes on itself should be cut open.
//
// Every cut of a ring or a torus has two fronts, far apart. If one of them stays in its place while
// the other goes all the way round, its indices are on every large tensor, and slicing them costs
// nothing. A sweep that is found without regard to slicing may move both, for the same flops. So
// such a network is swept again with the indices of one front left out. The same goes for a few
// bonds that reach far along a strip.
#pragma once

#include "plan/order/tree.h"

namespace harrow::order {

// The indices of a narrow tensor amid the tree's work, but for those of its widest
// front. None in a plain strip. The tree's steps must be numbered as linearize() leaves them.
Indices find_seam(const Tree& tree);

}  // namespace harrow::order
