// A network of two large tensors, without a cluster, is one product of matrices. It needs no plan,
// pool or sums: the kernel reads the tensors where they lie, and writes the result where it stays.
//
// Nor does it need a second run. No term of an entry is rounded more than n times, and by Cauchy
// and Schwarz the terms' sizes add up to at most the norm of its row times that of its column. So
// the error is bounded, signs or not. The sums of the result's rows audit the processor.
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
