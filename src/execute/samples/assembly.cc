#include "execute/samples/assembly.h"

#include "execute/samples/records.h"

namespace harrow {
namespace {

// It reads only the runs that the sample asks for, in the order in which it asks.
Conclusion conclude_sample(const Plan& plan, std::uint64_t sample, const TaskSums& sums,
                           const WasMade& made, const Path& folder,
                           std::vector<std::uint32_t>& further_runs,
                           const KeeperFrom& keeper_from = {}) {
  const RunSums own = [&](std::uint32_t run) -> SumFiles {
    SumFiles files = [&, run](std::uint64_t range) {
      SumFile sum = sums(plan.task_of(run, sample, range));
      if (run >= plan.checks.first_runs && sum.fingerprint == 0)
        throw RunWasSkipped(plan, run, sample);
      return sum;
    };
    if (keeper_from) files.keeper = keeper_from(plan.task_of(run, sample, 0));
    return files;
  };
  while (true) {
    Conclusion conclusion =
        conclude(plan, further_runs, own, {}, folder / "result", folder / "check");
    const auto* next = std::get_if<NextRun>(&conclusion.verdict);
    if (!next || !made(next->run)) return conclusion;
    further_runs.push_back(next->run);
  }
}

}  // namespace

RunWasSkipped::RunWasSkipped(const Plan& plan, std::uint32_t run, std::uint64_t sample)
    : Unavailable("sample {} now needs run {}, which was skipped for it", sample, run) {
  for (std::uint64_t range = 0; range < plan.ranges(); ++range)
    tasks.push_back(plan.task_of(run, sample, range));
}

bool is_in_doubt(const Plan& plan, std::uint64_t sample, const TaskSums& sums, const WasMade& made,
                 const Path& folder) {
  const TemporaryFolder scratch(folder);
  std::vector<std::uint32_t> further_runs;
  return std::holds_alternative<NextRun>(
      conclude_sample(plan, sample, sums, made, scratch.path(), further_runs).verdict);
}

Conclusion conclude_samples(const Plan& plan, const TaskSums& sums, const WasMade& made,
                            const Path& result_file, const KeeperFrom& keeper_from) {
  const std::uint64_t count = plan.sampling.value().samples.count();
  RecordFile records(plan, {0, count}, File::create(result_file));
  Checksum fingerprint = 0;
  if (plan.has_whole_samples()) {
    for (std::uint64_t task = 0; task < plan.tasks_per_run(); ++task) {
      const SumFile sum = sums(task);
      records.copy_from({plan, plan.units_of(task), File::open(sum.path)});
      fingerprint += sum.fingerprint.value();
    }
    return records.finish(fingerprint);
  }
  const TemporaryFolder scratch(result_file.parent_path());
  for (std::uint64_t sample = 0; sample < count; ++sample) {
    std::vector<std::uint32_t> further_runs;
    Conclusion own =
        conclude_sample(plan, sample, sums, made, scratch.path(), further_runs, keeper_from);
    const auto* accuracy = std::get_if<Accuracy>(&own.verdict);
    if (!accuracy) return own;
    fingerprint +=
        records.write(sample, own.summary, *accuracy, plan.checks.first_runs + further_runs.size(),
                      scratch.path() / "result");
  }
  return records.finish(fingerprint);
}

}  // namespace harrow
