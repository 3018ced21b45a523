#include "schedule/coordinator/blame.h"

#include <algorithm>
#include <set>

#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

using Cause = Finding::Cause;

// Names the members that failed in this way, with the words of the first.
Finding failures_of(const Gang& gang, Failure::Kind kind, Cause cause) {
  Finding finding;
  for (const GangMember& member : gang.members) {
    if (!member.failure || member.failure->kind != kind) continue;
    if (finding.culprits.empty()) {
      finding = {cause,
                 fmt::format("node {}: {}", member.borrowed.node.id, member.failure->message)};
    }
    finding.culprits.push_back(member.borrowed.node);
  }
  return finding;
}

Finding lost_members(const Gang& gang) {
  Finding finding;
  for (const GangMember& member : gang.members) {
    if (!member.lost) continue;
    finding.cause = Cause::kLostMembers;
    finding.message = fmt::format("node {} stopped answering", member.borrowed.node.id);
    finding.culprits.push_back(member.borrowed.node);
  }
  return finding;
}

Finding missing_input(const Gang& gang) {
  for (const GangMember& member : gang.members) {
    if (!member.failure || member.failure->kind != Failure::Kind::kInput) continue;
    return {Cause::kInput, member.failure->message, {}, member.failure->missing_input};
  }
  return {};
}

// Blames a few members that between them touch every cut link: a greedy vertex cover.
Finding cut_links(const Gang& gang, const NodeId& coordinator, LinkRecord& record) {
  std::set<std::pair<Rank, Rank>> links;
  for (Rank rank = 0; rank < gang.size(); ++rank) {
    if (!gang.members[rank].failure) continue;
    for (const Rank other : gang.members[rank].failure->unlinked) {
      if (other < gang.size()) links.insert(std::minmax(rank, other));
    }
  }
  const auto node = [&](Rank rank) -> const NodeRef& { return gang.members[rank].borrowed.node; };
  Finding finding;
  if (links.empty()) return finding;
  finding = {Cause::kCutLinks,
             fmt::format("nodes {} and {} cannot reach each other", node(links.begin()->first).id,
                         node(links.begin()->second).id)};
  if (links.size() > 1) finding.message += fmt::format(", nor can {} more pairs", links.size() - 1);
  for (const auto& [one, other] : links) {
    ++record[node(one)];
    ++record[node(other)];
  }
  while (!links.empty()) {
    std::map<Rank, std::size_t> counts;
    for (const auto& [one, other] : links) {
      ++counts[one];
      ++counts[other];
    }
    const Rank worst = std::ranges::max_element(counts, {}, [&](const auto& count) {
                         const NodeRef& end = node(count.first);
                         return std::tuple(count.second, record[end], end.id != coordinator);
                       })->first;
    finding.culprits.push_back(node(worst));
    std::erase_if(links, [&](auto link) { return link.first == worst || link.second == worst; });
  }
  return finding;
}

}  // namespace

Finding examine(const Gang& gang, const NodeId& coordinator, LinkRecord& record) {
  for (Finding finding : {
           failures_of(gang, Failure::Kind::kSpinning, Cause::kSpinning),
           failures_of(gang, Failure::Kind::kDeterministic, Cause::kDeterministic),
           lost_members(gang),
           missing_input(gang),
           failures_of(gang, Failure::Kind::kOwn, Cause::kOwnTrouble),
           failures_of(gang, Failure::Kind::kCheckpoint, Cause::kCheckpoint),
           failures_of(gang, Failure::Kind::kHoldersAway, Cause::kHoldersAway),
           failures_of(gang, Failure::Kind::kRestore, Cause::kRestore),
           failures_of(gang, Failure::Kind::kSum, Cause::kSum),
       }) {
    if (finding.cause == Cause::kUnknown) continue;
    const bool innocent = finding.cause == Cause::kDeterministic ||
                          finding.cause == Cause::kCheckpoint ||
                          finding.cause == Cause::kHoldersAway;
    if (innocent) finding.culprits.clear();
    return finding;
  }
  const Finding links = cut_links(gang, coordinator, record);
  if (links.cause != Cause::kUnknown) return links;
  const Finding broken = failures_of(gang, Failure::Kind::kGangBroken, Cause::kUnknown);
  return {.message = broken.culprits.empty() ? "its gang stalled" : broken.message};
}

void NodeBackoff::add(const NodeRef& node, Seconds now) {
  Backoff& backoff = backoffs_[node];
  if (!backoff.excluded) {
    backoff = {true, now + backed_off(kExclusionTime, backoff.strikes), backoff.strikes + 1};
  }
  backoff.turn = ++failures_;
}

void NodeBackoff::add_suspect(const NodeRef& node, Seconds now) {
  backoffs_[node] = {.until = now, .turn = ++failures_};
}

bool NodeBackoff::expire(Seconds now) {
  bool let_back = false;
  for (auto& [node, backoff] : backoffs_) {
    if (backoff.until <= now) let_back |= std::exchange(backoff.excluded, false);
  }
  return let_back;
}

void NodeBackoff::forget(Seconds now) {
  std::erase_if(backoffs_,
                [&](const auto& one) { return one.second.until + kFailureMemory <= now; });
}

bool NodeBackoff::contains(const NodeRef& node) const {
  return suspects(node) && backoffs_.at(node).excluded;
}

std::vector<NodeRef> NodeBackoff::nodes() const {
  std::vector<NodeRef> nodes;
  for (const auto& [node, backoff] : backoffs_) {
    if (backoff.excluded) nodes.push_back(node);
  }
  return nodes;
}

std::vector<NodeRef> NodeBackoff::suspects() const {
  std::vector<NodeRef> nodes;
  for (const auto& [node, backoff] : backoffs_) nodes.push_back(node);
  std::ranges::sort(nodes, {}, [&](const NodeRef& node) { return backoffs_.at(node).turn; });
  return nodes;
}

Seconds backed_off(Seconds time, unsigned repeats) {
  return time * (1u << std::min(repeats, 2u));
}

}  // namespace harrow::schedule
