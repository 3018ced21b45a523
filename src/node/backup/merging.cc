#include "node/backup/merging.h"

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

std::optional<TokenRecord> token_in(const Snapshot& snapshot) {
  if (!snapshot.subject.starts_with(archive::kTokenKind) || snapshot.entries.empty()) {
    return std::nullopt;
  }
  return decode<TokenRecord>(snapshot.entries.begin()->second);
}

// What never changes about it. Empty if that is not known.
std::string identity_of(const Snapshot& snapshot) {
  if (const auto token = token_in(snapshot)) return encode(std::pair(token->digest, token->user));
  const auto job = job_of(snapshot);
  const auto record = job ? record_at<JobRecord>(snapshot, job_keys::record(*job)) : std::nullopt;
  return record ? encode(std::pair(record->owner, record->submitted_at)) : "";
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
  if (record && record->submission) return {kInputs, record->submission->plans};
  return {kInputs, item.snapshot.entries.contains(job_keys::fallback(*job)) ? 1u : 2u};
}

void adapt(Snapshot& saved, std::uint64_t origin) {
  if (const auto job = job_of(saved)) {
    auto record = record_at<JobRecord>(saved, job_keys::record(*job));
    if (origin == 0 || !record || record->origin != 0) return;
    record->origin = origin;
    saved.entries[job_keys::record(*job)] = encode(*record);
    if (auto second = record_at<Fallback>(saved, job_keys::fallback(*job))) {
      second->record.origin = origin;
      saved.entries[job_keys::fallback(*job)] = encode(*second);
    }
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
