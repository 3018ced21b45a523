#include "plan/layout/pacing.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "plan/geometry.h"
#include "plan/layout/tunables.h"
#include "plan/liveness.h"
#include "plan/memory_bound.h"
#include "plan/resuming.h"
#include "plan/tunables.h"

namespace harrow::layout {
namespace {

struct Timeline {
  std::vector<double> live;   // Elements after each operation.
  std::vector<Seconds> done;  // When each operation ends.
  Seconds interval{};         // Between places for a checkpoint.
};

// Marks the operation in [begin, end) that leaves the least live data, among those that end between
// half an interval from now and an interval after the first such; and so on from there. The last
// operation is always marked.
void mark_stretch(Program& program, const Timeline& timeline, std::size_t begin, std::size_t end) {
  const auto start_of = [&](std::size_t i) { return i == 0 ? Seconds() : timeline.done[i - 1]; };
  const Seconds interval = timeline.interval;
  while (begin < end) {
    std::size_t best = begin;
    while (best + 1 < end && timeline.done[best] - start_of(begin) < interval / 2) ++best;
    const Seconds latest = timeline.done[best] + interval;
    for (std::size_t i = best + 1; i < end && timeline.done[i] <= latest; ++i) {
      if (timeline.live[i] < timeline.live[best]) best = i;
    }
    for (; begin <= best; ++begin) program.operations[begin].checkpoint_after = begin == best;
  }
}

std::uint64_t slices_per_range(const Plan& plan, const ModeTable& table,
                               const ClusterProfile& profile) {
  // The embedded mode may give each thread ranges of its own.
  const double executors = profile.embedded ? profile.threads : 1;
  const double gangs = executors * std::max(1u, profile.nodes / plan.gang_size);
  const Value& result = plan.program.values[plan.program.result];
  const double sum_bytes =
      elements_of(result.block_modes) * elements_of(result.modes) * sizeof(Complex);
  const Seconds total = executors * plan.slices * plan.prediction.slice_time;
  const double for_balance =
      std::min(kRangesPerGang * gangs, std::max(kRangesAlwaysAllowed, total / kShortRange));
  // Sums of different open slices are all part of the output, so they cost nothing extra.
  const double most =
      std::min(kMostRanges, std::max(table.open_slices(), kMostSumBytes / sum_bytes));
  const double ranges = std::clamp(std::max(for_balance, total / kLongRange), 1.0, most);
  const std::uint64_t period = plan.program.operations[plan.program.invariant_operations].period;
  return round_up(divide_up(plan.slices, static_cast<std::uint64_t>(ranges)), period);
}

std::vector<Multiply*> multiplies_of(Program& program) {
  std::vector<Multiply*> multiplies;
  for (Operation& operation : program.operations) {
    if (auto* multiply = std::get_if<Multiply>(&operation.action)) multiplies.push_back(multiply);
  }
  return multiplies;
}

}  // namespace

std::optional<Bytes> allowance(const ClusterProfile& profile) {
  if (!profile.memory || profile.embedded) return profile.memory;
  return gang_allowance(*profile.memory);
}

std::optional<Rank> fewest_nodes(const Program& program, const ClusterProfile& profile, Rank most) {
  const std::optional<Bytes> limit = allowance(profile);
  const auto fits = [&](Rank size) {
    return !limit || bound_memory(program, size).total() <= *limit;
  };
  if (fits(1)) return 1;
  if (!fits(most)) return std::nullopt;
  Rank too_few = 1;
  while (too_few + 1 < most) {
    const Rank middle = too_few + (most - too_few) / 2;
    (fits(middle) ? most : too_few) = middle;
  }
  return most;
}

double count_gangs(const ClusterProfile& profile, Rank gang_size, double slices) {
  const double useful =
      std::min<double>(profile.nodes / gang_size, std::ceil(concurrent_nodes(profile) / gang_size));
  return std::clamp(useful, 1.0, slices);
}

Seconds job_time(const CostModel& model, const ClusterProfile& profile, Rank gang_size,
                 double slices) {
  const double gangs = count_gangs(profile, gang_size, slices);
  const GangRates rates(profile, gang_size, gangs);
  const ProgramCost cost = model.program(rates);
  return Seconds(rates.forming()) + cost.invariant.time +
         std::ceil(slices / gangs) * cost.slice.time;
}

Rank best_gang_size(const CostModel& model, const ClusterProfile& profile, Rank least,
                    double slices) {
  std::map<Rank, Seconds> times;
  const auto consider = [&](double size) {
    if (size < least || size > profile.nodes || times.contains(static_cast<Rank>(size))) return;
    times[static_cast<Rank>(size)] = job_time(model, profile, static_cast<Rank>(size), slices);
  };
  consider(least);
  consider(profile.nodes);
  consider(std::floor(profile.nodes / slices));
  consider(std::floor(concurrent_nodes(profile)));
  for (double size = 1; size < profile.nodes; size *= 2) {
    consider(size);
    consider(std::floor(1.5 * size));
  }

  Seconds best = Seconds::max();
  for (const auto& [size, time] : times) best = std::min(best, time);
  for (const auto& [size, time] : times) {
    if (time <= kGangSlack * best) return size;
  }
  return least;
}

void mark_checkpoints(Program& program, const CostModel& model, const GangRates& rates) {
  Timeline timeline{.live = live_elements(program)};
  timeline.interval = Seconds(rates.mark_interval(std::ranges::max(timeline.live)));
  Seconds elapsed{};
  for (std::size_t i = 0; i < program.operations.size(); ++i) {
    timeline.done.push_back(elapsed += model.operation(i, rates).time);
  }
  mark_stretch(program, timeline, 0, program.invariant_operations);
  mark_stretch(program, timeline, program.invariant_operations, program.operations.size());
}

void leave_time_to_resume(Plan& plan, const CostModel& model, const ClusterProfile& profile,
                          Rank most) {
  if (profile.embedded) return;
  const ResumeModel resuming(plan.program, model, profile);
  const Rank spares = std::max(kSpareNodes, profile.nodes / kNodesPerAbsentOne);
  most = std::min(most, profile.nodes - std::min(profile.nodes, spares));
  plan.min_nodes = resuming.fewest_nodes(plan.min_nodes, most).value_or(plan.min_nodes);
}

void predict_times(Plan& plan, const CostModel& model, const ClusterProfile& profile,
                   double slices) {
  const ResumeModel resuming(plan.program, model, profile);
  Prediction& prediction = plan.prediction;
  prediction.slice_time = model.program(GangRates(profile, plan.gang_size)).slice.time;
  prediction.time = job_time(model, profile, plan.gang_size, slices);
  const ProgramCost on_fewest = model.program(GangRates(profile, plan.min_nodes));
  prediction.work = (on_fewest.invariant.time + slices * on_fewest.slice.time) *
                    std::min<double>(plan.min_nodes, concurrent_nodes(profile));
  prediction.restore_time = resuming.restore_time(plan.gang_size);
  prediction.resume_time = resuming.resume_time(plan.min_nodes);
}

void predict_all(Plan& plan, const CostModel& model, const ClusterProfile& profile) {
  const Program& program = plan.program;
  const GangRates rates(profile, plan.gang_size);
  const ResumeModel resuming(program, model, profile);
  const ProgramCost cost = model.program(rates);
  const double gangs = count_gangs(profile, plan.gang_size, plan.slices);
  Prediction& prediction = plan.prediction;
  prediction.exchanges = cost.slice.exchanges;
  prediction.bytes_sent = gangs * cost.invariant.bytes_sent + plan.slices * cost.slice.bytes_sent;
  prediction.peak_node_bytes = bound_memory(program, plan.gang_size).total();
  prediction.checkpoint_bytes = resuming.largest_checkpoint();
  predict_times(plan, model, profile, plan.slices);
}

void widen_windows(Plan& plan, const ClusterProfile& profile) {
  if (!profile.memory || plan.gang_size == 1 || !has_multiply(plan.program)) return;
  const Rank most = std::max<Rank>(plan.min_nodes, kWidenedShareOfGang * plan.gang_size);
  const std::vector<Multiply*> multiplies = multiplies_of(plan.program);
  const auto elements = [&](ValueId id) {
    return volume(plan.program.values[id].block_modes) * volume(plan.program.values[id].modes);
  };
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

void pace(Plan& plan, const CostModel& model, const ModeTable& table,
          const ClusterProfile& profile) {
  predict_all(plan, model, profile);
  plan.slices_per_range = slices_per_range(plan, table, profile);
}

}  // namespace harrow::layout
