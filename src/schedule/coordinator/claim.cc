#include "schedule/coordinator/claim.h"

#include <algorithm>

#include "ledger/jobs/blobs.h"
#include "ledger/jobs/keys.h"
#include "schedule/stored_shapes.h"

namespace harrow::schedule {
namespace {

// The order of the reads.
enum Part { kEpoch, kPlanHash, kQueue, kProgress, kDone, kGangs, kFallback, kRecord };

// Names the epoch that it replaces, so that it cannot land late and depose our own next claim.
Transaction claiming(const JobId& job, const Condition& duty, LeaseId lease, Revision last_epoch) {
  return {
      .conditions = {duty, value_is(job_keys::unfinished(job), job.value),
                     modified_at(job_keys::epoch(job), last_epoch)},
      .puts = {{job_keys::epoch(job), ""}, {job_keys::coordinated(job), "", lease}},
      .reads = {job_keys::epoch(job), job_keys::plan_hash(job), job_keys::queue(job),
                job_keys::progress(job), job_keys::done_tasks(job), job_keys::gangs(job),
                job_keys::fallback(job), job_keys::record(job)},
  };
}

}  // namespace

std::optional<Claim> claim_job(Ledger& ledger, const JobId& job, const Condition& duty,
                               LeaseId lease) {
  Outcome outcome = ledger.commit_or_throw(claiming(job, duty, lease, 0));
  if (outcome.reads.empty()) return std::nullopt;  // The lease has ended.
  if (!outcome.committed() && outcome.reads[kEpoch]) {
    outcome = ledger.commit_or_throw(claiming(job, duty, lease, outcome.reads[kEpoch]->modified));
  }
  const auto& reads = outcome.reads;
  if (!outcome.committed()) return std::nullopt;

  Claim claim{.job = job,
              .epoch = Epoch{outcome.revision},
              .plan = Digest::from_hex(reads[kPlanHash]->value),
              .entry = decode<QueueEntry>(reads[kQueue]->value),
              .fallback = decode_entry<Fallback>(reads[kFallback])};
  claim.record = decode<JobRecord>(reads[kRecord]->value);
  const std::uint64_t key_offset = key_offset_of(claim.entry.following);
  claim.done_by_all_plans = decode_entry<TaskSet>(reads[kDone]).value_or(TaskSet{});
  claim.done = tasks_of_plan(claim.done_by_all_plans, key_offset);
  claim.entry.shape = with_floor_lowered(claim.entry.shape);
  if (claim.record.submission) claim.if_in_doubt = claim.record.submission->if_in_doubt;
  if (reads[kProgress]) {
    claim.progress = decode<Progress>(reads[kProgress]->value);
    if (!claim.progress.kept.empty()) claim.sum_files = listing_sum_files(ledger, job);
    claim.progress_revision = reads[kProgress]->modified;
    claim.manifests = read_manifests(ledger, job, key_offset);
    std::erase_if(claim.manifests,
                  [&](const auto& slot) { return slot.second.plan != claim.plan; });
  }
  if (reads[kGangs]) {
    const auto gangs = decode<std::vector<GangStatus>>(reads[kGangs]->value);
    claim.gangs_cut_short = std::ranges::count(gangs, false, &GangStatus::duplicate);
  }
  return claim;
}

Manifests read_manifests(Ledger& ledger, const JobId& job,
                         std::optional<std::uint64_t> key_offset) {
  Manifests manifests;
  ledger.scan(job_keys::checkpoints(job), [&](const Entry& entry) {
    const std::uint64_t place = job_keys::number_in(entry.key);
    if (!key_offset || key_offset == job_keys::key_offset_in(place))
      manifests[place] = decode<Manifest>(entry.value);
  });
  return manifests;
}

TaskSet tasks_of_plan(const TaskSet& of_all_plans, std::uint64_t key_offset) {
  TaskSet own;
  for (const auto& [begin, end] : of_all_plans.runs) {
    if (job_keys::key_offset_in(begin) == key_offset)
      own.runs[begin - key_offset] = end - key_offset;
  }
  return own;
}

}  // namespace harrow::schedule
