// A checkpoint from the middle of a lattice's row is several times as large as one from its end,
// and a cluster that has shrunk may be unable to hold it. So a job that could go on under another
// plan keeps its last narrow checkpoint beside a wide one.
// See journal/decisions/following-the-cluster.md.
#pragma once

#include <span>

#include "schedule/coordinator/claim.h"

namespace harrow::schedule {

Bytes bytes_in(const Manifest& manifest);

// The furthest of `others`, which are of the same slot, that could stand in for `wide`: it lies
// between two operations, and has at most half of the bytes and at least half of the steps.
const Manifest* narrow_stand_in(const Manifest& wide, std::span<const Manifest* const> others);

// Takes them out of a plan's checkpoints.
Manifests take_stand_ins(Manifests& manifests);

}  // namespace harrow::schedule
