#include "schedule/simulation/checker.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "ledger/jobs/keys.h"

namespace harrow::simulation {
namespace {

// Every key that matters here is "jobs/KIND/JOB", perhaps with more after it.
JobId job_of(const std::string& key) {
  return job_keys::job_in(key, key.substr(0, key.find('/', sizeof "jobs") + 1));
}

std::uint64_t slices_of(const JobShape& shape, std::uint64_t task) {
  const std::uint64_t first = task % shape.ranges() * shape.slices_per_range;
  return std::min(shape.slices, first + shape.slices_per_range) - first;
}

}  // namespace

std::uint64_t Checker::Job::committed_in(const std::vector<std::uint32_t>& further_runs) const {
  return std::ranges::count_if(committed, [&](std::uint64_t task) {
    const std::uint64_t run = task / shape.ranges();
    return run < first_runs || std::ranges::count(further_runs, run) > 0;
  });
}

void Checker::committed(const Transaction& transaction, Revision revision) {
  std::optional<JobId> progressed;
  bool lends = false;
  for (const Put& put : transaction.puts) {
    trace_ = checksum(bytes_of(put.value), checksum(bytes_of(put.key), trace_));
    see_put(put, transaction, revision);
    if (put.key == job_keys::progress(job_of(put.key))) progressed = job_of(put.key);
    lends |= put.key.starts_with(job_keys::kLoans);
  }
  for (const std::string& key : transaction.deletes) {
    if (const auto job = jobs_.find(job_of(key)); job != jobs_.end()) {
      job->second.checkpoints.erase(key);
      require(!key.starts_with(job_keys::sums(job->first)), "{} was withdrawn", key);
    }
  }
  if (progressed) {
    const Job& job = jobs_.at(*progressed);
    require(job.bequeathed.empty(), "job {} has lost a checkpoint with its plan", *progressed);
    check_totals(*progressed);
  }
  if (lends) check_loans();
}

void Checker::discarded(const CheckpointId& checkpoint) {
  discarded_.insert(checkpoint);
  for (const auto& [key, kept] : jobs_.at(checkpoint.job).checkpoints) {
    require(kept != checkpoint, "the shards of {} were removed while it was in the ledger", key);
  }
}

void Checker::see_put(const Put& put, const Transaction& transaction, Revision revision) {
  const JobId id = job_of(put.key);
  if (put.key.starts_with(job_keys::kRecords)) {
    see_record(decode<JobRecord>(put.value), revision);
  } else if (put.key.starts_with(job_keys::kLoans)) {
    see_loan(id, decode<Loan>(put.value));
  } else if (put.key == job_keys::gangs(id)) {
    see_gangs(id, decode<std::vector<GangStatus>>(put.value));
  } else if (put.key.starts_with(job_keys::kEnds)) {
    see_end(id, decode<JobEnd>(put.value));
  } else if (put.key == job_keys::progress(id)) {
    const bool ends_epoch =
        std::ranges::count(transaction.puts, job_keys::epoch(id), &Put::key) > 0;
    see_progress(id, decode<Progress>(put.value), ends_epoch);
  } else if (put.key.starts_with(job_keys::work(id)) || put.key == job_keys::queue(id)) {
    see_work(id, put, revision);
  }
}

void Checker::see_record(const JobRecord& record, Revision revision) {
  const bool is_new = !jobs_.contains(record.id);
  Job& job = jobs_[record.id];
  require(is_new || (job.progress.need && !job.end), "job {} was changed unasked", record.id);
  const std::uint32_t plans = record.submission.value_or(StoredSubmission{}).plans;
  if (plans != job.plans) {
    require(plans == ++job.plans, "job {} has skipped a plan", record.id);
    job.planned_at = revision;
    if (job.progress.need->keeps_work()) {
      for (const auto& [key, checkpoint] : job.checkpoints) job.bequeathed.insert(key);
      job.shape = record.shape.with_further_runs(job.progress.further_runs.size());
      return;
    }
    job.committed = job.lost = {};
    job.away_until.clear();
    job.checkpoints.clear();
    job.slices_committed = 0;
    job.progress.further_runs.clear();
  }
  job.shape = record.shape;
  job.first_runs = job.shape.runs;
}

void Checker::see_work(const JobId& id, const Put& put, Revision revision) {
  Job& job = jobs_.at(id);
  require(!job.end, "{} was written after its job had ended", put.key);
  if (put.key == job_keys::epoch(id)) {
    job.epoch = revision;
  } else if (put.key == job_keys::plan_hash(id)) {
    job.plan = Digest::from_hex(put.value);
  } else if (put.key == job_keys::queue(id)) {
    see_demand(id, decode<QueueEntry>(put.value).demand);
  } else if (put.key.starts_with(job_keys::sums(id))) {
    see_sum(id, put);
  } else if (put.key.starts_with(job_keys::checkpoints(id))) {
    const auto manifest = decode<schedule::Manifest>(put.value);
    const CheckpointId& checkpoint = manifest.id;
    require(manifest.plan == job.plan, "{} is of another plan", put.key);
    require(job.bequeathed.erase(put.key) == 0 || job.checkpoints[put.key] == checkpoint,
            "{} was replaced in a change of plan", put.key);
    require(!discarded_.contains(checkpoint), "{} names shards that were removed", put.key);
    job.checkpoints[put.key] = checkpoint;
  }
}

void Checker::see_sum(const JobId& id, const Put& put) {
  Job& job = jobs_.at(id);
  const auto sum = decode<SimulatedSum>(decode<Content>(put.value).bytes);
  require(put.key == job_keys::sum(sum.job, sum.task), "{} holds task {}'s sum", put.key, sum.task);
  if (job.lost.erase(sum.task) + job.away_until.erase(sum.task) > 0) {
    ++job.sums_replaced;
    return;
  }
  require(job.committed.insert(sum.task).second, "{} was committed twice", put.key);
  job.slices_committed += slices_of(job.shape, sum.task);
}

// A coordinator may withdraw a need too, but only a planner ends the epoch as it does so. The job's
// record would not tell them apart, since a refusal may leave it alone.
void Checker::see_progress(const JobId& id, const Progress& progress, bool ends_epoch) {
  Job& job = jobs_.at(id);
  const bool is_by_planner =
      ends_epoch && job.progress.need && !progress.need && progress.epoch == job.progress.epoch;
  require(is_by_planner || progress.epoch.value == job.epoch,
          "job {} took a write from epoch {} in epoch {}", id, progress.epoch, job.epoch);
  require(progress.fraction_done >= job.progress.fraction_done, "job {}'s fraction went back", id);
  require(progress.slices_done >= job.progress.slices_done &&
              progress.steps_done >= job.progress.steps_done,
          "job {} went back from {} slices and {} steps to {} and {}", id, job.progress.slices_done,
          job.progress.steps_done, progress.slices_done, progress.steps_done);
  const auto& before = job.progress.further_runs;
  require(std::ranges::mismatch(before, progress.further_runs).in1 == before.end(),
          "job {} took back a run", id);
  job.shape.runs = job.first_runs + progress.further_runs.size();
  job.needs += progress.need && !job.progress.need;
  job.progress = progress;
}

void Checker::see_end(const JobId& id, JobEnd end) {
  Job& job = jobs_.at(id);
  require(!job.end, "job {} ended twice", id);
  require(end.state != JobState::kDone || job.committed.size() == job.shape.tasks(),
          "job {} is done with {} of {} tasks", id, job.committed.size(), job.shape.tasks());
  require(!end.result || job.plans == 1 || end.result->accuracy.inexactness == Inexactness::kNone,
          "job {} ended with the result of an earlier plan", id);
  job.end = std::move(end);
  job.checkpoints.clear();
}

void Checker::see_loan(const JobId& id, const Loan& loan) {
  Job& job = jobs_.at(id);
  job.loan = loan;
  spdlog::debug("job {}: has {} nodes, and {} recalled; {}", id, loan.nodes.size(),
                loan.recalled.size(), loan.reason);
  for (const Borrowed& borrowed : loan.nodes) job.given_back.erase(borrowed.node.id);
}

void Checker::see_demand(const JobId& id, const Demand& demand) {
  Job& job = jobs_.at(id);
  spdlog::debug("job {}: wants {}, and uses {}", id, demand.wanted, fmt::join(demand.in_use, " "));
  if (demand.loan_number < job.loan.number) return;
  for (const NodeRef& node : job.loan.recalled) {
    if (std::ranges::count(demand.in_use, node.id) == 0) job.given_back.insert(node.id);
  }
}

// A status leaves such a gang out, so no client's history can show this.
void Checker::see_gangs(const JobId& id, const std::vector<GangStatus>& gangs) const {
  for (const GangStatus& gang : gangs) {
    for (const NodeId& member : gang.members) {
      require(!jobs_.at(id).given_back.contains(member), "job {} uses {}, which it has given back",
              id, member);
    }
  }
}

void Checker::check_totals(const JobId& id) const {
  const Job& job = jobs_.at(id);
  const Progress& progress = job.progress;
  const FirstAttempt& earlier = progress.first_attempt;
  require(progress.slices_done ==
              earlier.slices + std::min(job.shape.slices, job.slices_committed / job.first_runs),
          "job {} shows {} slices, with {} committed in {} runs", id, progress.slices_done,
          job.slices_committed, job.shape.runs);
  require(job.committed.size() == job.committed_in(progress.further_runs),
          "job {} has a sum of a run that the ledger does not know", id);
  const bool done = job.end && job.end->state == JobState::kDone;
  const std::uint64_t steps = earlier.steps + job.shape.steps();
  require(done ? progress.steps_done == steps : progress.steps_done <= steps,
          "job {} shows {} of {} steps", id, progress.steps_done, steps);
}

void Checker::check_loans() const {
  std::set<NodeId> lent;
  for (const auto& [id, job] : jobs_) {
    if (job.end) continue;
    const auto see = [&](const NodeRef& node) {
      require(lent.insert(node.id).second, "{} is lent twice", node.id);
    };
    for (const Borrowed& borrowed : job.loan.nodes) see(borrowed.node);
    std::ranges::for_each(job.loan.recalled, see);
  }
}

}  // namespace harrow::simulation
