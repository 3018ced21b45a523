// The whole job in this process: the same executor, with a gang of one.
#pragma once

#include "execute/accuracy/accuracy.h"
#include "execute/executor.h"
#include "tensor/workers.h"

namespace harrow {

struct EmbeddedResult {
  ResultSummary summary = ResultSummary();
  Accuracy accuracy;
  std::uint32_t runs = 1;
  ExecutionStats stats;                     // Of all runs.
  std::vector<std::uint32_t> further_runs;  // Those that a doubt has called for.
};

// Does one run's tasks, and returns their fingerprints.
using MakeRun = std::function<std::vector<Checksum>(std::span<RangeTask> tasks)>;

// Has as many runs made as the plan's checks need, of one network or one sample. It gives no stats.
// Given `side_by_side`, those make the first runs.
EmbeddedResult run_until_judged(const Plan& plan, const MakeRun& make_run, const Path& leaf_file,
                                const Path& result_file, const Path& scratch_folder,
                                Workers* side_by_side = nullptr);

// Makes as many runs as the plan's checks need. Writes the mantissa to `result_file`, and scratch
// files beside it. If the thread has SpareThreads, two runs may call the supervisor at once.
EmbeddedResult run_embedded(const Plan& plan, const ClusterProfile& profile, const Path& leaf_file,
                            const Path& result_file, Supervisor* supervisor = nullptr);

}  // namespace harrow
