// A node's part in keeping five voters, on one thread that sleeps unless the node is one. While its
// member leads it is the membership manager. While its member does not serve it finds out why, and
// then either retires, waits to be invited as a learner, or helps to restart the ledger.
#pragma once

#include <atomic>
#include <thread>

#include "ledger/registration.h"
#include "ledger/voters/folder_scrub.h"
#include "ledger/voters/membership_manager.h"
#include "ledger/voters/restart_rules.h"
#include "ledger/voters/watchdog.h"

namespace harrow {

class Voter {
 public:
  Voter(const LedgerContext& context, LocalMember& local_member, const Registration& registration);

  bool votes() const { return votes_; }
  bool convenes() const { return convenes_; }
  bool manages_in_vain() const { return manages_in_vain_; }
  MemberId rotten() const { return rotten_; }

  void want_audit() { audit_wanted_ = true; }

  // Why this node's member does not serve. Empty if it does, or if there is none.
  std::string diagnosis() const;

 private:
  // The mark in the ledger by which clients see that this node votes.
  struct Mark {
    LeaseId lease;
    pid_t pid = 0;

    bool operator==(const Mark&) const = default;
  };

  struct RestartDue {
    Ballot ballot;
    Clock::time_point since;
  };

  void run(std::stop_token stop);
  Seconds attend(std::stop_token stop);
  bool is_concerned();
  void seek_quorum(std::stop_token stop);
  bool is_to_convene(const Restart& restart, const VoterReports& reports, Ballot ballot);

  void retire_if_removed(const VoterReport& own);
  void set_mark(const std::optional<Serving>& serving);
  void set_diagnosis(std::string diagnosis);

  const LedgerContext& context_;
  LocalMember& local_member_;
  const Registration& registration_;
  std::optional<MembershipManager> membership_manager_;
  std::uint64_t managed_term_ = 0;
  std::optional<Watchdog> watchdog_;  // Only with a member: most nodes need not pay for its thread.
  std::atomic<MemberId> rotten_{};
  std::optional<FolderScrub> scrub_;  // Likewise.
  bool scrub_is_over_ = false;        // Its member has gone, but its thread may not have ended.
  std::optional<Mark> mark_;
  std::optional<RestartDue> restart_due_;
  std::atomic<bool> votes_ = false;
  std::atomic<bool> convenes_ = false;
  std::atomic<bool> manages_in_vain_ = false;
  std::atomic<bool> audit_wanted_ = false;
  mutable std::mutex mutex_;
  std::string diagnosis_;
  std::jthread thread_;
};

}  // namespace harrow
