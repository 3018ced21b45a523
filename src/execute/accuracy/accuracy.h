// The entry point of accuracy: every result's error is bounded or measured, unless the user says
// otherwise. docs/accuracy.md is the user's view.
//
// choose_checks() lists the runs that a job may need, once, when the job is prepared. When the
// first of them are done, conclude() either gives the result with its error or asks for one more.
//
//   A network without negative or complex numbers cannot cancel, so the count of its roundings
//   bounds its error, and one run is enough. If that run underflows anywhere, two more, which
//   round upward and downward, enclose the exact value.
//
//   Any other network is run again with different roundings (perturbation.h). If the two agree a
//   thousand times better than the tolerance asks, the answer passes. If not, further runs narrow
//   that margin until it passes or no longer can (verdict.h).
#pragma once

#include <functional>
#include <optional>

#include "base/file.h"
#include "execute/sum_file.h"
#include "plan/plan.h"

namespace harrow {

// Reads the leaves through. Without them it assumes the usual case, that some are negative.
Checks choose_checks(const Plan& plan, const std::optional<Path>& leaf_file,
                     const AccuracyGoal& goal);

struct CheckedResult {
  ResultSummary summary;
  Accuracy accuracy;
};

// The sum files of one run. Runs are asked for in order.
using RunSums = std::function<SumFiles(std::uint32_t run)>;

// Adds up each of the first `runs` runs: the answer into `result_file`, and the others in turn into
// `scratch_file`. Returns nothing if the plan's next run is needed. The same sums always give the
// same outcome, so it may be repeated after a failure.
std::optional<CheckedResult> conclude(const Plan& plan, std::uint32_t runs, const RunSums& sums,
                                      const Path& result_file, const Path& scratch_file);

}  // namespace harrow
