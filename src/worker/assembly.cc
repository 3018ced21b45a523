#include "worker/assembly.h"

#include <spdlog/spdlog.h>

#include "execute/accuracy/accuracy.h"
#include "execute/samples/assembly.h"
#include "execute/samples/records.h"
#include "migration/older_sums.h"
#include "worker/saved_totals.h"

namespace harrow::schedule {
namespace {

// The first of the tasks that a member of format 7 may have got wrong.
std::vector<std::uint64_t> older_sums(const Plan& plan, const Assignment& assignment,
                                      CommittedSums& committed) {
  constexpr std::size_t kMostInAReport = 4096;
  std::vector<std::uint64_t> tasks;
  if (!is_unsafe_on_older_nodes(plan)) return tasks;
  const std::size_t runs = plan.has_whole_samples() ? 1 : plan.checks.runs.size();
  for (std::uint32_t run = 0; run < runs; ++run) {
    if (run >= plan.checks.first_runs && std::ranges::count(assignment.further_runs, run) == 0)
      continue;
    for (std::uint64_t task = run * plan.tasks_per_run();
         plan.run_of(task) == run && tasks.size() < kMostInAReport; ++task) {
      if (!committed.record_of(task).vouched_for) tasks.push_back(task);
    }
  }
  return tasks;
}

Finished judge_sums(const NodeParts& parts, JobFiles& files, const JobId& job,
                    const Digest& plan_hash, const Plan& plan, const Assignment& assignment,
                    CommittedSums& committed, SavedTotals& totals) {
  // If a check would show their faults, they are repeated only when it fails.
  std::vector<std::uint64_t> older = older_sums(plan, assignment, committed);
  const auto leaf_file = [&] { return files.fetch_inputs(plan_hash).leaf_file; };
  if (!older.empty() &&
      (has_weakly_checked_samples(plan) || may_hide_older_faults(plan, leaf_file))) {
    return {.serial = assignment.serial, .sums_to_repeat = std::move(older)};
  }
  const RunSums sums = [&](std::uint32_t run) -> SumFiles {
    SumFiles own = [&, run](std::uint64_t range) {
      return committed.file_of(run * plan.ranges() + range);
    };
    own.keeper = totals.keeper_from(run * plan.ranges());
    return own;
  };
  const Bytes size = result_file_size(plan);
  const ScratchFile mantissa(parts.disk, 2 * size);  // With the total that it is made from.
  const bool compares = plan.checks.goal.verify != false || !assignment.further_runs.empty();
  const ScratchFile other_run(parts.disk, compares && plan.checks.runs.size() > 1 ? size : 0);
  const Path leaves = plan.given_network.empty() ? Path() : files.fetch_leaves(plan_hash);
  const TaskSums by_task = [&](std::uint64_t task) { return committed.file_of(task); };
  const WasMade made = [&](std::uint32_t run) {
    return std::ranges::count(assignment.further_runs, run) > 0;
  };
  const Conclusion conclusion =
      plan.sampling ? conclude_samples(plan, by_task, made, mantissa.path(),
                                       std::bind_front(&SavedTotals::keeper_from, &totals))
                    : conclude(plan, assignment.further_runs, sums, leaves, mantissa.path(),
                               other_run.path());
  if (const auto* next = std::get_if<NextRun>(&conclusion.verdict)) {
    if (!next->doubt.empty()) spdlog::info("job {}: needs a further run: {}", job, next->doubt);
    return {.serial = assignment.serial, .next_run = next->run};
  }
  const ResultSummary& summary = conclusion.summary;
  const auto check = [&](const File& file) { check_result_file(summary, file.path()); };
  const std::optional<Complex> number = read_number(summary, mantissa.path());
  Finished finished{
      .serial = assignment.serial,
      .result = JobResult{summary.shape, summary.exp2, std::get<Accuracy>(conclusion.verdict),
                          files.keep(mantissa, check, BlobKind::kResult), summary.element,
                          summary.environments.size(), number}};
  if (finished.result->accuracy.any_inexactness() != Inexactness::kNone)
    finished.sums_to_repeat = std::move(older);
  return finished;
}

}  // namespace

Finished assemble(const NodeParts& parts, JobFiles& files, const JobId& job,
                  const Digest& plan_hash, const Plan& plan, const Assignment& assignment) {
  CommittedSums committed(parts, files, job);
  SavedTotals totals(parts, files, committed, job, plan_hash, plan);
  try {
    return judge_sums(parts, files, job, plan_hash, plan, assignment, committed, totals);
  } catch (const RunWasSkipped& skipped) {
    throw SumsOutOfReach(skipped.what(), skipped.tasks);
  } catch (const SumsOutOfReach&) {
    throw;
  } catch (const Unavailable&) {
    totals.note_failure();
    throw;
  }
}

bool is_settled(const NodeParts& parts, JobFiles& files, const JobId& job, const Plan& plan,
                std::uint64_t task) try {
  CommittedSums committed(parts, files, job);
  const std::uint64_t sample = plan.sample_of(task);
  // It is also in doubt if it asks for another run whose sums are not there.
  return !is_in_doubt(
      plan, sample, [&](std::uint64_t other) { return committed.file_of(other); },
      [&](std::uint32_t run) { return run != plan.run_of(task); },
      parts.disk.scratch_path().parent_path());
} catch (const Unavailable&) {
  return false;
}

}  // namespace harrow::schedule
