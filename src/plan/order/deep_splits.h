// Tells quickly that splitting the gates of a deep circuit is of no use to a sweep. A search of the
// split network takes longer to find that than all the rest of planning.
//
// A front that moves in time is no narrower than the split network's minimum cut. One that takes
// some qubits before the others has all the new bonds between the two groups. If neither beats the
// whole network's front, the split is of no use.
#pragma once

#include "plan/plan.h"

namespace harrow::order {

// `path` is of `whole`. `split` has its indices, and after them the new bonds.
bool no_sweep_gains_by_split(const Network& whole, const SsaPath& path, const Network& split);

}  // namespace harrow::order
