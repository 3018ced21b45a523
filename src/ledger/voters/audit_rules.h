// Whose copy of the ledger is right, given what an audit has found of each. Pure.
//
// At most two disks are bad, so a content that three voters share is right. Anything less proves
// nothing: the two that agree may be the two bad ones. And a member can be the copy of a bad one,
// so a member's proven damage outweighs any number of others who share it.
#pragma once

#include <set>
#include <vector>

#include "ledger/etcd/member_messages.h"

namespace harrow {

// A member's content as of the audit's own write.
struct Content {
  Revision revision = 0;  // Of that write, as this member counts.
  ContentHash hash;

  bool operator==(const Content&) const = default;
};

struct Finding {
  MemberId member;
  bool votes = true;
  std::optional<Content> content;  // None if it could not be audited.
  bool damaged = false;            // It skipped the write, or an entry of its fails its checksum.
  bool unread = false;             // Its entries were to be checked, and could not be.
};

struct Judgement {
  std::set<MemberId> sound;  // Empty unless the right content is known.
  std::set<MemberId> diverged;
};

// Whether two voters differ. Hashes that cover different stretches of history say nothing.
bool is_disputed(const std::vector<Finding>& findings);

// `needed` voters must agree. But as a `last_resort`, when no more disks can be heard, the content
// of the most undamaged voters is taken, if they are two or more, or if the others' damage is
// proven. A content whose entries are unread is never taken.
//
// If every voter is damaged, no better copy is left. The content that `needed` share is then right,
// provided that no two of the rest agree. So there must be a finding for a voter that was not
// heard.
Judgement judge(const std::vector<Finding>& findings, std::size_t needed, bool last_resort);

}  // namespace harrow
