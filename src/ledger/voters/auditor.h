// The membership manager's comparison of the members' contents: etcd's database has no checksums.
// This is the I/O around audit_rules.h.
#pragma once

#include <map>

#include "ledger/context.h"
#include "ledger/voters/audit_rules.h"
#include "ledger/voters/membership_rules.h"

namespace harrow {

class Auditor {
 public:
  explicit Auditor(const LedgerContext& context) : context_(context) {}

  // Compares those that answer. Returns the ones that are shown to be sound. Throws Unavailable.
  std::set<MemberId> audit(const std::vector<MemberView>& views, std::stop_token stop);

  // Marks as kDiverged those that answer, and that an audit has found wrong; and as kLost those
  // that it cannot reach.
  void mark(std::vector<MemberView>& views) const;

  // Whether the last audit has left anybody who answered unjudged.
  bool left_doubts() const { return left_doubts_; }

 private:
  std::string write_token();
  Finding inspect(const Member& member, const std::string& token,
                  std::optional<Revision>& token_held);
  std::vector<Finding> inspect_all(const Members& members);
  void check_entries(std::vector<Finding>& findings, const Members& members, std::stop_token stop);
  void call_in_stopped_voters(const std::vector<MemberView>& views, std::stop_token stop);
  void blame_unaudited(const Members& members, Judgement& judgement);

  const LedgerContext& context_;
  std::set<MemberId> diverged_;
  std::set<MemberId> unreachable_;  // On the port that serves the hash.
  std::set<MemberId> outvoted_;     // Have differed from a quorum, which is never forgiven.
  std::map<MemberId, Clock::time_point> unaudited_since_;
  std::optional<Clock::time_point> without_quorum_since_;
  bool left_doubts_ = false;
};

}  // namespace harrow
