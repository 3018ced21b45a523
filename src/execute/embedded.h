// The whole job in this process: the same executor, with a gang of one.
//
// Threads share a small slice badly, so a sliced job has several executors, each with some of the
// threads and a pool of its own. They take ranges in turn, which are still added in a fixed order.
#pragma once

#include "execute/executor.h"
#include "execute/sum_file.h"

namespace harrow {

struct EmbeddedResult {
  ResultSummary summary;
  ExecutionStats stats;  // Flops are summed over the executors, and the time is the longest's.
};

// How many executors share the profile's threads and memory. It divides the threads.
unsigned count_executors(const Plan& plan, const ClusterProfile& profile);

// Writes the mantissa to `result_file`, and scratch files beside it.
EmbeddedResult run_embedded(const Plan& plan, const ClusterProfile& profile, const Path& leaf_file,
                            const Path& result_file, Rounding rounding = Rounding::kPlain);

}  // namespace harrow
