// Without a cluster, a few large tensors need no plan, pool or sums: they are read where they lie,
// and the result is written where it stays. Two of them are a batch of products of matrices. Where
// there are few terms, up to four take plain loops (loop_nest.h).
//
// Nor do they need a second run. In a product of matrices no term of an entry is rounded more than
// n times, and by Cauchy and Schwarz the terms' sizes add up to at most the norm of its row times
// that of its column. So the error is bounded, signs or not, for each of the batch by itself. The
// sums of the result's rows audit the processor.
//
// This way can only let a job pass. In any doubt the job is planned and checked like any other.
#pragma once

#include <optional>

#include "execute/embedded.h"

namespace harrow {

// None for any other network, after a doubt, or if the scratch volume of `result_file` lacks
// memory.
std::optional<EmbeddedResult> multiply_directly(const Network& network, const LeafFile& leaf_file,
                                                const AccuracyGoal& goal, const Path& result_file,
                                                Supervisor& supervisor);

}  // namespace harrow
