// The whole job in this process: the same executor, with a gang of one.
#pragma once

#include "execute/executor.h"
#include "execute/sum_file.h"

namespace harrow {

struct EmbeddedResult {
  ResultSummary summary;
  ExecutionStats stats;
};

// Writes the mantissa to `result_file`, and scratch files beside it.
EmbeddedResult run_embedded(const Plan& plan, const Path& leaf_file, const Path& result_file,
                            unsigned threads, Rounding rounding = Rounding::kPlain);

}  // namespace harrow
