// The rehearsal: the narrow parts of a plan's tree, contracted twice before the job is accepted.
//
// It is a true second run of those parts, unsliced, so it sees any loss in them. That covers a thin
// network that is only large by its slices, and a thin tail or factor of a wide one.
#pragma once

#include "network/leaf_file.h"
#include "plan/plan.h"

namespace harrow {

// The most by which an error grew, beside the signal. It stops early beyond kSuspectAmplification.
// A step that is too large or beyond `multiply_adds` is left out, with all that depends on it.
double rehearse(const Network& network, const SsaPath& path, LeafReader& leaves,
                double multiply_adds);

}  // namespace harrow
