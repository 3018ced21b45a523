#include "ledger/voters/membership_rules.h"

#include <algorithm>

#include "ledger/durable_ledger.h"
#include "ledger/tunables.h"
#include "wire/placement.h"

namespace harrow {
namespace {

using Views = std::vector<MemberView>;

bool answers(const MemberView& view) {
  return view.health == Health::kSound || view.health == Health::kDiverged;
}

bool are_all_sound(const Views& views) {
  return std::ranges::all_of(views, [](auto& view) { return view.health == Health::kSound; });
}

// The others must still be a quorum, or the ledger would stop.
bool can_spare(const MemberView& leaving, const Views& voters) {
  const std::size_t others = std::ranges::count_if(voters, answers) - answers(leaving);
  return !leaving.leads && others >= quorum_of(voters.size() - 1);
}

bool should_leave(const MemberView& view) {
  return view.draining || view.absent || view.rotten;
}

// Of a member or a candidate.
Peer place_of(const auto& node) {
  return {.host = node.host, .rack = node.rack};
}

// By the voters that stay, apart from `leaving`.
Crowding crowding_at(const Peer& place, const Views& voters, const MemberView* leaving = nullptr) {
  std::vector<Peer> places;
  for (const MemberView& view : voters) {
    if (&view != leaving && !must_go(view) && !should_leave(view)) places.push_back(place_of(view));
  }
  std::vector<const Peer*> others;
  for (const Peer& other : places) others.push_back(&other);
  return crowding_of(place, others, voters.size());
}

// By all that would vote beside it, since its predecessor counts toward the quorum until it is
// removed. Six voters do not survive the loss of three.
Crowding crowding_on_joining(const Candidate& candidate, const Views& voters) {
  std::vector<const Peer*> others;
  for (const MemberView& view : voters) {
    if (view.member.node != candidate.node) others.push_back(&view.last_place);
  }
  return crowding_of(place_of(candidate), others, voters.size());
}

Views voters_in(Views members) {
  std::erase_if(members, [](auto& view) { return view.member.learner; });
  return members;
}

const MemberView* view_at(const Address& node, const Views& views) {
  const auto found =
      std::ranges::find_if(views, [&](auto& view) { return view.member.node == node; });
  return found == views.end() ? nullptr : &*found;
}

Move hand_over(const Views& members) {
  const std::vector<MemberId> fit = successors(members);
  return fit.empty() ? Move{} : Move{.hand_over = fit.front()};
}

// The voter of a full set whose vote should go to a node at `place`, if any.
const MemberView* voter_to_replace(const Views& voters, const Peer& place) {
  const bool all_sound = are_all_sound(voters);
  const MemberView* crowded = nullptr;
  for (const MemberView& view : voters) {
    if (view.leads) continue;
    if (must_go(view) || view.absent || (all_sound && should_leave(view))) return &view;
    if (all_sound && !view.host.empty() &&
        crowding_at(place, voters, &view) < crowding_at(place_of(view), voters, &view)) {
      crowded = &view;
    }
  }
  return crowded;
}

// Whether a full set has a vote to give to this node, which has none. One that has failed lately
// may fail again, so it gets only a vote that must move: a failed one, or the third in one place.
bool would_help(const Candidate& candidate, const Views& voters) {
  const MemberView* replaced = voter_to_replace(voters, place_of(candidate));
  if (!replaced) return false;
  if (candidate.failure == 0 || must_go(*replaced) || should_leave(*replaced)) return true;
  const Crowding there = crowding_at(place_of(candidate), voters);
  return std::ranges::any_of(voters, [&](const MemberView& view) {
    const Crowding here = crowding_at(place_of(view), voters, &view);
    return (here.in_rack >= kSpareParts && there.in_rack < kSpareParts) ||
           (here.on_host >= kSpareParts && there.on_host < kSpareParts && there < here);
  });
}

// A node can replace its own member only once that is removed: etcd would hand it the old one's
// messages. A member that merely seems lost may be voting, so it must have ended, or be stopped.
const Candidate* best_candidate(const std::vector<Candidate>& candidates, const Views& voters,
                                std::size_t wanted) {
  const auto can_give_way = [&](const MemberView& own) {
    return must_go(own) && (own.ended || own.health == Health::kDiverged) &&
           voters.size() >= wanted && can_spare(own, voters);
  };
  // A node that is being drained and has no vote may have been called safe to stop, so a restart
  // must not come to wait for it. But too few voters could not even undo its drain.
  const bool needs_any = voters.size() < std::min(wanted, kDurableVoters);
  const auto cost = [&](const Candidate& each) {
    const MemberView* own = view_at(each.node, voters);
    const Crowding later = crowding_at(place_of(each), voters);
    const Crowding at_first = crowding_on_joining(each, voters);
    // A member that has diverged casts doubt on its node's disk.
    return std::tuple(each.failure, own && !own->ended, each.draining, later.in_rack,
                      at_first.in_rack >= kSpareParts, later.on_host,
                      at_first.on_host >= kSpareParts, !own, !each.founder);
  };
  const Candidate* best = nullptr;
  for (const Candidate& candidate : candidates) {
    const MemberView* own = view_at(candidate.node, voters);
    if (own ? !can_give_way(*own) : candidate.draining && !needs_any) continue;
    if (!own && voters.size() >= wanted && !would_help(candidate, voters)) continue;
    if (!best || cost(candidate) < cost(*best)) best = &candidate;
  }
  return best;
}

Move settle_learner(const MemberView& learner, const Views& voters, std::size_t wanted) {
  const MemberId id = learner.member.id;
  if (must_go(learner) || learner.host.empty()) return {.remove = id};
  if (learner.health == Health::kDoubtful) return {};
  const bool needed = voters.size() < wanted || voter_to_replace(voters, place_of(learner));
  return needed ? Move{.promote = id} : Move{.remove = id};
}

Move remove_voter(const MemberView& leaving, const Views& voters) {
  if (leaving.leads) return hand_over(voters);
  return can_spare(leaving, voters) ? Move{.remove = leaving.member.id} : Move{};
}

// One that has ended goes first, since one that is silent may only be starved, and vote again.
const MemberView& least_useful(const Views& voters) {
  return *std::ranges::max_element(voters, {}, [&](const MemberView& view) {
    return std::tuple(view.ended, must_go(view), view.health != Health::kSound, should_leave(view),
                      view.host.empty(), crowding_at(place_of(view), voters), !view.leads);
  });
}

Move change_of_members(const Views& members, const std::vector<Candidate>& candidates,
                       std::size_t wanted) {
  const Views voters = voters_in(members);
  if (voters.size() > wanted) return remove_voter(least_useful(voters), voters);
  for (const MemberView& view : members) {
    if (view.member.learner) return settle_learner(view, voters, wanted);
  }
  const Candidate* candidate = best_candidate(candidates, voters, wanted);
  if (!candidate) return {};
  if (voters.size() < wanted) return {.add = candidate->node};
  if (const MemberView* own = view_at(candidate->node, voters)) {
    return own->ended ? Move{.remove = own->member.id, .add = candidate->node}
                      : Move{.stop = own->member.id};
  }
  return {.add = candidate->node};
}

// Finishes the removal that was decided on, before any other. But a member that had ended, and now
// answers, was started by a restart. That stopped every member, and so every order on its way.
Move honouring(const Removal& decided, const Move& change, const Views& members,
               std::size_t wanted) {
  const auto leaving = std::ranges::find(members, decided.member,
                                         [](const MemberView& view) { return view.member.id; });
  if (leaving == members.end() || change.remove == decided.member) return change;
  if (!change.remove && change.promote != decided.member) return change;
  if (leaving->member.learner) return {.remove = decided.member};
  const Views voters = voters_in(members);
  if (decided.ended && answers(*leaving) && voters.size() <= wanted) return change;
  return remove_voter(*leaving, voters);
}

// What can wait until five sound voters have nothing else to do. The leader can neither be removed
// nor stand still, so it first hands over.
Move upkeep(const Views& members, std::size_t wanted) {
  if (members.size() < wanted || !are_all_sound(members)) return {};
  const auto leader = std::ranges::find_if(members, &MemberView::leads);
  if (leader == members.end() || members.size() == 1) return {};
  // No other node can take its place, so its own must. That costs a vote for a moment.
  for (const MemberView& view : members) {
    if (view.rotten && !view.leads) return {.stop = view.member.id};
  }
  for (const MemberView& view : members) {
    if (view.bloated && !view.leads) return {.defragment = view.member.id};
  }
  if (!leader->bloated && !should_leave(*leader)) return {};
  for (const MemberView& view : members) {
    if (!view.leads && !should_leave(view) && !view.host.empty()) {
      return {.hand_over = view.member.id};
    }
  }
  return {};
}

}  // namespace

// A joining etcd calls every member, and waits 10 s or more for a silent one. So those are bypassed
// for the length of the join, and no longer: nobody can send a snapshot to a bypassed member.
Move next_move(const Views& members, const std::vector<Candidate>& candidates, std::size_t wanted,
               const std::optional<Removal>& decided) {
  // A new member copies the leader.
  const auto leader = std::ranges::find_if(members, &MemberView::leads);
  if (leader != members.end() && leader->health == Health::kDiverged) return hand_over(members);

  Move change = change_of_members(members, candidates, wanted);
  if (decided) change = honouring(*decided, change, members, wanted);
  if (voters_in(members).size() > wanted && change != Move{}) return change;
  const bool has_learner =
      std::ranges::any_of(members, [](auto& view) { return view.member.learner; });
  for (const MemberView& view : members) {
    if (view.member.learner || view.member.id == change.remove) continue;
    Member member = view.member;
    member.bypassed = view.silent && (change.add || (has_learner && member.bypassed));
    if (member != view.member) return {.update = member};
  }
  return change == Move{} && !has_learner ? upkeep(members, wanted) : change;
}

bool needs_repair(const Views& members, std::size_t wanted) {
  const Views voters = voters_in(members);
  return voters.size() != wanted || std::ranges::any_of(voters, must_go) ||
         std::ranges::any_of(voters, should_leave);
}

bool has_failed_too_long(const Views& members, Seconds time) {
  const auto learner =
      std::ranges::find_if(members, [](auto& view) { return view.member.learner; });
  if (learner == members.end()) return time >= kManagerPatience;
  return learner->health != Health::kDoubtful && time >= kManagerPatience + kCatchUpAllowance;
}

std::vector<MemberId> successors(const Views& members) {
  std::vector<MemberId> best, others;
  for (const MemberView& view : voters_in(members)) {
    if (view.leads || view.health != Health::kSound || view.absent) continue;
    (should_leave(view) || view.host.empty() ? others : best).push_back(view.member.id);
  }
  return best.empty() ? others : best;
}

}  // namespace harrow
