// Judges a test of links (schedule/link_test.h). A link is bad only beside others that are far
// better, so a network that is slow throughout, or a host that is overloaded, blames nobody.
//
// For example, take a gang of a, b and c, with witnesses v to z. If a is slow to reach v and w,
// they may be the faulty ones. If it is slow to reach x too, a is blamed. If only the link between
// a and b is bad, either will do.
#pragma once

#include <functional>
#include <set>

#include "schedule/messages.h"

namespace harrow::schedule {

struct BadlyLinked {
  NodeId node;
  bool dead = false;  // Some link of its carries nothing, so waiting for it cannot help.
  std::string trouble;
};

// Those of `members` without which the others' links are sound. None if that would be more than
// kFaultyNodes. Of two ends that are equally to blame, it names the one with the higher `doubt`.
std::vector<BadlyLinked> judge_links(const std::vector<LinkTime>& links,
                                     const std::set<NodeId>& members,
                                     const std::function<int(const NodeId&)>& doubt);

// A verdict is in doubt if a crowd tested its node at once, which may itself have slowed it. So it
// is if the whole network may have recovered while one member after another tested it: it was slow
// at the last test, or each of the node's links got its echoes through for one of its ends. Then
// these few should test again: the blamed, and those who found them slowest. Otherwise none.
std::set<NodeId> testers_to_confirm(std::vector<LinkTime> links,
                                    const std::vector<BadlyLinked>& blamed, bool network_was_slow);

// Whether most links are so fast that neither the network nor the hosts' load can hold up a gang.
bool links_are_fast(const std::vector<LinkTime>& links);

}  // namespace harrow::schedule
