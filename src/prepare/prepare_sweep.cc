#include "prepare/prepare_sweep.h"

#include "base/error.h"

namespace harrow {

Plan prepare_sweep(const Network& network, const std::optional<LeafFile>& leaf_file,
                   Submission submission, const Planning& planning) {
  PlanRequest& request = submission.plan;
  if (request.environments || request.path || !request.sliced_indices.empty() ||
      request.min_slices > 1 || request.max_width || request.symmetry == true) {
    throw Refused(
        "a job with readings or eigenvalues can have no environments, path, slices or symmetry");
  }
  if (request.asks_for_eigenvalues() && !request.readings.empty())
    throw Refused("a job can have readings or eigenvalues, but not both");
  if (!request.legend.empty() && request.readings.empty())
    throw Refused("only a job with readings can have a legend");
  request.symmetry = false;
  // A search subtracts, so the signs of its leaves say nothing about its error.
  Plan plan =
      plan_as_given(network, request.eigenvalues ? std::nullopt : leaf_file, submission, planning);
  plan.program.legend = request.legend;
  if (leaf_file) plan.leaf_identity = leaf_file->identity;
  return plan;
}

}  // namespace harrow
