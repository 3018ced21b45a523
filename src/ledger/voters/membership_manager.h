// The duties of the node whose member leads: it replaces lost voters, as membership_rules.h
// decides, and writes the roster. One that has lost the lead without knowing it can do no harm,
// since every change goes through Raft.
#pragma once

#include "ledger/context.h"
#include "ledger/nodes/live_nodes.h"
#include "ledger/tunables.h"
#include "ledger/voters/health_check.h"
#include "ledger/voters/local_member.h"

namespace harrow {

class MembershipManager {
 public:
  MembershipManager(const LedgerContext& context, LocalMember& local_member, Era era);

  // One round. Returns how soon the next is due. Throws Unavailable.
  Seconds tend(std::stop_token stop);

  void audit_soon() { audit_interval_ = kLeastAuditInterval; }

 private:
  using Nodes = LiveNodes::Snapshot;

  void audit(const Members& members);
  bool list_lost_voters(const std::vector<MemberView>& views, const Nodes& nodes);
  std::vector<Candidate> candidates(const Nodes& nodes);
  // The two kinds of Move, which never come together: one changes who the members are, and the
  // other only how they run.
  void change_members(const Move& move, const Members& members, const Nodes& nodes,
                      std::stop_token stop);
  void adjust_members(const Move& move, const Members& members);
  void add_learner(const Address& node, Ballot ballot, const Nodes& nodes, std::stop_token stop);
  void exclude(const Address& node, const Nodes& nodes);
  Roster publish_roster(const Nodes& nodes);
  void call_absent_founders(const Nodes& nodes, std::stop_token stop);

  const LedgerContext& context_;
  LocalMember& local_member_;
  const Era era_;
  MemberClient own_;
  HealthCheck health_check_;
  LiveNodes live_;
  std::optional<Roster> published_;
  std::optional<std::vector<std::string>> listed_as_lost_;  // Unless the ledger must be asked.
  std::map<Incarnation, Clock::time_point> excluded_;       // Since when.
  Clock::time_point last_audit_;
  Seconds audit_interval_ = kAuditInterval;
  bool repeats_audit_ = false;  // The next is the second try.
  Clock::time_point last_founder_call_;
  Clock::time_point last_defragmentation_;
};

}  // namespace harrow
