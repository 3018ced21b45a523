// The entry point of accuracy: every result's error is bounded or measured, unless the user says
// otherwise. docs/accuracy.md is the user's view.
//
// choose_checks() lists the runs that a job may need, once, when the job is prepared. When the
// first of them are done, conclude() either gives the result with its error or asks for one more.
//
//   A network without negative or complex numbers cannot cancel, so the count of its roundings
//   bounds its error (bound.h). One run is enough, unless the job is so large that a processor may
//   well err in it.
//
//   Any other network is run again from perturbed leaves (perturbation.h). That run is in doubles,
//   so that its distance from the answer contains the answer's own error, whatever caused that. If
//   that leaves the answer a thousand times better than the tolerance asks, it passes. If not,
//   further runs narrow that margin until it passes or no longer can (verdict.h). A job that may
//   have shrunk a sector has a loud run too.
//
//   A network whose tensors were split with rounding is not quite the user's. Its checks are pairs
//   of runs in doubles, whose mean is the user's network's value plus noise
//   (network/shifted_halves.h). If they leave a doubt, the job falls back to whole tensors.
//
//   Every check adds noise where it underflows, and so measures that loss too (tensor/dither.h). If
//   a network without negative numbers underflows, two runs that round upward and downward enclose
//   its exact value.
#pragma once

#include <functional>
#include <optional>

#include "base/file.h"
#include "execute/accuracy/verdict.h"
#include "execute/sum_file.h"
#include "network/leaf_file.h"
#include "plan/plan.h"

namespace harrow {

// Whether checksums can follow its first run, at a fair cost.
bool can_audit(const Plan& plan);

// Reads the leaves through. Without them it assumes the usual case, that some are negative.
Checks choose_checks(const Plan& plan, const std::optional<LeafFile>& leaf_file,
                     const AccuracyGoal& goal);

// For a plan whose leaf file has shifted copies.
Checks shifted_checks(const Plan& plan, const AccuracyGoal& goal);

// For a job whose disks cannot hold the sums of all its runs. With fewer, a doubt ends sooner in an
// alarm. At least least_runs() must be kept.
std::uint32_t least_runs(const Checks& checks);
void keep_runs(Checks& checks, std::uint32_t most);

struct Conclusion {
  ResultSummary summary;
  AccuracyVerdict verdict;
};

// The sum files of one run.
using RunSums = std::function<SumFiles(std::uint32_t run)>;

// Adds up the plan's first runs and the `further_runs`: the answer into `result_file`, and the
// others in turn into `scratch_file`. The same sums always give the same verdict, so it may be
// repeated after a failure.
// It reads the leaf file only if the plan has a `given_network`.
Conclusion conclude(const Plan& plan, const std::vector<std::uint32_t>& further_runs,
                    const RunSums& sums, const Path& leaf_file, const Path& result_file,
                    const Path& scratch_file);

}  // namespace harrow
