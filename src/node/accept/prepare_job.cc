#include "node/accept/prepare_job.h"

#include <limits>
#include <utility>

#include "base/codec.h"
#include "execute/accuracy/accuracy.h"
#include "network/outer_products.h"
#include "node/accept/real_norms.h"
#include "node/accept/splitting.h"

namespace harrow {
namespace {

Plan plan_cheapest_form(Network network, const std::optional<Path>& leaf_file,
                        const Submission& submission, const Planning& planning) {
  if (!leaf_file) return planning.search(network, submission.plan);
  const Bytes memory = planning.memory.value_or(std::numeric_limits<Bytes>::max());
  network = split_if_cheaper(std::move(network), *leaf_file, submission, memory, planning.stop);
  std::optional<RealNetwork> real = make_real_if_cheaper(network, *leaf_file, submission, planning);
  if (!real) return planning.search(network, submission.plan);

  network.labels.clear();
  const std::string given = submission.plan.environments ? encode(network) : "";
  network = {};
  PlanRequest request = submission.plan;
  request.path = std::move(real->path);
  if (request.environments) request.outer_products = find_outer_products(real->network, *leaf_file);
  Plan plan = planning.search(real->network, request);
  plan.complex_result = real->complex_result;
  plan.given_network = given;
  return plan;
}

}  // namespace

Plan prepare_job(Network network, const std::optional<Path>& leaf_file,
                 const Submission& submission, const Planning& planning) {
  if (planning.sum_disks) require_room_for_result(network, *planning.sum_disks);
  Plan plan = plan_cheapest_form(std::exchange(network, {}), leaf_file, submission, planning);
  // The leaves of a norm's real form were rounded, so its error is measured whatever their signs.
  const std::optional<Path> exact_leaves =
      plan.complex_result == ComplexResult::kNone ? leaf_file : std::nullopt;
  // The runs decide how long the ranges must be, and longer sums may need other checks.
  for (std::uint64_t checked = 0; checked != plan.slices_per_range;) {
    checked = plan.slices_per_range;
    plan.checks = choose_checks(plan, exact_leaves, submission.accuracy);
    if (planning.sum_disks) fit_sums(plan, least_runs(plan.checks), *planning.sum_disks);
  }
  if (planning.sum_disks) {
    keep_runs(plan.checks, runs_that_fit(plan, plan.checks.runs.size(), *planning.sum_disks));
  }

  const ClusterProfile profile = planning.profile_for(plan.gang_size);
  if (planning.disks) planning.disks->fit(plan, profile, submission.plan.gang_size.has_value());
  if (planning.rates_measured && !submission.plan.gang_size) keep_resume_promise(plan, profile);
  retime(plan, profile);
  return plan;
}

}  // namespace harrow
