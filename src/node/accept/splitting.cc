#include "node/accept/splitting.h"

#include "execute/checks/tunables.h"
#include "network/split_tensors.h"
#include "node/accept/planning_memory.h"
#include "node/tunables.h"

namespace harrow {
namespace {

// Such requests speak of the network as the user gave it.
bool shapes_the_plan(const PlanRequest& request) {
  return request.path || !request.sliced_indices.empty() || request.min_slices > 1 ||
         request.max_width || request.gang_size;
}

// No second run can repeat what a split has rounded away. So where one is relied on to see every
// loss of digits, or where much loss is suspected, splits must be exact.
std::optional<SplitNetwork> split_safely(const Network& network, const Path& leaf_file,
                                         const Path& split_file, const Submission& submission) {
  std::optional<SplitNetwork> split =
      split_tensors(network, leaf_file, split_file, submission.verify ? 0 : kPerturbation);
  if (!split || split->total_change == 0 || may_round_leaves(network, leaf_file)) return split;
  split.reset();
  return split_tensors(network, leaf_file, split_file, 0);
}

bool is_far_cheaper(const Network& split, const Network& whole, std::stop_token stop) {
  const double flops = rough_flops(whole, stop);
  return flops > kCheapFlops && kLeastSplitGain * rough_flops(split, stop) < flops;
}

}  // namespace

ChosenNetwork split_if_cheaper(Network network, const Path& leaf_file, const Submission& submission,
                               Bytes memory, std::stop_token stop) {
  if (submission.whole_tensors || shapes_the_plan(submission.plan)) return {std::move(network)};
  const TemporaryFolder scratch(leaf_file.parent_path());
  const Path split_file = scratch.path() / "split";
  std::optional<SplitNetwork> split = split_safely(network, leaf_file, split_file, submission);
  if (!split || planning_need(split->network) > memory ||
      !is_far_cheaper(split->network, network, stop)) {
    return {std::move(network)};
  }
  std::filesystem::rename(split_file, leaf_file);
  return {std::move(split->network), error_factor_for(split->tensors_split, split->total_change)};
}

}  // namespace harrow
