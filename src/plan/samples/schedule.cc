#include "plan/samples/schedule.h"

#include <algorithm>

#include "base/error.h"
#include "plan/layout/fit.h"
#include "plan/layout/gang_size.h"
#include "plan/layout/tunables.h"
#include "plan/memory_bound.h"
#include "plan/samples/lanes.h"
#include "plan/samples/tunables.h"
#include "plan/tunables.h"

namespace harrow {
namespace {

using namespace sampling;

Bytes allowance_of(const ClusterProfile& profile) {
  return layout::allowance(profile).value_or(UINT64_MAX);
}

// Of the way of taking whole samples that is the faster.
struct Way {
  Seconds work;
  Bytes lane_bytes = 0;
};

Way best_way(const Plan& plan, const ClusterProfile& profile) {
  const double runs = plan.checks.first_runs;
  const Seconds set_up = plan.program.operations.size() * kOperationSetUpTime;
  const Way one_by_one{plan.prediction.work * plan.program.threads +
                       runs * (kJudgingTime + set_up)};
  if (is_wide(plan.network.element)) return one_by_one;
  const Bytes allowance = allowance_of(profile);
  const auto lanes = compile_lanes(plan.network, plan.path, plan.program.environments,
                                   allowance - std::min(allowance, fixed_overhead(1)));
  if (!lanes) return one_by_one;
  const Seconds work =
      (1 + (runs - 1) * kLaneCheckWork) * lanes->arithmetic_time + runs * lanes->other_time;
  const Bytes besides = fixed_overhead(1) + bound_memory(plan.program, 1).plan;
  if (work > one_by_one.work || besides + lanes->bytes > allowance) return one_by_one;
  return {work, lanes->bytes};
}

// It keeps its executor while it judges a sample.
Bytes bytes_one_by_one(const Plan& plan) {
  const double result = count_elements(plan.network, plan.network.output) * sizeof(Complex);
  return bound_memory(plan.program, 1).total() +
         static_cast<Bytes>(std::min(kJudgingCopies * result, kMostJudgingBytes)) +
         2 * kEvidenceBytes * plan.program.environments.size();
}

// A thread holds either its lanes or an executor.
Bytes bytes_of_thread(const Plan& plan) {
  const MemoryBound bound = bound_memory(plan.program, 1);
  const Bytes with_lanes = fixed_overhead(1) + bound.plan + plan.sampling->lane_bytes;
  const Bytes held = plan.sampling->samples.sorted ? 0 : 2 * kHeldElementsOfLeaf * sizeof(Complex);
  return std::max(bytes_one_by_one(plan), with_lanes) - kProcessBytes +
         held * plan.network.inputs.size();
}

// Short enough that a failure costs little and the gangs end together, but each is a commit.
std::uint64_t samples_per_range(std::uint64_t count, Seconds total, double gangs,
                                std::uint64_t grain) {
  const double for_balance = std::min(layout::kRangesPerGang * gangs, total / kShortSampleRange);
  const double ranges =
      std::clamp<double>(std::max(for_balance, total / layout::kLongRange), 1, kMostTasks);
  return std::min(count, round_up(divide_up(count, static_cast<std::uint64_t>(ranges)), grain));
}

}  // namespace

bool must_spread(const Plan& plan, const ClusterProfile& profile) {
  return !profile.embedded && (plan.gang_size > 1 || plan.prediction.work > kLongestWholeSample ||
                               bytes_one_by_one(plan) > allowance_of(profile));
}

void choose_ranges_of_sample(Plan& plan, const ClusterProfile& profile) {
  const std::uint64_t count = plan.sampling->samples.count();
  if (static_cast<double>(count) * plan.slices > layout::kMostElements) {
    throw Refused(
        "{} samples of {} slices each are more than the {:.3g} slices that a job can have; send "
        "fewer samples at once, or ask for fewer slices",
        count, plan.slices, layout::kMostElements);
  }
  std::uint64_t ranges = 1;
  if (plan.sampling->spread) {
    if (count > kMostTasks) {
      throw Refused("a job can have {} samples that each need a gang or checkpoints, not {}",
                    kMostTasks, count);
    }
    const double wanted = std::max(plan.slices * plan.prediction.slice_time / layout::kLongRange,
                                   layout::kRangesPerGang * profile.nodes / plan.gang_size / count);
    ranges = std::clamp<double>(std::min(wanted, layout::kMostRanges / count), 1, plan.ranges());
  }
  while (plan.slices % ranges != 0) --ranges;
  plan.slices_per_range = plan.slices / ranges;
}

Seconds work_of_sample(const Plan& plan, const ClusterProfile& profile) {
  return must_spread(plan, profile) ? plan.prediction.work : best_way(plan, profile).work;
}

void schedule_samples(Plan& plan, const ClusterProfile& profile) {
  Sampling& sampling = plan.sampling.value();
  Prediction& prediction = plan.prediction;
  const std::uint64_t count = sampling.samples.count();
  if (sampling.spread) {
    const double tasks = 1.0 * plan.checks.first_runs * count * plan.ranges();
    const double rounds = std::ceil(tasks / layout::count_gangs(profile, plan.gang_size, tasks));
    prediction.time = kJobTime + rounds * plan.slices_per_range * prediction.slice_time;
    prediction.work *= count;
  } else {
    const Way way = best_way(plan, profile);
    sampling.lane_bytes = way.lane_bytes;
    give_threads_to_samples(plan, profile);
    // See execute/samples/repeating.h.
    const double times = plan.checks.assurance == Assurance::kBounded ? 2 : 1;
    prediction.work = times * count * way.work / sampling.at_once;
    sampling.per_range = samples_per_range(
        count, prediction.work, layout::count_gangs(profile, 1, count),
        std::uint64_t{sampling.at_once} * (way.lane_bytes > 0 ? kSamplesPerVector : 1));
    prediction.time =
        kJobTime + prediction.work / layout::count_gangs(profile, 1, plan.tasks_per_run());
  }
  prediction.flops *= count;
  prediction.unsliced_flops *= count;
  prediction.bytes_sent *= count;
}

void give_threads_to_samples(Plan& plan, const ClusterProfile& profile) {
  const Bytes allowance = allowance_of(profile);
  const Bytes room = (allowance - std::min(allowance, kProcessBytes)) / bytes_of_thread(plan);
  plan.sampling->at_once =
      std::clamp<std::uint64_t>(std::min(room, plan.sampling->samples.count()), 1, profile.threads);
  plan.prediction.peak_node_bytes = member_bytes(plan, {1, 1});
}

Bytes member_bytes(const Plan& plan, BlockShare share) {
  if (!plan.has_whole_samples()) return bound_memory(plan.program, share).total();
  return kProcessBytes + plan.sampling->at_once * bytes_of_thread(plan);
}

}  // namespace harrow
