#include "prepare/prepare_samples.h"

#include <bit>
#include <cmath>

#include "execute/accuracy/accuracy.h"
#include "execute/accuracy/problems.h"
#include "plan/samples/schedule.h"
#include "plan/samples/tunables.h"
#include "prepare/splitting.h"

namespace harrow {
namespace {

// Uses the diagonals that all samples have, and splits shared tensors where that is exact.
SplitNetwork in_cheaper_form(Network network, LeafFile& leaf_file, const Submission& submission,
                             const Planning& planning) {
  network = with_diagonals_joined(std::move(network), leaf_file, submission);
  const TemporaryFolder scratch(leaf_file.path.parent_path());
  const LeafFile split_file = LeafFile::fresh(scratch.path() / "split");
  auto split = split_if_cheaper(network, leaf_file, split_file, submission, {},
                                planning.memory.value_or(UINT64_MAX), planning.stop);
  if (!split) return {std::move(network)};
  leaf_file.replace_with(split_file);
  return std::move(*split);
}

void sort_leaves(const Network& network, const Samples& samples, LeafFile& leaf_file,
                 const Planning& planning) {
  const TemporaryFolder scratch(leaf_file.path.parent_path());
  const LeafFile sorted = LeafFile::fresh(scratch.path() / "sorted");
  sort_by_sample(network, samples, leaf_file, sorted,
                 std::min(planning.memory.value_or(UINT64_MAX) / 2, sampling::kSortingBytes));
  leaf_file.replace_with(sorted);
}

// A search sees one sample, and gives up long before it has paid for all. So a long job gets
// several.
Plan best_of_searches(const Network& network, std::uint64_t count, Submission submission,
                      const Planning& planning, const PlanOneSample& plan_one) {
  Plan plan = plan_one(network, submission, planning);
  const ClusterProfile profile = planning.profile_for(plan.gang_size);
  PlanRequest& request = submission.plan;
  if (request.planning_seconds || request.path || must_spread(plan, profile)) return plan;
  Seconds least = work_of_sample(plan, profile);
  const Seconds run_time = static_cast<double>(count) * least;
  const Seconds search_time =
      sampling::kSearchTime + least +
      static_cast<double>(network.inputs.size()) * sampling::kSearchTimePerTensor;
  const double further =
      std::min(sampling::kSearchShare * run_time / search_time, sampling::kMostFurtherSearches);
  if (further < 1) return plan;

  // It is kept encoded, to leave the searches their memory.
  std::string best = encode_plan(std::exchange(plan, {}));
  for (int search = 1; search <= further; ++search) {
    request.objective = search % 2 == 1 ? Objective::kFlops : Objective::kTime;
    ++request.seed;
    try {
      const Plan other = plan_one(network, submission, planning);
      if (must_spread(other, profile)) continue;
      if (const Seconds work = work_of_sample(other, profile); work < least) {
        least = work;
        best = encode_plan(other);
      }
    } catch (const Refused&) {
      continue;
    }
  }
  return decode_plan(best);
}

}  // namespace

PreparedJob prepare_samples(Network network, std::optional<LeafFile> leaf_file,
                            Submission submission, Planning planning,
                            const PlanOneSample& plan_one) {
  const std::vector<std::uint32_t> problem_axes = find_problem_axes(network);
  bool has_split_terms = false;
  if (leaf_file) {
    SplitNetwork cheaper = in_cheaper_form(std::move(network), *leaf_file, submission, planning);
    network = std::move(cheaper.network);
    has_split_terms = !cheaper.keeps_terms;
  }
  Samples samples = take_samples(network, problem_axes);
  samples.sorted = !planning.profile_for(1).embedded || needs_sorting(network, samples);
  if (submission.plan.environments && !samples.output_axes.empty()) {
    throw Refused("environments are derivatives of a number, but the network has open indices");
  }
  if (leaf_file && samples.sorted) sort_leaves(network, samples, *leaf_file, planning);

  const std::optional<SumDisks> sum_disks = std::exchange(planning.sum_disks, std::nullopt);
  submission.plan.samples = std::bit_floor(std::min(samples.count(), sampling::kMostTasks));
  submission.accuracy.probe = false;
  Plan plan = best_of_searches(network, samples.count(), submission, planning, plan_one);

  const ClusterProfile profile = planning.profile_for(plan.gang_size);
  plan.sampling = {.samples = samples, .spread = must_spread(plan, profile)};
  choose_ranges_of_sample(plan, profile);
  plan.checks = choose_checks(plan, leaf_file, submission.accuracy);
  // No member's arithmetic is taken on trust. Whole samples are repeated (samples/repeating.h).
  if (plan.sampling->spread && plan.checks.assurance == Assurance::kBounded &&
      !plan.checks.audited) {
    submission.accuracy.verify = true;
    plan.checks = choose_checks(plan, leaf_file, submission.accuracy);
  }
  retime(plan, profile);
  schedule_samples(plan, profile);
  if (sum_disks) {
    require_room_for_sums(plan, least_runs(plan.checks), *sum_disks);
    keep_runs(plan.checks,
              runs_that_fit(plan, least_runs(plan.checks), plan.checks.runs.size(), *sum_disks));
  }
  if (leaf_file) plan.leaf_identity = leaf_file->identity;
  return {.plan = std::move(plan), .has_split_terms = has_split_terms};
}

}  // namespace harrow
