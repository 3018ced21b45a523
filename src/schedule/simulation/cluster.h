// The seeded simulator's cluster: the real allocator, coordinators and ledger transactions, on the
// failing machines of world.h, with the model members of members.h.
#pragma once

#include <memory>

#include "base/hang_detection/diagnosis.h"
#include "ledger/nodes/full_disks.h"
#include "schedule/allocator/commit_watch.h"
#include "schedule/allocator/health.h"
#include "schedule/allocator/loan_book.h"
#include "schedule/simulation/members.h"

namespace harrow::simulation {

struct ClusterSettings {
  std::uint64_t seed = 0;
  std::size_t nodes = 5;
  std::vector<Bytes> caps;  // Of the first nodes. The others have 64 MiB.
  std::optional<Seconds> checkpoint_interval;
  std::vector<Bytes> disks;  // Of the first nodes. The others have 1 TiB.
  // Changes each transaction before the ledger sees it, to show that the checker can fail.
  std::function<void(Transaction&)> sabotage;
};

class Cluster {
 public:
  explicit Cluster(ClusterSettings settings);

  World& world() { return world_; }
  Members& members() { return members_; }
  Ledger& ledger() { return ledger_; }
  const Checker& checker() const { return checker_; }
  const Nature& nature_of(const JobId& job) const { return natures_.at(job); }

  JobId submit(const std::string& owner, const JobShape& shape, const Nature& nature,
               std::int32_t priority = 0);
  void cancel(const JobId& job);
  void lose_sum(const JobId& job, std::uint64_t task) { checker_.lose_sum(job, task); }
  void hide_sum(const JobId& job, std::uint64_t task, Seconds time) {
    checker_.hide_sum(job, task, world_.now() + time);
  }
  void kill(MachineNumber machine);
  void restart(MachineNumber machine);

  // Returns false if `limit` passes first. `done` is asked after each change to the ledger.
  bool run_until(const std::function<bool()>& done, Seconds limit);
  bool all_ended() const;

 private:
  // A ledger whose commits the checker sees.
  class CheckedLedger : public MemoryLedger {
   public:
    explicit CheckedLedger(Cluster& cluster) : cluster_(cluster) {}
    Outcome commit(const Transaction& transaction) override;

   private:
    Cluster& cluster_;
  };

  // A job that the allocator has told a machine to coordinate.
  struct Duty {
    Revision created = 0;
    std::uint64_t placement = 0;
    std::unique_ptr<CoordinatorShell> shell;
  };

  // All that a process holds in memory.
  struct Process {
    Seconds renewed_at{};
    hang_detection::Diagnosis diagnosis;
    std::optional<schedule::LoanBook> book;
    schedule::CommitWatch commits;
    schedule::HealthJudge health;
    bool allocating = false;
    bool claims_again = false;
    std::map<JobId, Duty> duties;
    std::unique_ptr<FullDiskMark> disk_mark;
  };

  void start(MachineNumber machine);
  void keep_leases();
  void look_at_threads(MachineNumber machine);
  bool roles_hang(MachineNumber machine) const;
  void announce(const Transaction& transaction);

  void campaign(MachineNumber machine);
  void allocate(MachineNumber machine);
  void watch_disk(MachineNumber machine);

  void follow_duties(MachineNumber machine);
  CoordinatorShell::Io io_of(MachineNumber machine, const JobId& job);
  void take_office(MachineNumber machine, CoordinatorShell& shell, const Entry& duty);
  void keep_time(MachineNumber machine, CoordinatorShell& shell);
  void look_for_holders(CoordinatorShell& shell);
  void ask_for_plan(MachineNumber machine, CoordinatorShell& shell);
  void end_need(MachineNumber planner, const JobId& job, MachineNumber asker);
  // For the job's coordinator on that machine, if it has one.
  void handle(MachineNumber machine, const JobId& job,
              const CoordinatorShell::CoordinatorEvent& event);
  void deliver(MachineNumber from, const schedule::Message& message);

  const ClusterSettings settings_;
  Checker checker_;
  CheckedLedger ledger_{*this};
  World world_;
  std::map<JobId, Nature> natures_;
  Members members_;
  std::vector<Process> processes_;
  bool ledger_changed_ = false;
};

}  // namespace harrow::simulation
