// Reorders the steps of each stem so that long runs of them leave many indices untouched.
//
// Annealing cannot see this, because it changes no step's flops. But a run ends, and the tensor is
// exchanged or goes through memory again, as soon as too few spectators are left. In a circuit this
// takes the gates by light cones instead of by layers: first for phases, then for tiles in each.
#pragma once

#include "plan/order/random.h"
#include "plan/order/tree.h"

namespace harrow::order {

// A phase may touch `phase_width` bits of the running tensor. No step becomes more work.
SsaPath local_path(const Tree& tree, double phase_width, Random& random);

}  // namespace harrow::order
