// Jobs as clients see them. Each status is read at one revision, linearizably, so its progress is
// never behind that of an earlier one. All throw Unavailable.
#pragma once

#include <functional>
#include <map>

#include "ledger/jobs/records.h"
#include "ledger/ledger.h"

namespace harrow {

struct JobStatus {
  JobRecord record;
  JobState state = JobState::kQueued;
  std::string reason;
  std::optional<WallTime> expected_start;  // While it waits for its turn. It may have passed.
  Progress progress;
  std::vector<GangStatus> gangs;  // Without those that have lost a member.
  std::optional<NodeId> coordinator;
  std::optional<WallTime> ended_at;
  std::optional<JobResult> result;  // When done. Its blob names the present holders.
  Revision revision = 0;
  bool is_archived = true;  // Until its acceptance or its end is, no client may be told of that.

  // With the runs that have been added since its acceptance, so its totals can grow.
  JobShape shape() const { return record.shape.with_further_runs(progress.further_runs.size()); }

  // Up to `now`, if they are not over yet.
  Seconds queued_time(WallTime now) const;
  Seconds running_time(WallTime now) const;
};

std::optional<JobStatus> read_job_status(Ledger& ledger, const JobId& job);
// Those that it reads.
std::vector<std::string> keys_of_status(const JobId& job);

// The same, with any other key in the same round trip.
using StatusAndEntry = std::pair<std::optional<JobStatus>, std::optional<Entry>>;
StatusAndEntry read_job_status_and(Ledger& ledger, const JobId& job, const std::string& key);

// Looks at the next few jobs whose ids follow `after`, which may be empty, and visits in order
// those that `wanted` chooses. Returns the id to go on after, or nothing if no job follows.
std::optional<JobId> list_jobs_after(Ledger& ledger, const JobId& after,
                                     const std::function<bool(const JobRecord&)>& wanted,
                                     const std::function<void(JobStatus)>& visit);

// The same among the jobs that have a key under `index`, such as job_keys::jobs_of(owner) or
// job_keys::kQueue, at a cost that does not grow with the others.
std::optional<JobId> list_jobs_in(Ledger& ledger, const std::string& index, const JobId& after,
                                  const std::function<bool(const JobRecord&)>& wanted,
                                  const std::function<void(JobStatus)>& visit);

// Visits all the jobs that have not ended, at a cost that does not grow with the others.
void list_unfinished_jobs(Ledger& ledger, const std::function<void(JobStatus)>& visit);

// The jobs that each busy node is computing for.
std::map<NodeId, std::vector<JobId>> read_jobs_by_node(Ledger& ledger);

// The owner of each job that has not ended.
std::map<JobId, std::string> read_unfinished_jobs(Ledger& ledger);

// Tells of the jobs that end later than `after`, and when. Returns as Ledger::watch does.
void watch_job_ends(Ledger& ledger, Revision after,
                    const std::function<void(const JobId&, Revision)>& ended, std::stop_token stop);

}  // namespace harrow
