// Stands before the simulated ledger, sees every transaction that commits, and throws Bug at the
// first that breaks a promise. It keeps its own account, and trusts none of the coordinator's.
#pragma once

#include <map>
#include <set>

#include "ledger/ledger.h"
#include "schedule/messages.h"

namespace harrow::simulation {

// What the simulated gangs give as a task's sum.
struct SimulatedSum {
  JobId job;
  std::uint64_t task = 0;
};

class Checker {
 public:
  // What a job has done under one plan.
  struct Work {
    JobShape shape;  // With its further runs so far.
    std::uint32_t first_runs = 1;
    Following following;
    std::set<std::uint64_t> committed;
    std::set<std::uint64_t> lost;  // Committed, but no holder has the sum any more.
    // Committed, with holders that are away until then. Another sum may replace it.
    std::map<std::uint64_t, Seconds> away_until;
    std::uint64_t slices_committed = 0;
    std::map<std::string, CheckpointId> checkpoints;  // By key.
  };

  // With the work of its present plan.
  struct Job : Work {
    std::map<std::uint64_t, Work> kept;  // Of its others, by Following::key_offset.
    std::uint64_t sums_replaced = 0;
    std::uint32_t plans = 1;
    Revision planned_at = 0;  // Unless it has its first plan.
    std::uint32_t needs = 0;  // For a plan, that it has had.
    Digest plan;
    Progress progress;
    Revision epoch = 0;
    std::uint64_t slices_shown = 0;  // Before the transaction in hand.
    std::optional<JobEnd> end;
    std::set<std::string> bequeathed;  // Those keys whose manifests still name an earlier plan.
    Loan loan;
    std::set<NodeId> given_back;  // By its coordinator, and not lent again since.

    // The sums of its first runs and of these.
    std::uint64_t committed_in(const std::vector<std::uint32_t>& further_runs) const;
  };

  void committed(const Transaction& transaction, Revision revision);
  void lose_sum(const JobId& job, std::uint64_t task) { jobs_.at(job).lost.insert(task); }
  void hide_sum(const JobId& job, std::uint64_t task, Seconds until) {
    jobs_.at(job).away_until[task] = until;
  }
  void discarded(const CheckpointId& checkpoint);

  const std::map<JobId, Job>& jobs() const { return jobs_; }
  // Of all that committed, in order.
  Checksum trace() const { return trace_; }

 private:
  void see_put(const Put& put, const Transaction& transaction, Revision revision);
  void see_record(const JobRecord& record, Revision revision);
  void see_work(const JobId& id, const Put& put, Revision revision);
  void see_sum(const JobId& id, const Put& put);
  void see_progress(const JobId& id, const Progress& progress, bool ends_epoch);
  void see_end(const JobId& id, JobEnd end);
  void see_loan(const JobId& id, const Loan& loan);
  void see_demand(const JobId& id, const Demand& demand);
  void see_gangs(const JobId& id, const std::vector<GangStatus>& gangs) const;
  void see_dropped(const JobId& id, const std::vector<std::string>& prefixes);
  double share_left(const Work& work) const;
  void check_totals(const JobId& id) const;
  void check_loans() const;

  std::map<JobId, Job> jobs_;
  std::set<CheckpointId> discarded_;
  std::map<CheckpointId, std::pair<std::uint64_t, double>> saved_;  // Its slot, and its steps.
  Checksum trace_ = 0;
};

template <typename... Args>
void require(bool holds, fmt::format_string<Args...> format, Args&&... args) {
  if (!holds) throw Bug(format, std::forward<Args>(args)...);
}

}  // namespace harrow::simulation
