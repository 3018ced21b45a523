#include "ledger/jobs/replanning.h"

#include "base/version.h"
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

Transaction beginning_again(const JobRecord& record, const Digest& plan) {
  const JobId& job = record.id;
  QueueEntry entry = queue_entry_of(record);
  entry.demand.started = true;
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
  // What was no faster than one plan may well be faster than the next.
  if (wanted.need().cause != PlanNeed::Cause::kGrown) progress.following.asked_to_grow = 0;
  progress.need.reset();
  progress.trouble.clear();
  std::ranges::copy(wanted.unchanged, std::back_inserter(change.conditions));
  change.puts.push_back({job_keys::progress(job), encode(progress)});
  change.puts.push_back({job_keys::epoch(job), ""});
  return change;
}

void append(Transaction more, Transaction& change) {
  std::ranges::move(more.conditions, std::back_inserter(change.conditions));
  std::ranges::move(more.puts, std::back_inserter(change.puts));
  std::ranges::move(more.deletes, std::back_inserter(change.deletes));
}

QueueEntry entry_to_go_on(const JobRecord& record, const Progress& progress) {
  QueueEntry entry = queue_entry_of(record);
  entry.demand.started = progress.started_at.has_value();
  if (progress.steps_done > 0)
    entry.demand.remaining_work *= progress.work_left / record.shape.work_of_runs();
  entry.demand.kept = progress.kept;
  return entry;
}

// The totals that clients see stay as they are. Both shapes have their further runs.
void count_on(Progress& progress, const JobShape& before, const JobShape& after) {
  FollowingHistory& history = progress.following;
  if (history.slices_counted == 0) history.slices_counted = before.slices;
  const double total = progress.steps_shown(before.steps()) - progress.first_attempt.steps;
  if (after.steps() > 0) history.step_weight = total / after.steps();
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
  HARROW_CHECK(!wanted.need().follows_cluster());
  HARROW_CHECK(plan.if_in_doubt != wanted.constraints());  // Or it might never end.
  JobRecord record = record_with(wanted, plan);
  if (record.submission) {
    record.submission->constraints = wanted.constraints();
    record.submission->if_in_doubt = plan.if_in_doubt;
  }
  Transaction change = beginning_again(record, plan.stored.plan.digest);
  add_files(wanted, plan, change);
  const JobShape old_shape =
      wanted.record.shape.with_further_runs(wanted.progress.further_runs.size());
  return ending_need(wanted, carried_over(wanted.progress, old_shape, record.shape),
                     std::move(change));
}

Transaction going_on(const PlanWanted& wanted, const NewPlan& plan, Transaction checkpoints) {
  JobRecord record = record_with(wanted, plan);
  const JobShape &before = wanted.record.shape, &shape = record.shape;
  HARROW_CHECK(wanted.need().follows_cluster() && before.slices == 1 && shape.slices == 1 &&
               shape.runs == before.runs);
  record.submission.value().following.value().key_offset = wanted.key_offset();
  // Steps that run in parts count once for each. The job's total must not fall.
  Progress progress = wanted.progress;
  const std::uint64_t runs = shape.runs + progress.further_runs.size();
  if (active_format() >= kFormatOfKeptPlans) {
    count_on(progress, before.with_further_runs(progress.further_runs.size()),
             shape.with_further_runs(progress.further_runs.size()));
  } else if (shape.slice_steps < before.slice_steps) {
    progress.first_attempt.steps += runs * (before.slice_steps - shape.slice_steps);
  }
  Transaction change =
      changing_plan(record, plan.stored.plan.digest, entry_to_go_on(record, progress));
  add_files(wanted, plan, change);
  append(std::move(checkpoints), change);
  return ending_need(wanted, std::move(progress), std::move(change));
}

Transaction refitting(const PlanWanted& wanted, const JobShape& shape) {
  JobRecord record = wanted.record;
  HARROW_CHECK(shape.tasks() == record.shape.tasks() && shape.steps() == record.shape.steps());
  record.shape = shape;
  return ending_need(wanted, wanted.progress,
                     changing_plan(record, wanted.plan, entry_to_go_on(record, wanted.progress)));
}

Attempt present_attempt(const JobRecord& record, const Digest& plan, const Progress& progress,
                        double share_left) {
  const StoredSubmission& submission = record.submission.value();
  return {.plan = plan,
          .shape = record.shape,
          .predicted_time = record.predicted_time,
          .disk_warning = record.disk_warning,
          .following = submission.following.value(),
          .if_in_doubt = submission.if_in_doubt,
          .further_runs = progress.further_runs,
          .first_task = progress.first_attempt.tasks,
          .share_left = share_left};
}

// No two plans of a job have the same, so a key that is left over can never be misread.
std::uint64_t next_key_offset(const PlanWanted& wanted) {
  const std::uint32_t plans = wanted.record.submission.value().plans;
  HARROW_CHECK(plans < job_keys::kKeyOffsets);
  return plans * job_keys::kKeyOffsetUnit;
}

Transaction setting_aside(const PlanWanted& wanted, const NewPlan& plan, double share_left,
                          std::optional<Transaction> handing_over) {
  HARROW_CHECK(wanted.need().follows_cluster() && active_format() >= kFormatOfKeptPlans);
  HARROW_CHECK(plan.if_in_doubt != wanted.constraints());
  Progress progress = wanted.progress;
  const Attempt present = present_attempt(wanted.record, wanted.plan, progress, share_left);
  Attempt next = present_attempt(record_with(wanted, plan), plan.stored.plan.digest, progress, 1);
  next.following.key_offset = next_key_offset(wanted);
  if (!handing_over) {
    next.if_in_doubt = plan.if_in_doubt;
    next.further_runs.clear();
  }
  next.first_task += present.whole_shape().tasks();
  JobRecord record = wanted.record;
  record.planning_time += plan.stored.record.planning_time;
  Transaction change = going_back(record, present, next, progress);
  add_files(wanted, plan, change);
  if (handing_over) append(*std::move(handing_over), change);
  return ending_need(wanted, std::move(progress), std::move(change));
}

Transaction going_back(const JobRecord& record, const Attempt& present, const Attempt& next,
                       Progress& progress) {
  HARROW_CHECK(next.following.key_offset != present.following.key_offset);
  JobRecord changed = record;
  changed.shape = next.shape;
  changed.predicted_time = next.predicted_time;
  changed.disk_warning = next.disk_warning;
  StoredSubmission& submission = changed.submission.value();
  ++submission.plans;
  submission.following = next.following;
  submission.if_in_doubt = next.if_in_doubt;

  std::erase(progress.kept, next);
  progress.kept.push_back(present);
  const JobShape before = present.whole_shape(), after = next.whole_shape();
  count_on(progress, before, after);
  progress.further_runs = next.further_runs;
  progress.first_attempt.tasks = next.first_task;
  progress.work_left = next.share_left * after.work_of_runs();
  if (after.work > Seconds{})
    progress.costs.work *=
        before.work / before.work_of_runs() / (after.work / after.work_of_runs());
  progress.unsaved.clear();
  return changing_plan(changed, next.plan, entry_to_go_on(changed, progress));
}

void dropping_overtaken(const JobId& job, const Attempt& kept, const Attempt& present,
                        Transaction& change) {
  const std::uint64_t offset = kept.following.key_offset;
  HARROW_CHECK(present.has_overtaken(kept) && offset != present.following.key_offset);
  for (const std::string& prefix :
       {job_keys::sums(job), job_keys::sum_blobs(job), job_keys::checkpoints(job)}) {
    if (offset != 0) change.prefix_deletes.push_back(prefix + job_keys::plan_tag(offset));
    for (char digit = '0'; offset == 0 && digit <= '9'; ++digit)
      change.prefix_deletes.push_back(prefix + digit);
  }
}

Transaction refusing_plan(const PlanWanted& wanted, const Refused& refusal) {
  HARROW_CHECK(dynamic_cast<const NotNow*>(&refusal) == nullptr);
  JobRecord record = wanted.record;
  Progress progress = wanted.progress;
  FollowingHistory& history = progress.following;
  const PlanNeed& need = wanted.need();
  switch (need.cause) {
    case PlanNeed::Cause::kOutdated: {
      const std::string text = fmt::format(
          "its plan is of an earlier release, and no new one could be made ({}); submit it again",
          refusal.what());
      Transaction failing = ending(record.id, {JobState::kFailed, text, wall_now()});
      failing.conditions = wanted.unchanged;
      return failing;
    }
    case PlanNeed::Cause::kDoubt:
      record.submission.value().if_in_doubt.reset();
      if (need.constraints.wide) record.submission->why_not_wide = refusal.what();
      return ending_need(wanted, progress,
                         {.puts = {{job_keys::record(record.id), encode(record)}}});
    case PlanNeed::Cause::kGrown:
      history.asked_to_grow = need.cluster.nodes;
      break;
    case PlanNeed::Cause::kShrunk:
    case PlanNeed::Cause::kStranded:
      history.refusals = history.refused_for == need.cluster ? history.refusals + 1 : 1;
      history.refused_for = need.cluster;
      history.outlook = fmt::format(
          "it keeps its work, and will look again, but no plan for these was found ({})",
          refusal.what());
  }
  return ending_need(wanted, std::move(progress), {});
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
    earlier.slices = progress.slices_shown(first, first.slices);
    earlier.steps = progress.steps_shown(first.steps());
  }
  earlier.fraction = progress.fraction_done;
  progress.further_runs.clear();
  progress.kept.clear();  // No other plan with the same constraints would do better.
  progress.following.slices_counted = 0;
  progress.following.step_weight = 1;
  progress.work_left = second.work_of_runs();
  progress.costs.work = second.work_of_runs() * (first.work / second.work);
  progress.unsaved.clear();
  return progress;
}

std::string describe_need(const PlanNeed& need, const JobShape& shape) {
  if (need.follows_cluster()) {
    return fmt::format(
        "it is being planned again, for the {} nodes that {}, and will keep its work",
        need.cluster.nodes, need.cause == PlanNeed::Cause::kGrown ? "there are now" : "are left");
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
