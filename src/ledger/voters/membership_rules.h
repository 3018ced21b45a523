// While the ledger has a quorum: the next change to its members. Pure.
//
// A voter is removed only from a full set, so five voters are never fewer than four, a quorum is
// always three, and every acknowledged write is on three disks. A new member is a learner, with no
// vote, until it has caught up.
#pragma once

#include <map>
#include <optional>

#include "ledger/etcd/member_client.h"

namespace harrow {

enum class Health {
  kSound,
  kDoubtful,  // Silent or starting, but not for long.
  kLost,
  kDiverged,  // It answers and votes, but its content differs from the others'.
};

struct MemberView {
  Member member;
  Health health = Health::kSound;
  std::string host;  // Empty if its node is not live.
  bool leads = false;
  bool silent = false;    // Its port neither answered nor refused, or it has stopped applying.
  bool bloated = false;   // Its database is mostly free space.
  bool draining = false;  // Its node is.
};

inline bool must_go(const MemberView& view) {
  return view.health == Health::kLost || view.health == Health::kDiverged;
}

// A live node that might become a voter. It may be running a member now.
struct Candidate {
  Address node;
  std::string host;
  bool founder = false;
  bool draining = false;
};

// Done in this order. All empty means that nothing is to be done.
struct Move {
  std::optional<MemberId> remove;
  std::optional<Address> add;
  std::optional<MemberId> promote;
  std::optional<Member> update;  // To bypass it, or to do so no longer.
  std::optional<MemberId> defragment;
  std::optional<MemberId> hand_over;  // The lead, to this one.

  bool operator==(const Move&) const = default;
};

// `wanted` is the size of a full set.
Move next_move(const std::vector<MemberView>& members, const std::vector<Candidate>& candidates,
               std::size_t wanted);

// Those whose hash differs from the one that most of them share.
std::vector<MemberId> dissenters(const std::map<MemberId, ContentHash>& hashes);

}  // namespace harrow
