#include "schedule/coordinator/blame.h"

#include <algorithm>
#include <set>

#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

using Cause = Finding::Cause;

// Names the members that failed in this way, with the words of the first.
Finding failures_of(const Gang& gang, Cause cause) {
  Finding finding{cause};
  for (const GangMember& member : gang.members) {
    const bool lost = cause == Cause::kLost && member.lost;
    if (!lost && (!member.failure || member.failure->kind != cause)) continue;
    const NodeId& node = finding.culprits.emplace_back(member.borrowed.node).id;
    if (finding.culprits.size() > 1) continue;
    finding.message = lost ? fmt::format("node {} stopped answering", node)
                           : fmt::format("node {}: {}", node, member.failure->message);
    if (!lost) finding.missing_input = member.failure->missing_input;
  }
  return finding;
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
  using enum Failure::Kind;
  for (const Cause cause : {kSpinning, kDeterministic, kLost, kInput, kOwn, kCheckpoint,
                            kHoldersAway, kRestore, kSum}) {
    Finding finding = failures_of(gang, cause);
    if (finding.culprits.empty()) continue;
    const bool innocent =
        cause == kDeterministic || cause == kInput || cause == kCheckpoint || cause == kHoldersAway;
    if (innocent) finding.culprits.clear();
    return finding;
  }
  const Finding links = cut_links(gang, coordinator, record);
  if (links.cause == kCutLinks) return links;
  const Finding broken = failures_of(gang, kGangBroken);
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
