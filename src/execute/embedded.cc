#include "execute/embedded.h"

namespace harrow {

EmbeddedResult run_embedded(const Plan& plan, const ClusterProfile& profile, const Path& leaf_file,
                            const Path& result_file) {
  const TemporaryFolder scratch(std::filesystem::absolute(result_file).parent_path());
  const auto sum_path = [&](std::uint32_t run, std::uint64_t range) {
    return scratch.path() / std::to_string(run * plan.ranges() + range);
  };
  std::vector<std::vector<Checksum>> fingerprints(plan.checks.runs.size());
  const RunSums sums = [&](std::uint32_t run) -> SumFiles {
    return [&, run](std::uint64_t range) {
      return SumFile{sum_path(run, range), fingerprints[run][range]};
    };
  };
  ExecutionStats total;
  std::uint32_t runs = 0;
  // The executor's memory is given back before the sums are added.
  const auto make_run = [&](std::uint32_t run) {
    Supervisor unsupervised;
    Executor executor({plan, leaf_file, nullptr, unsupervised, profile.threads});
    for (std::uint64_t range = 0; range < plan.ranges(); ++range) {
      fingerprints[run].push_back(executor.run({.slices = plan.range(range),
                                                .sum_file = sum_path(run, range),
                                                .run = run,
                                                .snapshot_file = scratch.path() / "snapshots"}));
    }
    total.flops += executor.stats().flops;
    total.computing += executor.stats().computing;
    ++runs;
  };
  for (std::uint32_t run = 0; run < plan.checks.first_runs; ++run) make_run(run);
  for (std::vector<std::uint32_t> further;;) {
    const auto [summary, verdict] =
        conclude(plan, further, sums, leaf_file, result_file, scratch.path() / "check");
    if (const auto* accuracy = std::get_if<Accuracy>(&verdict))
      return {summary, *accuracy, runs, total};
    make_run(further.emplace_back(std::get<NextRun>(verdict).run));
  }
}

}  // namespace harrow
