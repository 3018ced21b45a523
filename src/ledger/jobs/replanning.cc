#include "ledger/jobs/replanning.h"

#include "ledger/jobs/keys.h"
#include "ledger/users/storage.h"

namespace harrow {
namespace {

// The old plan's files stay until the job ends, since the archive may still name them.
Transaction beginning_again(const JobRecord& record, const Digest& plan) {
  const JobId& job = record.id;
  QueueEntry entry = queue_entry_of(record);
  entry.demand.started = true;
  return {.puts = {{job_keys::record(job), encode(record)},
                   {job_keys::queue(job), encode(entry)},
                   {job_keys::plan_hash(job), plan.hex()}},
          .deletes = {job_keys::done_tasks(job), job_keys::gangs(job)},
          .prefix_deletes = {job_keys::sums(job), job_keys::sum_blobs(job),
                             job_keys::checkpoints(job)}};
}

Transaction ending_need(const PlanWanted& wanted, Progress progress, Transaction change) {
  const JobId& job = wanted.record.id;
  progress.need.reset();
  progress.trouble.clear();
  change.conditions = wanted.unchanged;
  change.puts.push_back({job_keys::progress(job), encode(progress)});
  change.puts.push_back({job_keys::epoch(job), ""});
  return change;
}

}  // namespace

std::optional<PlanWanted> read_plan_wanted(Ledger& ledger, const JobId& job) {
  const Reads reads = ledger.get_all({job_keys::record(job), job_keys::progress(job),
                                      job_keys::storage(job), job_keys::plan_hash(job)});
  const auto &record = reads[0], &progress = reads[1], &storage = reads[2], &plan = reads[3];
  if (!plan || !progress) return std::nullopt;
  PlanWanted wanted{.record = decode<JobRecord>(record.value().value),
                    .plan = Digest::from_hex(plan->value),
                    .progress = decode<Progress>(progress->value),
                    .storage = decode_entry<Bytes>(storage).value_or(0),
                    .unchanged = {unchanged(record->key, record),
                                  unchanged(progress->key, progress), unchanged(plan->key, plan)}};
  if (!wanted.progress.need) return std::nullopt;
  return wanted;
}

Transaction replacing_plan(const PlanWanted& wanted, const NewPlan& plan) {
  JobRecord record = wanted.record;
  const JobRecord& planned = plan.stored.record;
  record.shape = planned.shape;
  record.planning_time += planned.planning_time;
  record.predicted_time = planned.predicted_time;
  record.disk_warning = planned.disk_warning;
  HARROW_CHECK(plan.if_in_doubt != wanted.need().constraints);  // Or it might never end.
  if (record.submission) {
    ++record.submission->plans;
    record.submission->constraints = wanted.need().constraints;
    record.submission->if_in_doubt = plan.if_in_doubt;
  }

  const JobId& job = record.id;
  const Digest& hash = plan.stored.plan.digest;
  Transaction change = beginning_again(record, hash);
  change.puts.push_back({job_keys::leaves_blob(job, hash), encode(plan.stored.leaves)});
  change.puts.push_back({job_keys::plan_blob(job, hash), encode(plan.stored.plan)});
  change.puts.push_back({job_keys::storage(job), encode(wanted.storage + plan.storage)});
  change.puts.push_back(recounting_storage(record.owner));
  const JobShape old_shape =
      wanted.record.shape.with_further_runs(wanted.progress.further_runs.size());
  return ending_need(wanted, carried_over(wanted.progress, old_shape, record.shape),
                     std::move(change));
}

Transaction refusing_plan(const PlanWanted& wanted, std::string_view reason) {
  JobRecord record = wanted.record;
  if (wanted.need().cause == PlanNeed::Cause::kOutdated) {
    const std::string text = fmt::format(
        "its plan is of an earlier release, and no new one could be made ({}); submit it again",
        reason);
    Transaction failing = ending(record.id, {JobState::kFailed, text, wall_now()});
    failing.conditions = wanted.unchanged;
    return failing;
  }
  record.submission.value().if_in_doubt.reset();
  return ending_need(wanted, wanted.progress,
                     {.puts = {{job_keys::record(record.id), encode(record)}}});
}

Transaction falling_back(const Fallback& fallback) {
  Transaction change = beginning_again(fallback.record, fallback.plan);
  change.deletes.push_back(job_keys::fallback(fallback.record.id));
  return change;
}

Progress carried_over(Progress progress, const JobShape& first, const JobShape& second) {
  FirstAttempt& earlier = progress.first_attempt;
  earlier.tasks += first.tasks();
  if (progress.need && progress.need->cause != PlanNeed::Cause::kDoubt) {  // It was cut short.
    earlier.slices = progress.slices_done;
    earlier.steps = progress.steps_done;
  } else {
    earlier.runs += first.runs;
    earlier.slices += first.slices;
    earlier.steps += first.steps();
  }
  earlier.fraction = progress.fraction_done;
  progress.further_runs.clear();
  progress.work_left = second.work_of_runs();
  progress.costs.work = second.work_of_runs() * (first.work / second.work);
  progress.unsaved.clear();
  return progress;
}

std::string describe_need(const PlanNeed& need, const JobShape& shape) {
  if (need.cause == PlanNeed::Cause::kOutdated) {
    return "it is being planned again, and will begin anew, since this release does not make the "
           "checks of its plan of format 6 or 7";
  }
  return fmt::format(
      "it is being planned again, with whole tensors and whole doubles, since {} runs have left "
      "its accuracy in doubt",
      shape.runs);
}

}  // namespace harrow
