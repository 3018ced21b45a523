// This node's etcd member, if it has one: the process and its data. The member is started only on
// an order, and never of the node's own accord, not even after a crash. A node cannot tell by
// itself whether its disk has been rolled back, and a member with an old log could vote away
// committed writes.
#pragma once

#include <atomic>
#include <condition_variable>
#include <memory>
#include <mutex>

#include "base/priority.h"
#include "ledger/etcd/member_client.h"
#include "ledger/tunables.h"
#include "ledger/voters/birthmark.h"
#include "ledger/voters/calls.h"
#include "ledger/voters/member_folder.h"

namespace harrow {

struct LocalMemberConfig {
  Path folder;  // For this member alone. The birthmark lies beside it.
  Address node;
  bool may_found = false;
  Seconds election_allowance = kElectionAllowance;
  Seconds unreadable_allowance = kUnreadableAllowance;
  bool has_archive = false;  // As in LedgerConfig.
};

// A member that is running and has a leader.
struct Serving {
  MemberStatus status;
  Era era = 0;
  pid_t pid = 0;
  bool confirmed = false;  // A quorum has just confirmed a read through it.
};

// Whether the process or its host has run out of something, which says nothing about the disk.
bool is_shortage(const std::exception& error);

// For any number of threads.
class LocalMember {
 public:
  LocalMember(LocalMemberConfig config, Gateway& gateway, RosterKeeper& rosters);

  const Path& folder() const { return config_.folder; }
  bool is_in_copy() const { return birthmark_.is_copy(); }
  void renew_birthmark() { birthmark_.renew(); }
  // For a node that has registered with a ledger. Adopts its folder unless that holds a log.
  void adopt_folder_if_vacant();

  // These throw Unavailable while the disk fails reads for a reason that may pass.
  VoterReport report();
  VoterReport freeze(Ballot ballot);
  // These throw Unavailable if the ballot is void. So does a join that would cost a log which the
  // ledger has not superseded.
  LogPiece read_log(const ReadLog& order);
  VoterReport extend_log(const ExtendLog& order);
  VoterReport close_log(const CloseLog& order);
  VoterReport renew_log(const RenewLog& order);
  void claim_era(const ClaimEra& order);
  void start(const StartMember& order);

  // Asks the member how it is, and stops it if its ledger has been superseded. Call it regularly,
  // from one thread: reports rest on it.
  std::optional<Serving> observe();

  // Tells a member without a leader that the last change in its log has committed. A leader may
  // fail when only the voter that it removed knows that, and has therefore ended. The rest would
  // wait for a quorum of the old set, which may be one more than they are.
  void pass_on_commit(const LogSummary& log);

  // Stops a member whose content is wrong.
  void condemn();

  // The member's process, and a way to kill it as hung if it is still that one. Neither waits for
  // the disk, nor for a thread that does.
  std::optional<pid_t> running() const;
  void abandon(pid_t pid);

  // Gives up the member and its data for the ledger whose roster this is, unless it has been
  // started or frozen since `ballot`. Throws Unavailable if that ledger has not superseded the log.
  void vacate(Ballot ballot, const Roster& roster);

  // Whether there is a member or data, after waiting at most `time` for there to be.
  bool occupied(Seconds time = {}, std::stop_token stop = {});

 private:
  enum class Purpose { kJoining, kRetiring };

  // The roster of the member's ledger in `era`, if a quorum confirms the read. It is empty until
  // one has been written.
  std::optional<Roster> confirm_quorum(Era era);
  // Once a recovery's member has shown itself sound, begins its era. If it is not, undoes it.
  void judge_recovery(Ballot ballot, Gateway& trial);

  // These need the mutex held.
  void check_ballot(Ballot ballot) const;
  void launch(EtcdLaunch::Mode mode, const Members& members);
  void begin_recovery(const StartMember& order);
  void give_up_data(const Roster& roster, Purpose purpose);
  VoterReport make_report();
  VoterReport::State state() const;
  bool hung_lately() const;
  std::unique_ptr<EtcdProcess> exchange_process(std::unique_ptr<EtcdProcess> next);
  void read_disk();
  bool keeps_failing(const std::exception& error);
  void notice_exit();
  void stop();

  const LocalMemberConfig config_;
  MemberFolder folder_;
  Birthmark birthmark_;  // Adopted under the mutex.
  Gateway& gateway_;
  RosterKeeper& rosters_;
  PriorityKeeper launcher_;  // etcd would inherit the low priority of the thread that is ordered.

  std::mutex mutex_;
  std::condition_variable_any started_;
  Ballot ballot_{random_word()};
  Era era_ = 0;
  Era claimed_era_ = folder_.claimed_era();
  bool occupied_ = false;
  bool on_trial_ = false;                   // Resumed from its disk, and not yet seen to serve.
  std::atomic<bool> recovering_ = false;    // Started alone, and not yet shown to be sound.
  std::shared_ptr<Gateway> trial_gateway_;  // The only way to that member.
  bool failed_recovery_ = false;
  bool salvages_ = false;  // That recovery may lack confirmed changes.
  bool learner_ = false;
  std::optional<Roster> joined_;  // What the running member was given, if it began as a learner.
  bool renewed_ = false;  // The log was begun empty, and its member has had no leader since.
  std::string pieces_;    // Of the entries that are being copied here.
  struct Batch {
    LogIndex after = 0;
    LogIndex through = 0;
    std::string encoded;
  };
  std::optional<Batch> batch_;  // The entries that are being copied from here.
  Seconds allowance_ = config_.election_allowance;
  std::optional<Clock::time_point> confirmed_at_;
  std::optional<Clock::time_point> told_commit_at_;
  std::optional<Clock::time_point> leaderless_since_;
  std::optional<Clock::time_point> failed_at_;

  mutable std::mutex process_mutex_;      // Taken after the other, and never held for long.
  std::unique_ptr<EtcdProcess> process_;  // Changed under both.
  std::optional<Clock::time_point> hung_at_;

  struct Disk {
    std::optional<LogSummary> log;
    bool unreadable = false;
    bool may_heal = false;  // Reads fail, so the log may well be whole.
  };
  std::optional<Disk> disk_;  // Read when first needed.
  struct FailedReads {
    Clock::time_point first, last;
  };
  std::optional<FailedReads> failed_reads_;  // Since the last that worked.
};

}  // namespace harrow
