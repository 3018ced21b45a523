#include "node/backup/merging.h"

#include <algorithm>

#include "ledger/jobs/keys.h"
#include "ledger/jobs/lifecycle.h"
#include "ledger/users/tokens.h"
#include "schedule/coordinator/claim.h"

namespace harrow::backup {
namespace {

using archive::record_at;
using archive::Snapshot;

std::optional<JobId> job_of(const Snapshot& snapshot) {
  const Snapshot bare{snapshot.subject};
  return Item{bare}.job();
}

std::optional<JobRecord> record_in(const Snapshot& snapshot) {
  const auto job = job_of(snapshot);
  return job ? record_at<JobRecord>(snapshot, job_keys::record(*job)) : std::nullopt;
}

std::optional<TokenRecord> token_in(const Snapshot& snapshot) {
  if (!snapshot.subject.starts_with(archive::kTokenKind) || snapshot.entries.empty()) {
    return std::nullopt;
  }
  return decode<TokenRecord>(snapshot.entries.begin()->second);
}

// What never changes about it. Empty if that is not known.
std::string identity_of(const Snapshot& snapshot) {
  if (const auto token = token_in(snapshot)) return encode(std::pair(token->digest, token->user));
  const auto record = record_in(snapshot);
  return record ? encode(std::pair(record->owner, record->submitted_at)) : "";
}

void set_origin(Snapshot& snapshot, std::uint64_t origin) {
  auto record = record_in(snapshot);
  if (!record || record->origin == origin) return;
  record->origin = origin;
  snapshot.entries[job_keys::record(record->id)] = encode(*record);
  if (auto second = record_at<Fallback>(snapshot, job_keys::fallback(record->id))) {
    second->record.origin = origin;
    snapshot.entries[job_keys::fallback(record->id)] = encode(*second);
  }
}

// Wide numbers are the last resort.
std::uint64_t count_remedies(const PlanConstraints& constraints) {
  return constraints.wide ? 3 : unsigned{constraints.exact} + unsigned{constraints.unproved};
}

double share_left(const Worth& worth) {
  const double summed = static_cast<double>(worth.sums) / static_cast<double>(worth.shape.tasks());
  const double saved = worth.checkpoint_steps / std::max<double>(1, worth.shape.steps());
  return std::max(0.0, 1 - summed - saved);
}

}  // namespace

void require_no_conflict(const Snapshot& saved, const Snapshot& present) {
  const std::string theirs = identity_of(saved), ours = identity_of(present);
  if (theirs.empty() || ours.empty() || theirs == ours) return;
  throw Refused("the backup conflicts with this cluster, which has another {}", saved.subject);
}

bool adds_to(const Item& saved, const Snapshot& present) {
  if (saved.snapshot.stage <= present.stage) return false;
  return !saved.job() || present.stage == archive::kUnknown ||
         worth_of(saved).kind == Worth::Kind::kResult;
}

Worth worth_of(const Item& item) {
  using enum Worth::Kind;
  const auto job = item.job();
  if (!job || !item.lost.empty()) return {kNothing};
  if (item.snapshot.stage == archive::kDeleted) return {kDeletion};
  if (const auto end = record_at<JobEnd>(item.snapshot, job_keys::end(*job))) {
    if (end->result) return {kResult};
    return {end->state == JobState::kCancelled ? kCancellation : kFailure};
  }
  const auto record = record_at<JobRecord>(item.snapshot, job_keys::record(*job));
  if (!record) return {kInputs};
  const auto progress = record_at<Progress>(item.snapshot, job_keys::progress(*job));
  // A job that keeps no submission begins again only if it must: after a doubt, or an upgrade.
  const std::uint64_t given_up = (progress ? progress->first_attempt.tasks : 0) +
                                 (item.snapshot.entries.contains(job_keys::fallback(*job)) ? 0 : 1);
  return {
      .kind = kInputs,
      .remedies = record->submission ? count_remedies(record->submission->constraints) : given_up,
      .plan = item.plan(),
      .shape = record->shape.with_further_runs(progress ? progress->further_runs.size() : 0)};
}

// Two plans may have been timed on different clusters, so the earlier one must be ahead both in
// the share that is done and in the work that is left.
bool outlasts(const Worth& earlier, const Worth& now) {
  if (earlier.kind == Worth::Kind::kFailure) return false;
  if (earlier.kind != now.kind) return earlier.kind > now.kind;
  if (earlier.remedies != now.remedies) return earlier.remedies > now.remedies;
  if (earlier.plan == now.plan) {
    return std::pair(earlier.sums, earlier.checkpoint_steps) >
           std::pair(now.sums, now.checkpoint_steps);
  }
  return share_left(earlier) < share_left(now) &&
         share_left(earlier) * earlier.shape.work < share_left(now) * now.shape.work;
}

std::vector<Worth> worths_of(const Item& item, const schedule::TaskSet& done,
                             const std::map<std::uint64_t, double>& checkpoint_steps) {
  const Worth present = worth_of(item);
  const auto record = record_in(item.snapshot);
  if (present.kind != Worth::Kind::kInputs || !record) return {present};
  const auto with_work = [&](Worth worth, std::uint64_t key_offset) {
    worth.sums = schedule::tasks_of_plan(done, key_offset).size();
    for (const auto& [slot, steps] : checkpoint_steps) {
      if (job_keys::key_offset_in(slot) == key_offset) worth.checkpoint_steps += steps;
    }
    return worth;
  };
  std::vector worths{
      with_work(present, key_offset_of(record->submission.value_or(StoredSubmission{}).following))};
  const auto progress = record_at<Progress>(item.snapshot, job_keys::progress(record->id));
  if (!progress) return worths;
  for (const Attempt& kept : progress->kept) {
    Worth worth = present;
    worth.plan = kept.plan.hex();
    worth.shape = kept.whole_shape();
    worths.push_back(with_work(worth, kept.following.key_offset));
  }
  return worths;
}

bool outlasts(const std::vector<Worth>& earlier, const std::vector<Worth>& now) {
  return std::ranges::any_of(earlier, [&](const Worth& one) {
    return std::ranges::all_of(now, [&](const Worth& other) { return outlasts(one, other); });
  });
}

void take_origin(const Snapshot& now, Snapshot& earlier) {
  if (const auto record = record_in(now)) set_origin(earlier, record->origin);
}

void adapt(Snapshot& saved, std::uint64_t origin) {
  if (job_of(saved)) {
    const auto record = record_in(saved);
    if (origin != 0 && record && record->origin == 0) set_origin(saved, origin);
    return;
  }
  std::optional<TokenRecord> token = token_in(saved);
  if (!token) return;
  token->adopted = true;
  saved.entries.begin()->second = encode(*token);
}

Transaction going_on(const JobId& job, const Snapshot& saved, const schedule::TaskSet& done,
                     const std::vector<std::uint64_t>& places) {
  Transaction change;
  std::optional<Progress> progress = record_at<Progress>(saved, job_keys::progress(job));
  if (!progress) return change;
  // These speak of the other cluster's nodes and gangs.
  progress->epoch = progress->newest_gang = {};
  progress->trouble = progress->unsaved = progress->hindrance = "";
  progress->breaks = {};
  progress->being_read.clear();

  QueueEntry entry = queue_entry_of(decode<JobRecord>(saved.entries.at(job_keys::record(job))));
  entry.demand.started = progress->started_at.has_value();
  entry.demand.remaining_work *= 1 - progress->fraction_done;
  change.puts = {{job_keys::progress(job), encode(*progress)},
                 {job_keys::queue(job), encode(entry)},
                 {job_keys::done_tasks(job), encode(done)},
                 {job_keys::epoch(job), ""}};
  for (const std::uint64_t place : places) {
    if (!done.contains(schedule::slot_at(place))) continue;
    change.deletes.push_back(job_keys::checkpoint(job, place));
  }
  return change;
}

}  // namespace harrow::backup
