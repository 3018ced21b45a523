#include "ledger/jobs/status.h"

#include <algorithm>

#include "ledger/archive/keys.h"
#include "ledger/durable_ledger.h"
#include "ledger/jobs/keys.h"
#include "ledger/jobs/replanning.h"

namespace harrow {
namespace {

// The order of a job's keys in a read.
enum Part {
  kRecord,
  kEnd,
  kProgress,
  kGangs,
  kLoan,
  kResultBlob,
  kDue,
  kCoordinated,
  kClosed,
  kParts
};

constexpr std::size_t kJobsPerRead = 16;
constexpr std::size_t kRecordsPerPage = 128;

using Parts = std::span<const std::optional<Entry>>;

void describe_ended(JobStatus& status, JobEnd end, Parts parts) {
  status.state = end.state;
  status.reason = std::move(end.reason);
  status.ended_at = end.ended_at;
  status.result = std::move(end.result);
  if (status.result) status.result->mantissa.blob = decode_entry<BlobRecord>(parts[kResultBlob]);
}

// The allocator may know of a member's death before the coordinator does.
std::vector<GangStatus> living_gangs(const Entry& listed, const Loan& loan) {
  auto gangs = decode<std::vector<GangStatus>>(listed.value);
  const std::set<NodeId> out = loan.nodes_out();
  std::erase_if(gangs, [&](const GangStatus& gang) {
    return !std::ranges::all_of(gang.members, [&](const NodeId& id) { return out.contains(id); });
  });
  return gangs;
}

void describe_unfinished(JobStatus& status, Parts parts) {
  const Loan loan = decode_entry<Loan>(parts[kLoan]).value_or(Loan{});
  if (loan.coordinator) status.coordinator = loan.coordinator->id;
  // Gangs do not outlive their coordinator, though it leaves their list behind for its successor.
  const std::optional<Entry>&gangs = parts[kGangs], &coordinated = parts[kCoordinated];
  if (gangs && coordinated && gangs->modified > coordinated->modified) {
    status.gangs = living_gangs(*gangs, loan);
  }

  const bool started = status.progress.started_at.has_value();
  if (status.progress.need) {
    status.state = JobState::kPaused;
    status.reason = describe_need(*status.progress.need, status.shape());
    if (!status.progress.trouble.empty()) status.reason += "; " + status.progress.trouble;
    if (loan.paused) status.reason += "; " + loan.reason;
  } else if (loan.nodes.empty() && !loan.reason.empty() && !status.gangs.empty()) {
    status.state = JobState::kRunning;
    status.reason = "it is saving its work, and will then be paused: " + loan.reason;
  } else if (loan.nodes.empty() && !loan.reason.empty()) {
    const bool only_awaits_its_turn = !started && !loan.paused && !loan.behind_held_up_job;
    status.state = only_awaits_its_turn ? JobState::kQueued : JobState::kPaused;
    status.reason = loan.reason;
    status.expected_start = loan.expected_start;
    const std::string& outlook = status.progress.following.outlook;
    if (loan.paused && !outlook.empty()) status.reason += "; " + outlook;
    if (!status.progress.trouble.empty()) status.reason += "; " + status.progress.trouble;
  } else if (!status.progress.trouble.empty()) {
    status.state = JobState::kPaused;
    status.reason = status.progress.trouble;
  } else {
    status.state = started ? JobState::kRunning : JobState::kQueued;
    status.reason = status.progress.hindrance;
    if (status.reason.empty()) status.reason = status.progress.breaks.complaint();
    if (status.reason.empty()) status.reason = status.progress.unsaved;
    if (status.reason.empty()) status.reason = status.record.disk_warning;
    if (status.reason.empty() && !status.progress.kept.empty()) {
      status.reason = fmt::format(
          "it keeps the work of its plan for {} nodes, until its present plan has overtaken that",
          status.progress.kept.back().following.planned_for);
    }
    const std::optional<StoredSubmission>& submission = status.record.submission;
    if (status.reason.empty() && submission && submission->constraints.wide)
      status.reason = "it goes on in wide arithmetic, since doubles have lost its digits";
  }
  if (!parts[kClosed]) return;
  status.reason =
      "the cluster is closed for its last backup; the job will go on when that has been restored, "
      "or the cluster reopened";
  status.expected_start.reset();
}

JobStatus status_of(Parts parts, Revision revision) {
  JobStatus status{.record = decode<JobRecord>(parts[kRecord]->value), .revision = revision};
  status.progress = decode_entry<Progress>(parts[kProgress]).value_or(Progress{});
  status.is_archived = !parts[kDue];
  if (parts[kEnd]) {
    describe_ended(status, decode<JobEnd>(parts[kEnd]->value), parts);
  } else {
    describe_unfinished(status, parts);
  }
  return status;
}

Transaction reading_of(std::span<const JobId> jobs) {
  Transaction reading;
  for (const JobId& job : jobs) {
    reading.reads.insert(
        reading.reads.end(),
        {job_keys::record(job), job_keys::end(job), job_keys::progress(job), job_keys::gangs(job),
         job_keys::loan(job), job_keys::result_blob(job), archive::kDue + archive::subject_of(job),
         job_keys::coordinated(job), kClosedKey});
  }
  return reading;
}

// Leaves out those that are unknown.
std::vector<JobStatus> read_statuses(Ledger& ledger, std::span<const JobId> jobs) {
  const auto outcome = ledger.commit_or_throw(reading_of(jobs));
  std::vector<JobStatus> statuses;
  for (std::size_t i = 0; i < jobs.size(); ++i) {
    const Parts parts = Parts(outcome.reads).subspan(i * kParts, kParts);
    if (parts[kRecord]) statuses.push_back(status_of(parts, outcome.revision));
  }
  return statuses;
}

void visit_unfinished(Ledger& ledger, std::span<const JobId> jobs,
                      const std::function<void(JobStatus)>& visit) {
  for (std::size_t first = 0; first < jobs.size(); first += kJobsPerRead) {
    const auto batch = jobs.subspan(first, std::min(kJobsPerRead, jobs.size() - first));
    for (JobStatus& status : read_statuses(ledger, batch)) {
      if (!status.ended_at) visit(std::move(status));
    }
  }
}

void visit_wanted(Ledger& ledger, const std::vector<Entry>& records,
                  const std::function<bool(const JobRecord&)>& wanted,
                  const std::function<void(JobStatus)>& visit) {
  std::vector<JobId> batch;
  const auto flush = [&] {
    for (JobStatus& status : read_statuses(ledger, batch)) visit(std::move(status));
    batch.clear();
  };
  for (const Entry& entry : records) {
    const auto record = decode<JobRecord>(entry.value);
    if (wanted(record)) batch.push_back(record.id);
    if (batch.size() == kJobsPerRead) flush();
  }
  if (!batch.empty()) flush();
}

}  // namespace

// The times come from different nodes' clocks, so a difference may be a little below zero.
Seconds JobStatus::queued_time(WallTime now) const {
  const WallTime until = progress.started_at.value_or(ended_at.value_or(now));
  return std::max(Seconds{0}, until - record.accepted_at);
}

Seconds JobStatus::running_time(WallTime now) const {
  if (!progress.started_at) return {};
  return std::max(Seconds{0}, ended_at.value_or(now) - *progress.started_at);
}

std::vector<std::string> keys_of_status(const JobId& job) {
  return reading_of({&job, 1}).reads;
}

std::optional<JobStatus> read_job_status(Ledger& ledger, const JobId& job) {
  std::vector<JobStatus> statuses = read_statuses(ledger, {&job, 1});
  if (statuses.empty()) return std::nullopt;
  return std::move(statuses.front());
}

StatusAndEntry read_job_status_and(Ledger& ledger, const JobId& job, const std::string& key) {
  Transaction reading = reading_of({&job, 1});
  reading.reads.push_back(key);
  const auto outcome = ledger.commit_or_throw(reading);
  const Parts parts = Parts(outcome.reads).first(kParts);
  if (!parts[kRecord]) return {std::nullopt, outcome.reads.back()};
  return {status_of(parts, outcome.revision), outcome.reads.back()};
}

std::optional<JobId> list_jobs_after(Ledger& ledger, const JobId& after,
                                     const std::function<bool(const JobRecord&)>& wanted,
                                     const std::function<void(JobStatus)>& visit) {
  const Page page =
      ledger.read_page({job_keys::kRecords, job_keys::record(after) + '\0', kRecordsPerPage});
  visit_wanted(ledger, page.entries, wanted, visit);
  if (!page.more) return std::nullopt;
  return job_keys::job_in(page.entries.back().key, job_keys::kRecords);
}

std::optional<JobId> list_jobs_in(Ledger& ledger, const std::string& index, const JobId& after,
                                  const std::function<bool(const JobRecord&)>& wanted,
                                  const std::function<void(JobStatus)>& visit) {
  const Page page = ledger.read_page({index, index + after.value + '\0', kRecordsPerPage});
  if (page.entries.empty()) return std::nullopt;
  std::vector<std::string> keys;
  for (const Entry& entry : page.entries)
    keys.push_back(job_keys::record(job_keys::job_in(entry.key, index)));
  std::vector<Entry> records;
  for (std::optional<Entry>& record : ledger.get_all(std::move(keys))) {
    if (record) records.push_back(std::move(*record));
  }
  visit_wanted(ledger, records, wanted, visit);
  if (!page.more) return std::nullopt;
  return job_keys::job_in(page.entries.back().key, index);
}

void list_unfinished_jobs(Ledger& ledger, const std::function<void(JobStatus)>& visit) {
  std::vector<JobId> jobs;
  for (const auto& [job, owner] : read_unfinished_jobs(ledger)) jobs.push_back(job);
  visit_unfinished(ledger, jobs, visit);
}

std::map<NodeId, std::vector<JobId>> read_jobs_by_node(Ledger& ledger) {
  std::vector<JobId> started;
  ledger.scan(job_keys::kGangs, [&](Entry entry) {
    started.push_back(job_keys::job_in(entry.key, job_keys::kGangs));
  });
  std::map<NodeId, std::vector<JobId>> jobs;
  visit_unfinished(ledger, started, [&](const JobStatus& status) {
    for (const GangStatus& gang : status.gangs) {
      for (const NodeId& member : gang.members) jobs[member].push_back(status.record.id);
    }
  });
  return jobs;
}

std::map<JobId, std::string> read_unfinished_jobs(Ledger& ledger) {
  std::map<JobId, std::string> owners;
  ledger.scan(job_keys::kQueue, [&](Entry entry) {
    owners[job_keys::job_in(entry.key, job_keys::kQueue)] = decode<QueueEntry>(entry.value).owner;
  });
  return owners;
}

void watch_job_ends(Ledger& ledger, Revision after,
                    const std::function<void(const JobId&, Revision)>& ended,
                    std::stop_token stop) {
  const auto visit = [&](const std::vector<Change>& changes) {
    for (const Change& change : changes) {
      ended(job_keys::job_in(change.entry.key, job_keys::kEnds), change.entry.modified);
    }
  };
  ledger.watch(job_keys::kEnds, after, visit, stop);
}

}  // namespace harrow
