// While the ledger has a quorum: the next change to its members. Pure.
//
// A new member is a learner, with no vote, until it has caught up. It is then promoted, and only
// after that is its predecessor removed. With any number of voters down, six survive as many more
// failures as five, and the five that remain as many as the six. So no change costs anything, even
// if the manager is wrong about who has failed.
//
// The one exception is a node that succeeds its own member, which must be removed first. That
// member has ended, so its vote is lost already. There are thus four, five or six voters.
//
// No rack keeps three votes while all voters are sound and a node in a rack with fewer than two
// could take one. Earlier failures only order the nodes that would help.
#pragma once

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
  bool silent = false;    // Its port neither answered nor refused, or it is lost and answers.
  bool bloated = false;   // Its database is mostly free space.
  bool draining = false;  // Its node is.
  bool ended = false;     // Its port refuses.
  bool absent = false;    // Its node has failed, whether or not the member has.
  bool rotten = false;    // It runs, but could not be started again from its disk.
  std::string rack;
  Peer last_place;  // Of its node, live or not. It has only a host and a rack.
};

inline bool must_go(const MemberView& view) {
  return view.health == Health::kLost || view.health == Health::kDiverged;
}

// Its member works and its node has a lease, but that cannot call or be called.
inline bool is_cut_off(const MemberView& view) {
  return view.absent && !view.host.empty();
}

// A live node that might become a voter. It may be running a member now.
struct Candidate {
  Address node;
  std::string host;
  bool founder = false;
  bool draining = false;
  std::size_t failure =
      0;  // Its place among those that have failed to join: the latest is highest.
  std::string rack;
};

// The last removal that any manager decided on. etcd cannot make a removal conditional, so one may
// land at any later time. It is therefore written in the ledger first, and no other member is
// removed until this one has gone. A late removal then finds nothing to remove.
struct Removal {
  MemberId member;
  bool ended = false;  // The member had, and was one of no more than a full set.
};

inline constexpr char kRemovalKey[] = "ledger/removal";

// At most one of these is set, except that a node may be added in place of its own member, which is
// then removed first. All empty means that nothing is to be done.
struct Move {
  std::optional<MemberId> remove;
  std::optional<Address> add;
  std::optional<MemberId> promote;
  std::optional<Member> update;  // To bypass it, or to do so no longer.
  std::optional<MemberId> defragment;
  std::optional<MemberId> hand_over;  // The lead, to this one.
  std::optional<MemberId> stop;       // A diverged member, so that its own node can succeed it.

  bool operator==(const Move&) const = default;
};

// `wanted` is the size of a full set.
Move next_move(const std::vector<MemberView>& members, const std::vector<Candidate>& candidates,
               std::size_t wanted, const std::optional<Removal>& decided = {});

// Whether a voter is missing, has failed or is asked to leave.
bool needs_repair(const std::vector<MemberView>& members, std::size_t wanted);

// Whether a manager that has been failing at a repair for `time` should hand over. A join is given
// longer, and is not interrupted while its learner may be receiving the database.
bool has_failed_too_long(const std::vector<MemberView>& members, Seconds time);

// The voters that are best fit to lead in place of the leader.
std::vector<MemberId> successors(const std::vector<MemberView>& members);

}  // namespace harrow
