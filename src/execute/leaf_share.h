// How much of a job's leaves one node reads.
#pragma once

#include "plan/plan.h"

namespace harrow {

// A node that reads only a part of the leaf file fetches it in chunks of this size.
inline constexpr Bytes kLeafChunkBytes = 128 * KiB;

// Roughly, as a share of the whole file, for a member of a gang of the plan's size. Samples count
// as not read at all, since the gangs together read each only once.
double share_of_leaves(const Plan& plan);

// Otherwise each member gets a copy of the whole file, which spares the holders and lasts from one
// gang to the next.
bool fetches_leaves_in_parts(const Plan& plan);

}  // namespace harrow
