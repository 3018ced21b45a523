#include "schedule/coordinator/bad_links.h"

#include <gtest/gtest.h>

namespace harrow::schedule {
namespace {

constexpr double kDead = 54;

// Each node's name is a letter. Every tester times its links to all the nodes.
std::vector<LinkTime> tested(std::string_view testers, std::string_view nodes,
                             const std::function<double(char, char)>& seconds) {
  std::vector<LinkTime> links;
  for (const char from : testers) {
    for (const char to : nodes) {
      const double time = seconds(from, to);
      links.push_back({{{from}}, {{to}}, Seconds{time}, time == kDead});
    }
  }
  return links;
}

std::string blamed(const std::vector<LinkTime>& links, std::string_view members) {
  std::set<NodeId> ids;
  for (const char member : members) ids.insert({{member}});
  std::string names;
  const auto spare_a = [](const NodeId& id) { return id.value != "a"; };
  for (const BadlyLinked& one : judge_links(links, ids, spare_a)) names += one.node.value;
  return names;
}

// Links between one of these nodes and any other take so long.
auto around(std::string faulty, double seconds) {
  return [=](char from, char to) {
    const auto is_faulty = [&](char node) { return faulty.find(node) != std::string::npos; };
    return is_faulty(from) != is_faulty(to) ? seconds : 0.01;
  };
}

TEST(BadLinks, WhatARecoveringNetworkWouldAlsoShowIsConfirmed) {
  const std::vector<BadlyLinked> suspect{{{"a"}}};
  const auto taking = [](double time) { return tested("abcdef", "abcdef", around("a", time)); };
  EXPECT_EQ(testers_to_confirm(taking(1), suspect, false).size(), 6);
  EXPECT_EQ(testers_to_confirm(taking(10), suspect, true).size(), 6);
}

TEST(BadLinks, WhatACrowdFindsOfOneNodeIsConfirmedByAFew) {
  const std::string crowd = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMN";
  const std::vector<BadlyLinked> suspect{{{"a"}}};
  EXPECT_TRUE(
      testers_to_confirm(tested("abcdef", "abcdef", around("a", 10)), suspect, false).empty());

  std::string few;
  for (const NodeId& id :
       testers_to_confirm(tested(crowd, "abcdef", around("a", 10)), suspect, false))
    few += id.value;
  EXPECT_EQ(few.size(), 9);
  EXPECT_EQ(blamed(tested(few, "abcdef", around("a", 10)), crowd), "a");
}

TEST(BadLinks, TheNodesAtTheEndOfAllTheBadLinksAreBlamed) {
  EXPECT_EQ(blamed(tested("abcdef", "abcdef", around("a", 10)), "abcdef"), "a");
  EXPECT_EQ(blamed(tested("abcdef", "abcdef", around("ce", kDead)), "abcdef"), "ce");
  EXPECT_EQ(blamed(tested("ab", "abxyz", around("a", 10)), "ab"), "a");
}

TEST(BadLinks, OfOneBadLinkTheMoreDoubtfulEndIsBlamed) {
  const auto one_way = [](char from, char to) { return from == 'a' && to == 'c' ? 10 : 0.01; };
  EXPECT_EQ(blamed(tested("abcd", "abcd", one_way), "abcd"), "c");
}

TEST(BadLinks, TwoFaultyWitnessesCondemnNobodyButThreeThatAreOutOfReachDo) {
  EXPECT_EQ(blamed(tested("a", "avwxyz", around("vw", kDead)), "a"), "");
  EXPECT_EQ(blamed(tested("a", "awxyz", around("aw", kDead)), "a"), "a");
  EXPECT_EQ(blamed(tested("a", "awxyz", around("a", kDead)), "a"), "a");
}

TEST(BadLinks, ANodeWhoseLinksAreAllSlowIsBlamedOnlyIfThoseOfOthersAreNot) {
  for (const double between_others : {0.01, 3.0}) {
    std::vector<LinkTime> links = tested("a", "awxyz", around("a", 10));
    EXPECT_EQ(blamed(links, "a"), "");
    for (const LinkTime& link : tested("w", "xyz", [=](char, char) { return between_others; }))
      links.push_back(link);
    EXPECT_EQ(blamed(links, "a"), between_others < 1 ? "a" : "");
  }
}

TEST(BadLinks, ANodeThatIsSlowToReachItselfIsOnlyBusy) {
  const auto busy = [](char from, char to) { return from == 'c' || to == 'c' ? 2 : 0.01; };
  EXPECT_EQ(blamed(tested("abcdef", "abcdef", busy), "abcdef"), "");
  const auto throttled = [](char from, char to) {
    return from != to && (from == 'c' || to == 'c') ? 27 : from == 'c' ? 1 : 0.01;
  };
  EXPECT_EQ(blamed(tested("abcdef", "abcdef", throttled), "abcdef"), "");
}

TEST(BadLinks, WhatThreeNodesShareIsNoneOfTheirFaults) {
  EXPECT_EQ(blamed(tested("abcdefgh", "abcdefgh", around("abc", 10)), "abcdefgh"), "");
}

}  // namespace
}  // namespace harrow::schedule
