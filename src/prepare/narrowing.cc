#include "prepare/narrowing.h"

#include <algorithm>

#include "base/version.h"
#include "prepare/tunables.h"
#include "tensor/narrow.h"

namespace harrow {
namespace {

// Only a check in doubles measures the rounding, and no seal survives it. Format 9 has narrowed
// no plan in sectors, and its nodes would send the zeros that pad their pieces.
bool can_narrow(const Plan& plan) {
  const Checks& checks = plan.checks;
  return checks.runs.size() >= kNarrowRuns && checks.runs[0] == Rounding::kPlain &&
         checks.runs[1] == Rounding::kPerturbed && !checks.audited &&
         !checks.goal.verify.has_value() && checks.goal.tolerance >= AccuracyGoal().tolerance &&
         plan.program.environments.empty() &&
         (plan.program.sector_phases.empty() || active_format() >= 10);
}

// A second plan has its own copy of the leaves, and the narrow runs' sums stay while it runs.
bool has_room_for_second_plan(const Plan& plan, Bytes leaves, const Planning& planning) {
  const std::uint32_t runs = plan.checks.runs.size() + kNarrowRuns;
  return leaves * kLeastTrafficPerLeafByte <= plan.prediction.bytes_sent &&
         2 * leaves <= planning.room_for_leaves(plan.gang_size) &&
         (!planning.sum_disks ||
          runs_that_fit(plan, kNarrowRuns, runs, *planning.sum_disks) == runs);
}

// All of a node's threads narrow, and one widens.
ClusterProfile with_narrow_links(ClusterProfile profile) {
  const double converting = (1 + 1.0 / profile.threads) / kNarrowingRate;
  for (const auto link : {&Rates::network_bytes_per_node, &Rates::network_bytes_per_link}) {
    double& rate = profile.rates.*link;
    rate = 1 / (kNarrowGroupBytes / (kWideGroupBytes * rate) + converting);
  }
  return profile;
}

// Multiplies send whole doubles in any case.
bool is_mostly_phases(const Program& program) {
  double lead = 0;
  for (const Operation& operation : program.operations)
    lead +=
        std::holds_alternative<Multiply>(operation.action) ? -operation.seconds : operation.seconds;
  return lead > 0;
}

}  // namespace

void narrow_if_faster(PreparedJob& job, const Path& leaf_file, const Planning& planning) {
  if (!planning.spans_hosts || job.if_in_doubt || !can_narrow(job.plan) ||
      !is_mostly_phases(job.plan.program) ||
      !has_room_for_second_plan(job.plan, File::open(leaf_file).size(), planning)) {
    return;
  }
  const ClusterProfile profile = planning.profile_for(job.plan.gang_size);
  const Prediction whole = job.plan.prediction;
  retime(job.plan, with_narrow_links(profile));
  if (!is_faster(job.plan.prediction, whole, planning, kLeastGainOfNarrowing))
    return retime(job.plan, profile);

  job.if_in_doubt = {.exact = true};
  job.plan.checks.narrow = true;
  Checks& checks = job.plan.checks;
  std::fill_n(checks.runs.begin() + 2, kNarrowRuns - 2, checks.runs[1]);
  checks.runs.resize(kNarrowRuns);
  checks.loud_run = std::min(checks.loud_run, LoudRun::kIfAmplified);  // Then it falls back.
}

}  // namespace harrow
