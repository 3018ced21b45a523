#include "prepare/splitting.h"

#include "network/diagonals.h"
#include "network/samples.h"
#include "plan/order/deep_splits.h"
#include "prepare/planning.h"
#include "prepare/tunables.h"

namespace harrow {
namespace {

// Of one sample at a time, if it has any. Their index would mislead the search.
double rough_flops(const Network& network, const std::stop_token& stop) {
  if (!network.sample_index) {
    return rough_plan(network, {}, {.objective = Objective::kFlops}, stop).flops;
  }
  Network one = network;
  const auto count = static_cast<double>(take_samples(one, {}).count());
  return count * rough_flops(one, stop);
}

// Rough orders can be ten times off, and yet no margin is asked for. Every order of the whole
// network is also one of the split network, so a needless split costs little, and a missed one
// much.
bool is_cheaper(const Network& split, const Network& whole, std::stop_token stop) {
  if (whole.sample_index) {
    const double flops = rough_flops(whole, stop);
    return flops > kLeastFlopsToSplit && rough_flops(split, stop) < flops;
  }
  const RoughPlan rough = rough_plan(whole, {}, {.objective = Objective::kFlops}, stop);
  return rough.flops > kLeastFlopsToSplit &&
         !order::no_sweep_gains_by_split(whole, rough.path, split) &&
         rough_flops(split, stop) < rough.flops;
}

}  // namespace

bool must_stay_as_given(const Submission& submission) {
  const PlanRequest& request = submission.plan;
  return submission.whole_tensors || request.path || !request.sliced_indices.empty() ||
         request.min_slices > 1 || request.max_width || request.gang_size || request.environments;
}

// Joining makes no order more expensive, so the two networks need not be compared.
Network with_diagonals_joined(Network network, const LeafFile& leaf_file,
                              const Submission& submission) {
  if (must_stay_as_given(submission)) return network;
  std::optional<Network> joined = join_diagonals(network, leaf_file);
  return std::move(joined ? *joined : network);
}

// A split that rounds makes the error a few times larger, and its estimate about ten times. So it
// is not for those who ask for more than the usual care.
SplitRules split_rules(const Submission& submission) {
  const AccuracyGoal& goal = submission.accuracy;
  if (submission.constraints.exact || goal.verify == true ||
      goal.tolerance < AccuracyGoal().tolerance)
    return {};
  return {kMostSplitChange, goal.verify == false ? 0 : kShiftedPairs};
}

std::optional<SplitNetwork> split_if_cheaper(const Network& network, const LeafFile& leaf_file,
                                             const LeafFile& split_file,
                                             const Submission& submission, const SplitRules& rules,
                                             Bytes memory, std::stop_token stop) {
  if (must_stay_as_given(submission)) return std::nullopt;
  std::optional<SplitNetwork> split = split_tensors(network, leaf_file, split_file, rules);
  if (!split || planning_need(split->network) > memory ||
      !is_cheaper(split->network, network, stop)) {
    return std::nullopt;
  }
  if (is_wide(network.element)) split->network.element = in_wide(split->network.element);
  return split;
}

}  // namespace harrow
