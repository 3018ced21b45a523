#include "execute/embedded.h"

#include "execute/accuracy/tunables.h"
#include "execute/samples/sample_runner.h"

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

}  // namespace

EmbeddedResult run_until_judged(const Plan& plan, const MakeRun& make_run, const Path& leaf_file,
                                const Path& result_file, const Path& scratch_folder) {
  const auto sum_path = [&](std::uint32_t run, std::uint64_t range) {
    return scratch_folder / std::to_string(run * plan.ranges() + range);
  };
  std::vector<std::vector<Checksum>> fingerprints(plan.checks.runs.size());
  const RunSums sums = [&](std::uint32_t run) -> SumFiles {
    return [&, run](std::uint64_t range) {
      return SumFile{sum_path(run, range), fingerprints[run][range]};
    };
  };
  std::uint32_t runs = 0;
  const auto add_run = [&](std::uint32_t run) {
    std::vector<RangeTask> tasks;
    for (std::uint64_t range = 0; range < plan.ranges(); ++range) {
      tasks.push_back({.slices = plan.range(range),
                       .sum_file = sum_path(run, range),
                       .run = run,
                       .snapshot_file = scratch_folder / "snapshots"});
    }
    fingerprints[run] = make_run(tasks);
    ++runs;
  };
  for (std::uint32_t run = 0; run < plan.checks.first_runs; ++run) add_run(run);
  for (std::vector<std::uint32_t> further;;) {
    const auto [summary, verdict] =
        conclude(plan, further, sums, leaf_file, result_file, scratch_folder / "check");
    if (const auto* accuracy = std::get_if<Accuracy>(&verdict))
      return {summary, *accuracy, runs, {}, further};
    add_run(further.emplace_back(std::get<NextRun>(verdict).run));
  }
}

EmbeddedResult run_embedded(const Plan& plan, const ClusterProfile& profile, const Path& leaf_file,
                            const Path& result_file, Supervisor* supervisor) {
  const TemporaryFolder scratch(std::filesystem::absolute(result_file).parent_path());
  Supervisor unsupervised;
  const ExecutorSetup setup{plan, leaf_file, nullptr, supervisor ? *supervisor : unsupervised,
                            profile.threads};
  if (plan.sampling) return run_samples(setup, result_file, scratch.path());

  ExecutionStats total;
  // The executor's memory is given back before the sums are added.
  const auto make_run = [&](std::span<RangeTask> tasks) {
    Executor executor(setup);
    std::vector<Checksum> fingerprints;
    for (const RangeTask& task : tasks) fingerprints.push_back(executor.run(task));
    total.flops += executor.stats().flops;
    total.computing += executor.stats().computing;
    return fingerprints;
  };
  EmbeddedResult result = run_until_judged(plan, make_run, leaf_file, result_file, scratch.path());
  result.stats = total;
  return result;
}

}  // namespace harrow
