// The whole job in this process: the same executor, with a gang of one.
#pragma once

#include "execute/accuracy/accuracy.h"
#include "execute/executor.h"

namespace harrow {

struct EmbeddedResult {
  ResultSummary summary;
  Accuracy accuracy;
  std::uint32_t runs = 1;
  ExecutionStats stats;  // Of all runs.
};

// Makes as many runs as the plan's checks need. Writes the mantissa to `result_file`, and scratch
// files beside it.
EmbeddedResult run_embedded(const Plan& plan, const ClusterProfile& profile, const Path& leaf_file,
                            const Path& result_file);

}  // namespace harrow
