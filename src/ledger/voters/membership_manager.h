// The duties of the node whose member leads: it replaces lost voters, as membership_rules.h
// decides, and writes the roster. It may have lost the lead without knowing it, and its orders may
// land late. Only a late removal could do harm, so each is fenced: see Removal.
#pragma once

#include "ledger/context.h"
#include "ledger/format_key.h"
#include "ledger/nodes/live_nodes.h"
#include "ledger/tunables.h"
#include "ledger/voters/auditor.h"
#include "ledger/voters/health_check.h"
#include "ledger/voters/local_member.h"
#include "ledger/voters/silent_nodes.h"
#include "ledger/voters/space_keeper.h"

namespace harrow {

class MembershipManager {
 public:
  MembershipManager(const LedgerContext& context, LocalMember& local_member, Era era);

  // One round. Returns how soon the next is due. Throws Unavailable.
  Seconds tend(std::stop_token stop);

  void audit_soon() { audit_interval_ = kLeastAuditInterval; }

  // Whether its calls to all the other voters' nodes keep failing.
  bool reaches_nobody() const { return silent_nodes_.may_include_asker(); }

 private:
  using Nodes = LiveNodes::Snapshot;
  using Views = std::vector<MemberView>;

  Seconds make_round(std::stop_token stop);
  Views examine(const Members& members, const Nodes& nodes, std::stop_token stop);
  void locate(Views& views);
  std::set<MemberId> audit(Views& views, std::stop_token stop);
  void ask_nodes(Views& views, MemberId own, std::stop_token stop);
  bool gives_up(const Views& views);
  bool list_lost_voters(const Views& views, const Nodes& nodes);
  std::vector<Candidate> candidates(const Nodes& nodes);
  // The two kinds of Move, which never come together: one changes who the members are, and the
  // other only how they run.
  void change_members(Move move, Views views, const Members& members, const Nodes& nodes,
                      std::stop_token stop);
  void adjust_members(const Move& move, const Members& members);
  std::optional<Ballot> invite(const Address& node, bool replaces_own, const Nodes& nodes,
                               std::stop_token stop);
  bool is_backed_by_audit(const Move& move, Views& views, std::stop_token stop);
  void add_learner(const Address& node, Ballot ballot, const Nodes& nodes, std::stop_token stop);
  void exclude(const Address& node, const Nodes& nodes);
  void pass_over(const Address& node, const Nodes& nodes);
  const std::vector<Address>& failed_candidates();
  void keep_failed_candidates(std::vector<Address> failed);
  void note_failure();
  Roster publish_roster(const Nodes& nodes);
  void tell_live_nodes(const Nodes& nodes, std::stop_token stop);
  void call_absent_nodes(const Nodes& nodes, std::stop_token stop);

  const LedgerContext& context_;
  LocalMember& local_member_;
  const Era era_;
  MemberClient own_;
  HealthCheck health_check_;
  Auditor auditor_;
  SpaceKeeper space_;
  LiveNodes live_;
  FormatClaim format_;
  std::optional<Roster> published_;
  std::optional<std::vector<std::string>> listed_as_lost_;  // Unless the ledger must be asked.
  std::map<Incarnation, Clock::time_point> excluded_;       // Since when.
  std::optional<std::vector<Address>> failed_candidates_;   // As in the ledger, once read.
  std::map<MemberId, Clock::time_point> unregistered_since_;
  std::map<MemberId, Peer> places_;
  SilentNodes silent_nodes_;
  std::set<MemberId> rotten_;
  std::optional<Clock::time_point> failing_since_;  // To make a repair that is needed.
  Clock::time_point last_audit_;
  Seconds audit_interval_ = kAuditInterval;
  Clock::time_point last_absent_call_;
  std::string next_known_;  // The key at which the next call on absent nodes begins.
  Clock::time_point last_defragmentation_;
};

}  // namespace harrow
