#include "node/accept/splitting.h"

#include "network/diagonals.h"
#include "network/split_tensors.h"
#include "node/accept/planning_memory.h"
#include "node/tunables.h"

namespace harrow {
namespace {

// These requests refer to the tensors as the user gave them, so none may be split.
bool shapes_the_plan(const PlanRequest& request) {
  return request.path || !request.sliced_indices.empty() || request.min_slices > 1 ||
         request.max_width || request.gang_size || request.environments;
}

// No further run can see what a split has rounded away, so a checked job splits only exactly.
double most_change(const AccuracyGoal& goal) {
  const bool may_round = goal.verify == false && goal.tolerance >= AccuracyGoal().tolerance;
  return may_round ? kMostSplitChange : 0;
}

// Rough orders can be ten times off, and yet no margin is asked for. Every order of the whole
// network is also one of the split network, so a needless split costs little, and a missed one
// much.
bool is_cheaper(const Network& split, const Network& whole, std::stop_token stop) {
  const PlanOptions options{.objective = Objective::kFlops};
  const double flops = rough_plan(whole, {}, options, stop).flops;
  return flops > kLeastFlopsToSplit && rough_plan(split, {}, options, stop).flops < flops;
}

}  // namespace

// No order is dearer for it, so there is nothing to compare.
Network with_diagonals_joined(Network network, const Path& leaf_file,
                              const Submission& submission) {
  if (submission.whole_tensors || shapes_the_plan(submission.plan)) return network;
  std::optional<Network> joined = join_diagonals(network, leaf_file);
  return std::move(joined ? *joined : network);
}

Network split_if_cheaper(Network network, const Path& leaf_file, const Submission& submission,
                         Bytes memory, std::stop_token stop) {
  if (submission.whole_tensors || shapes_the_plan(submission.plan)) return network;
  const TemporaryFolder scratch(leaf_file.parent_path());
  const Path split_file = scratch.path() / "split";
  std::optional<Network> split =
      split_tensors(network, leaf_file, split_file, most_change(submission.accuracy));
  if (!split || planning_need(*split) > memory || !is_cheaper(*split, network, stop)) {
    return network;
  }
  std::filesystem::rename(split_file, leaf_file);
  return std::move(*split);
}

}  // namespace harrow
