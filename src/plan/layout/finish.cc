#include "plan/layout/finish.h"

#include <algorithm>
#include <cmath>

#include "plan/backward/differentiate.h"
#include "plan/checkpoint_places.h"
#include "plan/geometry.h"
#include "plan/layout/fit.h"
#include "plan/layout/gang_size.h"
#include "plan/layout/tunables.h"
#include "plan/liveness.h"

namespace harrow::layout {
namespace {

// Of what one slice adds to its range's sum, or of all environments.
double summed_elements(const Plan& plan) {
  const Value& result = plan.program.values[plan.program.result];
  double elements = elements_of(result.block_modes) * elements_of(result.modes);
  for (const Indices& axes : plan.program.environments)
    elements += count_elements(plan.network, axes);
  return elements;
}

std::uint64_t slices_per_range(const Plan& plan, const ModeTable& table,
                               const ClusterProfile& profile, unsigned slices_at_once) {
  const double gangs = std::max(1u, profile.nodes / plan.gang_size);
  const double sum_bytes = summed_elements(plan) * size_of(plan.program.element);
  const Seconds total = plan.slices * plan.prediction.slice_time;
  const double for_balance =
      std::min(kRangesPerGang * gangs, std::max(kRangesAlwaysAllowed, total / kShortRange));
  // Sums of different open slices are all part of the output, so they cost nothing extra. Others
  // are added up by one node. With n of them on as many gangs the job takes total / n + n * adding,
  // which is least at the root of total / adding.
  const Seconds adding(sum_bytes / std::min(profile.rates.disk_bytes_per_node,
                                            profile.rates.network_bytes_per_node));
  const double worth_adding = std::min(gangs, std::sqrt(total / adding));
  const double most = std::min(
      kMostRanges, std::max({table.open_slices(), worth_adding, kCheapSumBytes / sum_bytes}));
  const double ranges = std::clamp(std::max(for_balance, total / kLongRange), 1.0, most);
  const std::uint64_t period = plan.program.operations[plan.program.invariant_operations].period;
  const std::uint64_t even = divide_up(plan.slices, static_cast<std::uint64_t>(ranges));
  return std::min(plan.slices, round_up(even, period * slices_at_once));
}

std::vector<Multiply*> multiplies_of(Program& program) {
  std::vector<Multiply*> multiplies;
  for (Operation& operation : program.operations) {
    if (auto* multiply = std::get_if<Multiply>(&operation.action)) multiplies.push_back(multiply);
  }
  return multiplies;
}

// Spends memory that the plan's gang would leave idle on its multiplies' windows, so that more
// links are busy at once.
void widen_windows(Plan& plan, const ClusterProfile& profile, Rank most_needed) {
  if (!profile.memory || plan.gang_size == 1 || !has_multiply(plan.program)) return;
  const Rank most = std::max<Rank>(
      plan.min_nodes, std::min<Rank>(kWidenedShareOfGang * plan.gang_size, most_needed));
  const std::vector<Multiply*> multiplies = multiplies_of(plan.program);
  const auto elements = [&](ValueId id) { return whole_elements(plan.program.values[id]); };
  for (int doubling = 0; doubling < kWindowDoublings; ++doubling) {
    std::vector<std::uint64_t> before;
    for (Multiply* multiply : multiplies) {
      before.push_back(multiply->window_elements);
      multiply->window_elements =
          std::min(2 * before.back(), elements(multiply->left) + elements(multiply->right));
    }
    const std::optional<Rank> fewest = fewest_nodes(plan.program, profile, most);
    if (!fewest) {
      for (std::size_t i = 0; i < before.size(); ++i) multiplies[i]->window_elements = before[i];
      return;
    }
    plan.min_nodes = std::max(plan.min_nodes, *fewest);
  }
}

}  // namespace

Plan finish_plan(const Problem& problem, const Limits& limits, Program program, Rank min_nodes) {
  const ClusterProfile& profile = problem.profile;
  Plan plan{.program = std::move(program),
            .slices = volume(problem.table.sliced()),
            .min_nodes = min_nodes};
  plan.network = {.inputs = problem.network.inputs,
                  .output = problem.network.output,
                  .sizes = problem.network.sizes,
                  .element = problem.network.element};
  plan.path = problem.path;
  const CostModel model(plan.program, profile, problem.runs);
  const auto choose_gang = [&] {
    return problem.fixed_gang
               ? *problem.fixed_gang
               : best_gang_size(model, profile, plan.min_nodes, problem.table.slices());
  };
  const GangRates rates(profile, plan.program.element, choose_gang());
  time_operations(plan.program, model, rates);
  mark_checkpoints(plan.program, rates);
  // On only its share of the cores, no larger gang would seem to resume any sooner.
  ClusterProfile whole = profile;
  whole.cores /= problem.share;
  leave_time_to_resume(plan, model, whole, problem.most_nodes);
  plan.gang_size = choose_gang();
  if (limits.multiplies_matter) widen_windows(plan, profile, problem.most_needed);
  predict_all(plan, model, profile);
  plan.slices_per_range =
      slices_per_range(plan, problem.table, profile, model.slices_at_once(plan.gang_size));
  plan.prediction.width = std::log2(problem.widest);
  plan.prediction.flops = flops_per_multiply_add(plan.program.element) *
                          (plan.program.environments.empty()
                               ? multiply_adds(problem.tree, problem.table.slices())
                               : plan.slices * backward::count_multiply_adds(plan.program));
  return plan;
}

}  // namespace harrow::layout
