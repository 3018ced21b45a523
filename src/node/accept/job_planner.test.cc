#include "node/accept/job_planner.h"

#include <gtest/gtest.h>

namespace harrow {
namespace {

TEST(JobPlanner, TheOnlyUpgradedNodeMakesNoLongSearch) {
  const NodeRef first{{"first"}}, second{{"second"}}, old{{"old"}};
  EXPECT_TRUE(must_search_briefly({}, Releases{{first}, {old}}));
  EXPECT_FALSE(must_search_briefly({}, Releases{{first, second}, {old}}));
  EXPECT_FALSE(must_search_briefly({}, std::nullopt));
  EXPECT_TRUE(must_search_briefly({.reserved = true}, std::nullopt));
}

}  // namespace
}  // namespace harrow
