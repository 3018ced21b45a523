#include "ledger/jobs/replanning.h"

#include "ledger/jobs/keys.h"
#include "ledger/users/storage.h"

namespace harrow {
namespace {

// The old plan's files stay until the job ends, since the archive may still name them.
Transaction changing_plan(const JobRecord& record, const Digest& plan, const QueueEntry& entry) {
  const JobId& job = record.id;
  return {.puts = {{job_keys::record(job), encode(record)},
                   {job_keys::queue(job), encode(entry)},
                   {job_keys::plan_hash(job), plan.hex()}},
          .deletes = {job_keys::gangs(job)}};
}

Transaction beginning_again(const JobRecord& record, const Digest& plan, bool started) {
  const JobId& job = record.id;
  QueueEntry entry = queue_entry_of(record);
  entry.demand.started = started;
  Transaction change = changing_plan(record, plan, entry);
  change.deletes.push_back(job_keys::done_tasks(job));
  change.prefix_deletes = {job_keys::sums(job), job_keys::sum_blobs(job),
                           job_keys::checkpoints(job)};
  return change;
}

JobRecord record_with(const PlanWanted& wanted, const NewPlan& plan) {
  JobRecord record = wanted.record;
  const JobRecord& planned = plan.stored.record;
  record.shape = planned.shape;
  record.planning_time += planned.planning_time;
  record.predicted_time = planned.predicted_time;
  record.disk_warning = planned.disk_warning;
  if (record.submission) {
    ++record.submission->plans;
    record.submission->following = plan.following;
  }
  return record;
}

void add_files(const PlanWanted& wanted, const NewPlan& plan, Transaction& change) {
  const JobId& job = wanted.record.id;
  const Digest& hash = plan.stored.plan.digest;
  change.puts.push_back({job_keys::leaves_blob(job, hash), encode(plan.stored.leaves)});
  change.puts.push_back({job_keys::plan_blob(job, hash), encode(plan.stored.plan)});
  change.puts.push_back({job_keys::storage(job), encode(wanted.storage + plan.storage)});
  change.puts.push_back(recounting_storage(wanted.record.owner));
}

Transaction ending_need(const PlanWanted& wanted, Progress progress, Transaction change) {
  const JobId& job = wanted.record.id;
  const PlanNeed& need = wanted.need();
  FollowingHistory& history = progress.following;
  if (need.cause == PlanNeed::Cause::kShrunk) history.asked_to_go_on = need.cluster.memory;
  if (need.cause == PlanNeed::Cause::kStranded) history.asked_to_begin = need.cluster.memory;
  progress.need.reset();
  progress.trouble.clear();
  std::ranges::copy(wanted.unchanged, std::back_inserter(change.conditions));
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
  HARROW_CHECK(!wanted.need().keeps_work());
  HARROW_CHECK(plan.if_in_doubt != wanted.constraints());  // Or it might never end.
  JobRecord record = record_with(wanted, plan);
  if (record.submission) {
    record.submission->constraints = wanted.constraints();
    record.submission->if_in_doubt = plan.if_in_doubt;
  }
  const bool is_stranded = wanted.need().cause == PlanNeed::Cause::kStranded;
  const bool started = wanted.progress.started_at || !is_stranded;
  Transaction change = beginning_again(record, plan.stored.plan.digest, started);
  add_files(wanted, plan, change);
  const JobShape old_shape =
      wanted.record.shape.with_further_runs(wanted.progress.further_runs.size());
  Progress progress = carried_over(wanted.progress, old_shape, record.shape);
  if (is_stranded && started) {
    progress.following.began_again = fmt::format(
        "it has begun again, after {} steps, with a plan for the {} nodes that were left",
        progress.steps_done, wanted.need().cluster.nodes);
  }
  return ending_need(wanted, std::move(progress), std::move(change));
}

Transaction going_on(const PlanWanted& wanted, const NewPlan& plan, Transaction checkpoints) {
  const JobRecord record = record_with(wanted, plan);
  const JobShape &before = wanted.record.shape, &shape = record.shape;
  HARROW_CHECK(wanted.need().keeps_work() && before.slices == 1 && shape.slices == 1 &&
               shape.runs == before.runs);
  // Steps that run in parts count once for each. The job's total must not fall.
  Progress progress = wanted.progress;
  const std::uint64_t runs = shape.runs + progress.further_runs.size();
  if (shape.slice_steps < before.slice_steps)
    progress.first_attempt.steps += runs * (before.slice_steps - shape.slice_steps);
  QueueEntry entry = queue_entry_of(record);
  entry.demand.started = progress.started_at.has_value();
  if (progress.steps_done > 0)
    entry.demand.remaining_work *= progress.work_left / shape.work_of_runs();
  Transaction change = changing_plan(record, plan.stored.plan.digest, entry);
  add_files(wanted, plan, change);
  change.conditions = std::move(checkpoints.conditions);
  std::ranges::move(checkpoints.puts, std::back_inserter(change.puts));
  std::ranges::move(checkpoints.deletes, std::back_inserter(change.deletes));
  return ending_need(wanted, std::move(progress), std::move(change));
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
  if (const PlanNeed& need = wanted.need(); need.follows_cluster()) {
    Progress progress = wanted.progress;
    if (need.cause == PlanNeed::Cause::kGrown)
      progress.following.asked_to_grow = need.cluster.nodes;
    if (need.cause == PlanNeed::Cause::kStranded)
      progress.following.outlook = fmt::format("no plan for these was found ({})", reason);
    return ending_need(wanted, std::move(progress), {});
  }
  record.submission.value().if_in_doubt.reset();
  if (wanted.need().constraints.wide) record.submission->why_not_wide = reason;
  return ending_need(wanted, wanted.progress,
                     {.puts = {{job_keys::record(record.id), encode(record)}}});
}

Transaction falling_back(const Fallback& fallback) {
  Transaction change = beginning_again(fallback.record, fallback.plan, true);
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
  if (need.follows_cluster()) {
    return fmt::format("it is being planned again, for the {} nodes that {}, and will {}",
                       need.cluster.nodes,
                       need.cause == PlanNeed::Cause::kGrown ? "there are now" : "are left",
                       need.keeps_work() ? "keep its work" : "begin anew");
  }
  if (need.cause == PlanNeed::Cause::kOutdated) {
    return "it is being planned again, and will begin anew, since this release does not make the "
           "checks of its plan of format 6 or 7";
  }
  if (need.constraints.wide)
    return "it is being planned again, in wide arithmetic, since doubles have lost its digits";
  return fmt::format(
      "it is being planned again, with whole tensors and whole doubles, since {} runs have left "
      "its accuracy in doubt",
      shape.runs);
}

}  // namespace harrow
