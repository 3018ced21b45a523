#include "node/accept/prepare_samples.h"

#include <bit>
#include <cmath>

#include "execute/accuracy/accuracy.h"
#include "execute/accuracy/problems.h"
#include "plan/layout/gang_size.h"
#include "plan/order/tunables.h"
#include "plan/samples/schedule.h"
#include "plan/samples/tunables.h"

namespace harrow {
namespace {

void sort_leaves(const Network& network, const Samples& samples, LeafFile& leaf_file,
                 const Planning& planning) {
  const TemporaryFolder scratch(leaf_file.path.parent_path());
  const LeafFile sorted = LeafFile::fresh(scratch.path() / "sorted");
  sort_by_sample(network, samples, leaf_file, sorted,
                 std::min(planning.memory.value_or(UINT64_MAX) / 2, sampling::kSortingBytes));
  leaf_file.replace_with(sorted);
}

// The search sees one sample, and would give up long before it has paid for all. The budget is part
// of the plan cache's key, so it is a power of two.
std::optional<double> deserved_seconds(const Plan& plan, std::uint64_t count,
                                       const Planning& planning) {
  const ClusterProfile profile = planning.profile_for(plan.gang_size);
  const double threads = layout::count_gangs(profile, 1, count) * profile.threads;
  const Seconds deserved = order::kBudgetShare * count * work_of_sample(plan, profile) / threads;
  if (must_spread(plan, profile) || deserved < sampling::kLeastSecondSearch) return std::nullopt;
  return std::exp2(std::ilogb(std::min(deserved, sampling::kLongestSecondSearch).count()));
}

}  // namespace

Plan prepare_samples(Network network, std::optional<LeafFile> leaf_file, Submission submission,
                     Planning planning, const PlanOneSample& plan_one) {
  const Samples samples = take_samples(network, find_problem_axes(network));
  if (submission.plan.environments && !samples.output_axes.empty()) {
    throw Refused("environments are derivatives of a number, but the network has open indices");
  }
  if (leaf_file) sort_leaves(network, samples, *leaf_file, planning);

  const std::optional<SumDisks> sum_disks = std::exchange(planning.sum_disks, std::nullopt);
  submission.plan.samples = std::bit_floor(std::min(samples.count(), sampling::kMostTasks));
  submission.accuracy.probe = false;
  Plan plan = plan_one(network, submission, planning);
  if (!submission.plan.planning_seconds && !submission.plan.path) {
    submission.plan.planning_seconds = deserved_seconds(plan, samples.count(), planning);
    if (submission.plan.planning_seconds) {
      plan = {};
      plan = plan_one(network, submission, planning);
    }
  }

  const ClusterProfile profile = planning.profile_for(plan.gang_size);
  plan.sampling = {.samples = samples, .spread = must_spread(plan, profile)};
  choose_ranges_of_sample(plan, profile);
  plan.checks = choose_checks(plan, leaf_file, submission.accuracy);
  retime(plan, profile);
  schedule_samples(plan, profile);
  if (sum_disks) {
    require_room_for_sums(plan, least_runs(plan.checks), *sum_disks);
    keep_runs(plan.checks,
              runs_that_fit(plan, least_runs(plan.checks), plan.checks.runs.size(), *sum_disks));
  }
  if (leaf_file) plan.leaf_identity = leaf_file->identity;
  return plan;
}

}  // namespace harrow
