#include "ledger/voters/membership_rules.h"

#include <algorithm>
#include <ranges>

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

std::size_t voters_on(const std::string& host, const Views& voters) {
  return std::ranges::count_if(
      voters, [&](auto& view) { return view.host == host && !must_go(view) && !view.draining; });
}

const MemberView* view_at(const Address& node, const Views& views) {
  const auto found =
      std::ranges::find_if(views, [&](auto& view) { return view.member.node == node; });
  return found == views.end() ? nullptr : &*found;
}

// The voter of a full set whose place should go to a node on `host`, if any.
const MemberView* voter_to_replace(const Views& voters, const std::string& host) {
  // One that has ended goes first, since one that is silent may only be starved, and vote again.
  for (const MemberView& view : voters) {
    if (view.health == Health::kLost && !view.silent && can_spare(view, voters)) return &view;
  }
  const bool all_sound = are_all_sound(voters);
  const MemberView* crowded = nullptr;
  std::size_t crowd = voters_on(host, voters) + 1;
  for (const MemberView& view : voters) {
    if (!can_spare(view, voters)) continue;
    if (must_go(view) || (all_sound && view.draining)) return &view;
    if (all_sound && !view.host.empty() && voters_on(view.host, voters) > crowd) {
      crowded = &view;
      crowd = voters_on(view.host, voters);
    }
  }
  return crowded;
}

// A node can replace its own member only once that is removed: etcd would hand it the old one's
// messages.
const Candidate* best_candidate(const std::vector<Candidate>& candidates, const Views& voters,
                                std::size_t wanted) {
  const auto cost = [&](const Candidate& each) {
    const MemberView* own = view_at(each.node, voters);
    // A member that hangs while its node lives casts doubt on that node's disk.
    return std::tuple(own && own->silent, each.draining, voters_on(each.host, voters), !own,
                      !each.founder);
  };
  const Candidate* best = nullptr;
  for (const Candidate& candidate : candidates) {
    const MemberView* own = view_at(candidate.node, voters);
    if (own && !(must_go(*own) && voters.size() >= wanted && can_spare(*own, voters))) continue;
    if (!best || cost(candidate) < cost(*best)) best = &candidate;
  }
  return best;
}

Move settle_learner(const MemberView& learner, const Views& voters, std::size_t wanted) {
  const MemberId id = learner.member.id;
  if (must_go(learner) || learner.host.empty()) return {.remove = id};
  if (learner.health == Health::kDoubtful) return {};
  if (voters.size() < wanted) return {.promote = id};
  const MemberView* leaving = voter_to_replace(voters, learner.host);
  return leaving ? Move{.remove = leaving->member.id, .promote = id} : Move{.remove = id};
}

Move change_of_members(const Views& members, const std::vector<Candidate>& candidates,
                       std::size_t wanted) {
  Views voters = members;
  std::erase_if(voters, [](auto& view) { return view.member.learner; });
  for (const MemberView& view : members) {
    if (view.member.learner) return settle_learner(view, voters, wanted);
  }
  const Candidate* candidate = best_candidate(candidates, voters, wanted);
  if (!candidate) return {};
  if (voters.size() < wanted) return {.add = candidate->node};
  const MemberView* own = view_at(candidate->node, voters);
  const MemberView* leaving = own ? own : voter_to_replace(voters, candidate->host);
  if (!leaving) return {};
  // A sound voter stays until its successor has caught up. A paused one would hold that up.
  if (!must_go(*leaving)) return candidate->draining ? Move{} : Move{.add = candidate->node};
  return {.remove = leaving->member.id, .add = candidate->node};
}

// What can wait until five sound voters have nothing else to do. The leader can neither be removed
// nor stand still, so it first hands over.
Move upkeep(const Views& members, std::size_t wanted) {
  if (members.size() < wanted || !are_all_sound(members)) return {};
  const auto leader = std::ranges::find_if(members, &MemberView::leads);
  if (leader == members.end() || members.size() == 1) return {};
  for (const MemberView& view : members) {
    if (view.bloated && !view.leads) return {.defragment = view.member.id};
  }
  if (!leader->bloated && !leader->draining) return {};
  for (const MemberView& view : members) {
    if (!view.leads && !view.draining && !view.host.empty()) return {.hand_over = view.member.id};
  }
  return {};
}

}  // namespace

// A joining etcd calls every member, and waits 10 s or more for a silent one. So those are bypassed
// for the length of the join, and no longer: nobody can send a snapshot to a bypassed member.
Move next_move(const Views& members, const std::vector<Candidate>& candidates, std::size_t wanted) {
  const Move change = change_of_members(members, candidates, wanted);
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

std::vector<MemberId> dissenters(const std::map<MemberId, ContentHash>& hashes) {
  for (const auto& [first, common] : hashes) {
    const std::size_t sharing = std::ranges::count(std::views::values(hashes), common);
    if (sharing < quorum_of(hashes.size())) continue;
    std::vector<MemberId> others;
    for (const auto& [id, own] : hashes) {
      if (own.compacted == common.compacted && own.hash != common.hash) others.push_back(id);
    }
    return others;
  }
  return {};
}

}  // namespace harrow
