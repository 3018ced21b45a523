#include "prepare/planning.h"

#include <bit>
#include <utility>

#include "base/codec.h"
#include "execute/accuracy/accuracy.h"
#include "prepare/tunables.h"

namespace harrow {

Digest plan_key(const Network& network, const ClusterProfile& profile, const PlanOptions& options) {
  DigestStream key;
  for (const std::string& part :
       {encode(network.inputs), encode(network.output), encode(network.sizes),
        encode(network.element), encode(profile), encode(options)}) {
    key.add(bytes_of(part));
  }
  return key.finish();
}

Bytes planning_need(const Network& network) {
  Bytes need = network.inputs.size() * kPlanningBytesPerTensor;
  for (const Indices& axes : network.inputs) {
    for (IndexId index : axes) {
      const int most_modes = std::bit_width(network.sizes[index]) - 1;
      need += kPlanningBytesPerAxis + std::max(most_modes - 2, 0) * kPlanningBytesPerFurtherMode;
    }
  }
  return need;
}

Planning with_share_of_disks(Planning planning, double share) {
  if (planning.sum_disks) {
    for (Bytes& room : planning.sum_disks->room) room *= share;
    for (Bytes& room : planning.sum_disks->absent) room *= share;
  }
  return planning;
}

bool is_faster(const Prediction& one, const Prediction& other, const Planning& planning,
               double factor) {
  return factor * one.time < other.time || (planning.share < 1 && factor * one.work < other.work);
}

// The search knows nothing of the disks. If they ask for a larger gang than it had in mind, the
// blocks may be too few for that gang, and the same order is laid out again.
Plan find_plan(const Network& network, PlanRequest request, const Planning& planning) {
  Plan plan = planning.search(network, request);
  if (!planning.disks || request.gang_size) return plan;
  const ClusterProfile profile = planning.profile_for(plan.gang_size);
  request.gang_size = planning.disks->gang_to_lay_out_for(plan, profile);
  if (!request.gang_size) return plan;

  const Rank needed = planning.disks->nodes_needed(plan, profile);
  request.path = plan.path;
  const std::string first =
      encode_plan(std::exchange(plan, {}));  // To leave the search its memory.
  try {
    Plan second = planning.search(network, request);
    if (planning.disks->nodes_needed(second, profile) < needed) return second;
  } catch (const Refused&) {
    return decode_plan(first);  // It still runs.
  }
  return decode_plan(first);
}

PlanRequest with_symmetry(PlanRequest request, const Network& network,
                          const std::optional<LeafFile>& leaf_file) {
  if (leaf_file && request.symmetry != false && !request.found_symmetry)
    request.found_symmetry = find_symmetry(network, *leaf_file);
  return request;
}

Plan finish_plan(Plan plan, const std::function<Checks(const Plan&)>& checks_for,
                 const Submission& submission, const Planning& planning) {
  // The runs decide how long the ranges must be, and longer sums may need other checks.
  for (std::uint64_t checked = 0; checked != plan.slices_per_range;) {
    checked = plan.slices_per_range;
    plan.checks = checks_for(plan);
    if (planning.sum_disks) fit_sums(plan, least_runs(plan.checks), *planning.sum_disks);
  }
  if (planning.sum_disks) {
    keep_runs(plan.checks, runs_that_fit(plan, least_runs(plan.checks), plan.checks.runs.size(),
                                         *planning.sum_disks));
  }

  const ClusterProfile profile = planning.profile_for(plan.gang_size);
  if (planning.disks) planning.disks->fit(plan, profile, submission.plan.gang_size.has_value());
  if (planning.rates_measured && !submission.plan.gang_size) keep_resume_promise(plan, profile);
  if (plan.prediction.flops >= planning.least_flops_to_time) retime(plan, profile);
  return plan;
}

Plan plan_as_given(const Network& network, const std::optional<LeafFile>& leaf_file,
                   const Submission& submission, const Planning& planning) {
  const auto checks_for = [&](const Plan& plan) {
    return choose_checks(plan, leaf_file, submission.accuracy);
  };
  return finish_plan(
      find_plan(network, with_symmetry(submission.plan, network, leaf_file), planning), checks_for,
      submission, planning);
}

}  // namespace harrow
