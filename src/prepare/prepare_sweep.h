// The plan of a job with readings (plan/sweep/readings.h) or eigenvalues (plan/krylov/product.h).
// Its network runs as it was given, since any other form would renumber the leaves.
#pragma once

#include "prepare/planning.h"

namespace harrow {

// Throws Refused for an option that a sweep cannot follow, or while the cluster may have a node
// that would misread its plan.
Plan prepare_sweep(const Network& network, const std::optional<LeafFile>& leaf_file,
                   Submission submission, const Planning& planning);

}  // namespace harrow
