// The whole job in this process: the same executor, with a gang of one.
//
// Threads share a small slice badly, so a sliced job has several executors, each with some of the
// threads and a pool of its own. They take ranges in turn, which are still added in a fixed order.
#pragma once

#include "execute/accuracy/accuracy.h"
#include "execute/executor.h"

namespace harrow {

struct EmbeddedResult {
  ResultSummary summary;
  Accuracy accuracy;
  std::uint32_t runs = 1;
  ExecutionStats stats;  // Of all runs. The time of each is that of its slowest executor.
};

// How many executors share the profile's threads and memory. It divides the threads.
unsigned count_executors(const Plan& plan, const ClusterProfile& profile);

// Makes as many runs as the plan's checks need. Writes the mantissa to `result_file`, and scratch
// files beside it.
EmbeddedResult run_embedded(const Plan& plan, const ClusterProfile& profile, const Path& leaf_file,
                            const Path& result_file);

}  // namespace harrow
