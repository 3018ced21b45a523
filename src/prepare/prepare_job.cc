#include "prepare/prepare_job.h"

#include <map>

#include "base/version.h"
#include "execute/accuracy/accuracy.h"
#include "execute/accuracy/bound.h"
#include "execute/accuracy/problems.h"
#include "execute/accuracy/seed.h"
#include "network/outer_products.h"
#include "prepare/certified_circuits.h"
#include "prepare/forms.h"
#include "prepare/narrowing.h"
#include "prepare/precision.h"
#include "prepare/prepare_samples.h"
#include "prepare/prepare_sweep.h"
#include "prepare/tunables.h"

namespace harrow {
namespace {

// Several forms of a job may turn out to be the network as it was given.
Planning remembering_refusals(Planning planning) {
  planning.search = [search = planning.search,
                     refusals = std::make_shared<std::map<Digest, std::exception_ptr>>()](
                        const Network& network, const PlanRequest& request) {
    const auto key = [&] { return plan_key(network, {}, plan_options(request, network)); };
    if (!refusals->empty()) {
      if (const auto found = refusals->find(key()); found != refusals->end())
        std::rethrow_exception(found->second);
    }
    try {
      return search(network, request);
    } catch (const Refused&) {
      refusals->emplace(key(), std::current_exception());
      throw;
    }
  };
  return planning;
}

// Nodes of format 9 refuse a plan that has a field of format 10.
bool may_use_format_10(const Planning& planning) {
  return active_format() >= 10 || planning.profile_for(1).embedded;
}

// `leaf_file` is the plan's by now. `is_count` tells of the leaves as they were given.
void finish_checks(PreparedJob& job, const LeafFile& leaf_file, bool is_count,
                   const Planning& planning) {
  Checks& checks = job.plan.checks;
  if (checks.assurance == Assurance::kMeasured) checks.seed = seed_of_leaves(leaf_file);
  if (!may_use_format_10(planning)) return;
  checks.has_whole_terms = is_count && !job.has_split_terms;
  checks.gauges_every_kind = true;
  // A real form may load these as their marginals, whose product would not have their gauge.
  if (!job.plan.given_network.empty())
    checks.leaves_without_gauge = find_outer_products(job.plan.network, leaf_file);
}

}  // namespace

PreparedJob prepare_job(Network network, std::optional<LeafFile> leaf_file, const Submission& given,
                        const Planning& planning) {
  const bool has_wide_remedy = may_go_wide(network, given);
  // A check's estimate covers the rounding of the entries, and a certificate does not.
  const bool tries_proof = !given.constraints.exact && !given.constraints.unproved &&
                           !may_have_rounded_entries(network, given);
  const Submission submission = in_its_precision(network, given);
  if (planning.sum_disks) require_room_for_result(network, *planning.sum_disks);
  const bool is_count = leaf_file && all_counts(*leaf_file);
  if (submission.plan.is_sweep()) {
    PreparedJob job{prepare_sweep(network, leaf_file, submission, planning)};
    if (leaf_file) finish_checks(job, *leaf_file, is_count, planning);
    return job;
  }
  if (network.sample_index) {
    const auto plan_one = [](const Network& one, const Submission& request, const Planning& with) {
      return plan_as_given(one, std::nullopt, request, with);
    };
    PreparedJob job =
        prepare_samples(std::move(network), leaf_file, submission, planning, plan_one);
    if (leaf_file)
      finish_checks(job, leaf_file->with_identity(job.plan.leaf_identity), is_count, planning);
    return job;
  }
  if (!leaf_file) return {plan_as_given(network, leaf_file, submission, planning)};

  const std::vector<std::uint32_t> problem_axes = find_problem_axes(network);
  // The sums of a job's first plan stay on the disks while a second one runs.
  const bool is_second = given.constraints.exact;
  PreparedJob job = plan_best_form(std::move(network), *leaf_file, submission,
                                   remembering_refusals(with_share_of_disks(
                                       planning, is_second ? 1 - kRoundedSplitShareOfDisk : 1)));
  job.plan.leaf_identity = leaf_file->identity;
  job.plan.checks.problem_axes = problem_axes;
  finish_checks(job, *leaf_file, is_count, planning);
  if (tries_proof) certify_if_cheaper(job, *leaf_file, submission, planning);
  if (!submission.constraints.exact) narrow_if_faster(job, leaf_file->path, planning);
  HARROW_CHECK(is_wide(job.plan.program.element) == submission.constraints.wide);
  require_within(submission.constraints, job.plan);
  if (has_wide_remedy && !job.if_in_doubt) job.if_in_doubt = wide_after(job.plan);
  return job;
}

}  // namespace harrow
