#include "execute/embedded.h"

#include <algorithm>

#include "execute/accuracy/tunables.h"
#include "execute/kept_executors.h"
#include "execute/samples/sample_runner.h"
#include "execute/spare_threads.h"
#include "plan/check/check_plan.h"

namespace harrow {
namespace {

EmbeddedResult run_samples(const ExecutorSetup& setup, const Path& result_file,
                           const Path& scratch_folder) {
  const SliceRange all{0, setup.plan.sampling->samples.count()};
  RecordFile records(setup.plan, all, File::create(result_file));
  const bool is_short = setup.plan.prediction.flops < kLeastFlopsToAudit;
  SampleRunner runner(setup, scratch_folder,
                      is_short ? Repeating::kNothing : Repeating::kBoundedSamples);
  const auto [summary, verdict] = records.finish(runner.run(all, records));
  return {summary, std::get<Accuracy>(verdict), 1, runner.stats()};
}

// The answer and its check then have half of the threads each. That loses nothing if they take
// equally long, and gains wherever a run cannot use its threads.
bool are_better_side_by_side(const Plan& plan, const ClusterProfile& profile) {
  constexpr Bytes kMostBytesOfRun = 1 * GiB;
  const Bytes room = std::min(kMostBytesOfRun, profile.memory.value_or(UINT64_MAX) / 4);
  if (profile.threads < 2 || plan.checks.first_runs != 2 ||
      plan.prediction.peak_node_bytes > room) {
    return false;
  }
  // The disk has room for the snapshots of one run.
  return std::ranges::none_of(plan.program.operations, [](const Operation& operation) {
    return std::holds_alternative<Copy>(operation.action);
  });
}

}  // namespace

EmbeddedResult run_until_judged(const Plan& plan, const MakeRun& make_run, const Path& leaf_file,
                                const Path& result_file, const Path& scratch_folder,
                                Workers* side_by_side) {
  const auto sum_path = [&](std::uint32_t run, std::uint64_t range) {
    return scratch_folder / std::to_string(run * plan.ranges() + range);
  };
  std::vector<std::vector<Checksum>> fingerprints(plan.checks.runs.size());
  const RunSums sums = [&](std::uint32_t run) -> SumFiles {
    return [&, run](std::uint64_t range) {
      return SumFile{sum_path(run, range), fingerprints[run][range]};
    };
  };
  const auto add_run = [&](std::uint32_t run) {
    std::vector<RangeTask> tasks;
    for (std::uint64_t range = 0; range < plan.ranges(); ++range) {
      tasks.push_back({.slices = plan.range(range),
                       .sum_file = sum_path(run, range),
                       .run = run,
                       .snapshot_file = scratch_folder / "snapshots"});
    }
    fingerprints[run] = make_run(tasks);
  };
  Workers in_turn(1);
  (side_by_side ? *side_by_side : in_turn).for_each(plan.checks.first_runs, add_run);
  for (std::vector<std::uint32_t> further;;) {
    const auto [summary, verdict] =
        conclude(plan, further, sums, leaf_file, result_file, scratch_folder / "check");
    const std::uint32_t runs = plan.checks.first_runs + further.size();
    if (const auto* accuracy = std::get_if<Accuracy>(&verdict))
      return {summary, *accuracy, runs, {}, further};
    add_run(further.emplace_back(std::get<NextRun>(verdict).run));
  }
}

EmbeddedResult run_embedded(const Plan& plan, const ClusterProfile& profile, const Path& leaf_file,
                            const Path& result_file, Supervisor* supervisor) {
  check_plan(plan);  // As a member does when it reads one.
  const TemporaryFolder scratch(std::filesystem::absolute(result_file).parent_path());
  Supervisor unsupervised;
  ExecutorSetup setup{plan, leaf_file, nullptr, supervisor ? *supervisor : unsupervised,
                      profile.threads};
  if (plan.sampling) return run_samples(setup, result_file, scratch.path());

  const bool is_spare = SpareThreads::are_given();
  const bool side_by_side = is_spare && are_better_side_by_side(plan, profile);
  if (side_by_side) setup.threads = divide_up(setup.threads, 2);
  std::optional<KeptExecutors> kept;
  if (is_spare && is_small(plan)) kept.emplace(plan, leaf_file, setup.supervisor);

  std::mutex mutex;
  ExecutionStats total;
  const auto make_run = [&](std::span<RangeTask> tasks) {
    // Its memory is given back before the sums are added.
    std::optional<Executor> own;
    Executor& executor =
        kept ? kept->executor(side_by_side && tasks.front().run == 1 ? 1 : 0) : own.emplace(setup);
    const ExecutionStats before = executor.stats();
    std::vector<Checksum> fingerprints;
    for (const RangeTask& task : tasks) fingerprints.push_back(executor.run(task));
    const std::lock_guard lock(mutex);
    total.flops += executor.stats().flops - before.flops;
    total.computing += executor.stats().computing - before.computing;
    return fingerprints;
  };
  EmbeddedResult result = run_until_judged(plan, make_run, leaf_file, result_file, scratch.path(),
                                           side_by_side ? &SpareThreads::pair() : nullptr);
  if (kept) std::move(*kept).keep();
  result.stats = total;
  return result;
}

}  // namespace harrow
