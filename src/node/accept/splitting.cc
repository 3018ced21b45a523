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

// A rounded split raises the estimate to about a hundredth of the usual tolerance.
bool wants_every_digit(const Submission& submission) {
  return submission.verify || submission.tolerance < Submission().tolerance;
}

bool is_far_cheaper(const Network& split, const RoughOrder& whole, std::stop_token stop) {
  return whole.flops > kCheapFlops &&
         kLeastSplitGain * rough_order(split, stop).flops < whole.flops;
}

// No second run can repeat what a split has rounded away. So where one is relied on to see every
// loss of digits, or where much loss is suspected, splits must be exact.
std::optional<SplitNetwork> split_safely(const Network& network, const Path& leaf_file,
                                         const Path& split_file, double most_change, Bytes memory,
                                         std::stop_token stop) {
  std::optional<SplitNetwork> split = split_tensors(network, leaf_file, split_file, most_change);
  if (!split || planning_need(split->network) > memory) return std::nullopt;
  const RoughOrder whole = rough_order(network, stop);
  if (!is_far_cheaper(split->network, whole, stop)) return std::nullopt;
  if (split->total_change == 0 || may_round_leaves(network, whole.path, leaf_file)) return split;
  split.reset();
  return split_safely(network, leaf_file, split_file, 0, memory, stop);
}

}  // namespace

ChosenNetwork split_if_cheaper(Network network, const Path& leaf_file, const Submission& submission,
                               Bytes memory, std::stop_token stop) {
  if (submission.whole_tensors || shapes_the_plan(submission.plan)) return {std::move(network)};
  const TemporaryFolder scratch(leaf_file.parent_path());
  const Path split_file = scratch.path() / "split";
  const double most_change = wants_every_digit(submission) ? 0 : kPerturbation;
  std::optional<SplitNetwork> split =
      split_safely(network, leaf_file, split_file, most_change, memory, stop);
  if (!split) return {std::move(network)};
  std::filesystem::rename(split_file, leaf_file);
  return {std::move(split->network), error_factor_for(split->tensors_split, split->total_change)};
}

}  // namespace harrow
