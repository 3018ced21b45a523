#include "schedule/simulation/checker.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "ledger/jobs/keys.h"
#include "schedule/coordinator/claim.h"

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
      for (const auto& [offset, work] : job->second.kept)
        require(!work.checkpoints.contains(key), "{} of a kept plan was deleted", key);
      require(!key.starts_with(job_keys::sums(job->first)), "{} was withdrawn", key);
    }
  }
  if (!transaction.prefix_deletes.empty())
    see_dropped(job_of(transaction.prefix_deletes.front()), transaction.prefix_deletes);
  if (progressed) {
    const Job& job = jobs_.at(*progressed);
    require(job.end || job.kept.size() == job.progress.kept.size(),
            "job {} names {} kept plans, but has {}", *progressed, job.progress.kept.size(),
            job.kept.size());
    require(job.bequeathed.empty(), "job {} has lost a checkpoint with its plan", *progressed);
    check_totals(*progressed);
  }
  if (lends) check_loans();
}

void Checker::discarded(const CheckpointId& checkpoint) {
  discarded_.insert(checkpoint);
  const auto check = [&](const Work& work) {
    for (const auto& [key, kept] : work.checkpoints)
      require(kept != checkpoint, "the shards of {} were removed while it was in the ledger", key);
  };
  check(jobs_.at(checkpoint.job));
  for (const auto& [offset, work] : jobs_.at(checkpoint.job).kept) check(work);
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
  const StoredSubmission submission = record.submission.value_or(StoredSubmission{});
  const Following following = submission.following.value_or(Following{});
  const bool goes_back = job.kept.contains(following.key_offset);
  const std::optional<PlanNeed>& need = job.progress.need;
  require(is_new || ((need || goes_back) && !job.end), "job {} was changed unasked", record.id);
  if (submission.plans != job.plans) {
    require(submission.plans == ++job.plans, "job {} has skipped a plan", record.id);
    job.planned_at = revision;
    Work& work = job;
    if (need && !need->follows_cluster()) {
      work = {};
      job.kept.clear();
      job.progress.further_runs.clear();
    } else if (following.key_offset != job.following.key_offset) {
      const std::uint64_t offset = job.following.key_offset;
      job.kept[offset] = std::exchange(work, job.kept[following.key_offset]);
      job.kept.erase(following.key_offset);
      job.progress.further_runs.clear();
    } else {
      for (const auto& [key, checkpoint] : job.checkpoints) job.bequeathed.insert(key);
    }
  }
  job.shape = record.shape;  // Its progress follows, and adds the further runs.
  job.first_runs = job.shape.runs;
  job.following = following;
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
    require(put.key == job_keys::checkpoint(id, manifest.slot) &&
                job_keys::key_offset_in(manifest.slot) == job.following.key_offset,
            "{} lies among the keys of another plan", put.key);
    job.checkpoints[put.key] = checkpoint;
    saved_[checkpoint] = {schedule::slot_at(manifest.slot), manifest.step + manifest.steps_within};
  }
}

void Checker::see_sum(const JobId& id, const Put& put) {
  Job& job = jobs_.at(id);
  const auto sum = decode<SimulatedSum>(decode<Content>(put.value).bytes);
  require(put.key == job_keys::sum(sum.job, job.following.key_offset + sum.task),
          "{} holds task {}'s sum", put.key, sum.task);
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
  job.slices_shown = job.progress.slices_done;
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
  job.kept.clear();
}

// By its steps, of which none are invariant in a job that follows its cluster here.
double Checker::share_left(const Work& work) const {
  std::map<std::uint64_t, double> furthest;
  for (const auto& [key, checkpoint] : work.checkpoints) {
    const auto [slot, steps] = saved_.at(checkpoint);
    furthest[slot] = std::max(furthest[slot], steps);
  }
  double saved = work.slices_committed * work.shape.slice_steps;
  for (const std::uint64_t task : work.lost)
    saved -= slices_of(work.shape, task) * work.shape.slice_steps;
  for (const auto& [slot, steps] : furthest) saved += steps;
  return 1 - saved / work.shape.steps();
}

// By now the account has no work of a job that has ended, nor any that cannot give the answer.
void Checker::see_dropped(const JobId& id, const std::vector<std::string>& prefixes) {
  if (!jobs_.contains(id) || jobs_.at(id).end) return;
  Job& job = jobs_.at(id);
  const auto goes = [&](const std::string& key) {
    return std::ranges::any_of(prefixes, [&](const auto& one) { return key.starts_with(one); });
  };
  const auto all_of_it = [&](const Work& work, bool gone) {
    const auto sum_is = [&](std::uint64_t task) {
      return goes(job_keys::sum(id, work.following.key_offset + task)) == gone;
    };
    const auto checkpoint_is = [&](const auto& one) { return goes(one.first) == gone; };
    return std::ranges::all_of(work.committed, sum_is) &&
           std::ranges::all_of(work.checkpoints, checkpoint_is);
  };
  const auto time_left = [&](const Work& work) {
    const double nodes = std::min<double>(work.following.planned_for,
                                          1.0 * work.shape.tasks() * work.shape.gang_size);
    return share_left(work) * work.shape.work * work.shape.runs / work.first_runs / nodes;
  };
  require(all_of_it(job, false), "job {} has deleted work of its present plan", id);
  std::erase_if(job.kept, [&](const auto& one) {
    const bool is_dropped = goes(job_keys::sum(id, one.first));
    require(all_of_it(one.second, is_dropped), "job {} has deleted a part of a plan's work", id);
    require(!is_dropped || time_left(job) <= time_left(one.second) + Seconds{1e-6},
            "job {} has deleted work that was not overtaken", id);
    return is_dropped;
  });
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
  // After it has followed its cluster, in proportion, and no fewer than before.
  const std::uint64_t counted = progress.following.slices_counted;
  const std::uint64_t own = std::min(job.shape.slices, job.slices_committed / job.first_runs);
  const std::uint64_t slices =
      counted == 0 ? earlier.slices + own
                   : std::max(job.slices_shown, earlier.slices + own * counted / job.shape.slices);
  require(progress.slices_done == slices, "job {} shows {} slices, with {} committed in {} runs",
          id, progress.slices_done, job.slices_committed, job.shape.runs);
  require(job.committed.size() == job.committed_in(progress.further_runs),
          "job {} has a sum of a run that the ledger does not know", id);
  const bool done = job.end && job.end->state == JobState::kDone;
  const std::uint64_t steps = progress.steps_shown(job.shape.steps());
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
