#include "schedule/coordinator/bad_links.h"

#include <algorithm>
#include <map>
#include <utility>

#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

// The link between two nodes that this share of them outruns.
std::optional<LinkTime> link_at(double quantile, std::vector<LinkTime> links) {
  std::erase_if(links, [](const LinkTime& link) { return link.from == link.to; });
  if (links.empty()) return std::nullopt;
  std::ranges::sort(links, {}, &LinkTime::time);
  return links[static_cast<std::size_t>(quantile * links.size())];
}

std::vector<LinkTime> bad_among(const std::vector<LinkTime>& links) {
  const std::optional<LinkTime> sound = link_at(0.25, links);
  if (!sound || (!sound->dead && sound->time >= kSlowNetwork)) return {};
  std::map<NodeId, Seconds> to_itself;
  for (const LinkTime& link : links) {
    if (link.from == link.to) to_itself[link.from] = link.time;
  }
  std::vector<LinkTime> bad;
  std::ranges::copy_if(links, std::back_inserter(bad), [&](const LinkTime& link) {
    if (link.from == link.to) return false;
    // A node that is cut off can learn of no sound link, and has only its own host to go by.
    const Seconds usual = link.dead && sound->dead ? Seconds{} : sound->time;
    const Seconds load = std::max(to_itself[link.from], to_itself[link.to]);
    if (load >= kSlowLink && !link.dead) return false;
    const Seconds expected = std::max(usual, load);
    return link.time >= std::max(kSlowLink, kBadLinkRatio * expected);
  });
  return bad;
}

// Takes the node's links out of `bad`.
BadlyLinked blame(const NodeId& node, std::vector<LinkTime>& bad) {
  std::set<NodeId> others;
  bool dead = false;
  std::erase_if(bad, [&](const LinkTime& link) {
    if (link.from != node && link.to != node) return false;
    others.insert(link.from == node ? link.to : link.from);
    dead |= link.dead;
    return true;
  });
  const bool one = others.size() == 1;
  const std::string links = one ? fmt::format("link to node {}", *others.begin())
                                : fmt::format("links to {} nodes", others.size());
  return {node, dead,
          fmt::format("its {} {} {}", links, one ? "carries" : "carry",
                      dead ? "no large messages" : "only a trickle")};
}

}  // namespace

std::vector<BadlyLinked> judge_links(const std::vector<LinkTime>& links,
                                     const std::set<NodeId>& members,
                                     const std::function<int(const NodeId&)>& doubt) {
  std::vector<LinkTime> bad = bad_among(links);
  std::vector<BadlyLinked> blamed;
  std::map<NodeId, std::size_t> witnesses_against;
  for (const LinkTime& link : bad) {
    if (members.contains(link.from) && !members.contains(link.to)) ++witnesses_against[link.from];
  }
  for (const auto& [member, witnesses] : witnesses_against) {
    if (witnesses > kFaultyNodes) blamed.push_back(blame(member, bad));
  }
  std::erase_if(bad, [&](const LinkTime& link) {
    return !members.contains(link.from) || !members.contains(link.to);
  });
  while (!bad.empty() && blamed.size() <= kFaultyNodes) {
    std::map<NodeId, std::set<NodeId>> ends;
    for (const LinkTime& link : bad) {
      ends[link.from].insert(link.to);
      ends[link.to].insert(link.from);
    }
    const auto worst = std::ranges::max_element(ends, {}, [&](const auto& end) {
      return std::tuple(end.second.size(), witnesses_against[end.first], doubt(end.first));
    });
    blamed.push_back(blame(worst->first, bad));
  }
  if (blamed.size() > kFaultyNodes) blamed.clear();
  return blamed;
}

std::set<NodeId> testers_to_confirm(std::vector<LinkTime> links,
                                    const std::vector<BadlyLinked>& blamed, bool network_was_slow) {
  const auto is_in_doubt = [&](const BadlyLinked& one) {
    const auto was_cut_short = [&](const LinkTime& link) {
      return (link.from == one.node || link.to == one.node) && link.time >= kEchoLimit &&
             std::ranges::none_of(links, [&](const LinkTime& back) {
               return back.from == link.to && back.to == link.from && back.time < kEchoLimit;
             });
    };
    return network_was_slow || std::ranges::none_of(links, was_cut_short) ||
           std::cmp_greater(std::ranges::count(links, one.node, &LinkTime::to), kMostTestersOfOne);
  };
  if (std::ranges::none_of(blamed, is_in_doubt)) return {};
  std::ranges::sort(links, std::greater(), &LinkTime::time);
  std::set<NodeId> testers;
  for (const BadlyLinked& one : blamed) {
    std::set<NodeId> own{one.node};
    for (const LinkTime& link : links) {
      if (link.to == one.node && own.size() <= kTestedPeers) own.insert(link.from);
    }
    testers.merge(own);
  }
  return testers;
}

bool links_are_fast(const std::vector<LinkTime>& links) {
  const std::optional<LinkTime> usual = link_at(0.5, links);
  return usual && usual->time < kFastLink;
}

}  // namespace harrow::schedule
