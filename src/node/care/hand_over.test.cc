#include "node/care/hand_over.h"

#include <gtest/gtest.h>

namespace harrow {
namespace {

std::vector<Address> nodes(const std::vector<std::uint16_t>& ports) {
  std::vector<Address> addresses;
  for (const std::uint16_t port : ports) addresses.push_back({"127.0.0.1", port});
  return addresses;
}

TEST(HandOver, AVoteLapsesOnlyIfAQuorumStaysAndNoOtherNodeCouldTakeIt) {
  Members members;
  for (const Address& node : nodes({1, 2, 3, 4, 5})) members.push_back({.node = node});
  EXPECT_TRUE(vote_can_lapse(members, nodes({1, 2, 3})));
  EXPECT_FALSE(vote_can_lapse(members, nodes({1, 2})));
  EXPECT_FALSE(vote_can_lapse(members, nodes({1, 2, 3, 6})));
  members.front().learner = true;
  EXPECT_FALSE(vote_can_lapse(members, nodes({1, 2, 3})));
}

}  // namespace
}  // namespace harrow
