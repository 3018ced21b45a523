#include "schedule/allocator/submission_queue.h"

#include <gtest/gtest.h>

#include <random>

#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

class Submissions : public ::testing::Test {
 protected:
  static NodeId node(std::size_t number) { return {fmt::format("n{:03}", number)}; }

  void start(std::size_t count) {
    for (std::size_t number = 0; number < count; ++number) {
      nodes_[node(number)].profile = {.id = node(number), .memory_cap = 64 * MiB};
    }
    pass(Seconds{0});
  }

  void lend(const std::string& job, const std::vector<std::size_t>& numbers, Rank min_nodes) {
    jobs_[{job}].shape = {.min_nodes = min_nodes, .gang_size = 8};
    for (const std::size_t number : numbers) loans_[{job}].nodes.push_back({{node(number)}});
    loans_[{job}].coordinator = NodeRef{node(numbers.front())};
    pass(Seconds{0});
  }

  void pass(Seconds time) {
    now_ += time;
    ask();
    queue_.observe(nodes_, jobs_, loans_, full_, now_);
    ask();
  }

  std::uint64_t submit(const std::string& user, const PlanningNeeds& needs = {}) {
    tickets_.push_back({.id = ++last_ticket_, .user = user, .needs = needs});
    pass(Seconds{0.001});
    return last_ticket_;
  }

  void end(std::uint64_t ticket) {
    std::erase_if(tickets_, [&](const Ticket& one) { return one.id == ticket; });
    pass(Seconds{0.001});
  }

  std::optional<PlanningTurn> turn(std::uint64_t ticket) const {
    return std::ranges::find(tickets_, ticket, &Ticket::id)->turn;
  }

  std::vector<Ticket> being_planned() const {
    std::vector<Ticket> planned = tickets_;
    std::erase_if(planned, [](const Ticket& ticket) { return !ticket.turn; });
    return planned;
  }

  void ask() {
    const PlanningTurns turns = queue_.answer({node(0), tickets_}, now_);
    for (Ticket& ticket : tickets_) {
      if (turns.by_ticket.contains(ticket.id)) ticket.turn = turns.by_ticket.at(ticket.id);
    }
  }

  SubmissionQueue queue_;
  Nodes nodes_;
  Queue jobs_;
  Loans loans_;
  FullDisks full_;
  std::vector<Ticket> tickets_;  // All are held by node 0.
  std::uint64_t last_ticket_ = 0;
  Seconds now_{100};
};

TEST_F(Submissions, OnlyOneThatIsPlannedForAWhileCountsAsALargeJob) {
  start(8);
  const std::uint64_t large = submit("ann");
  pass(Seconds{1});
  submit("bob");
  EXPECT_EQ(queue_.planning_large_jobs(now_), Planners{turn(large).value().planner});
  end(large);
  EXPECT_EQ(queue_.planning_large_jobs(now_), Planners());
}

TEST_F(Submissions, ThoseSentToOneNodeArePlannedThereAndThenOnIdleNodes) {
  start(4);
  lend("job", {0, 1, 2}, 1);
  EXPECT_EQ(turn(submit("ada")).value().planner, node(0));
  EXPECT_EQ(turn(submit("bob")).value().planner, node(3));
  EXPECT_TRUE(queue_.wanted().empty());
}

TEST_F(Submissions, UsersTakeTurnsHoweverManyOneHasSent) {
  start(1);
  for (const char* user : {"a", "a", "a", "a", "b", "b", "c"}) submit(user);
  std::string order;
  while (!tickets_.empty()) {
    const Ticket planned = being_planned().at(0);
    order += planned.user;
    end(planned.id);
  }
  EXPECT_EQ(order, "aabcaba");
}

TEST_F(Submissions, LongSearchesLeaveAPlannerForBriefOnes) {
  start(5);
  for (const char* user : {"a", "b", "c", "d", ""}) submit(user, {.long_search = true});
  EXPECT_EQ(being_planned().size(), 3);
  EXPECT_FALSE(turn(submit("a")));
  EXPECT_TRUE(turn(submit("late")));
}

TEST_F(Submissions, TheLastQuarterOfThePlannersIsKeptForUsersWhoHaveNone) {
  for (const auto& [nodes, open_to_all] : {std::pair{4, 3}, {5, 3}, {8, 6}, {9, 6}}) {
    SCOPED_TRACE(nodes);
    tickets_.clear();
    start(nodes);
    for (int count = 0; count < open_to_all; ++count) EXPECT_TRUE(turn(submit("ada")));
    EXPECT_FALSE(turn(submit("ada")));
    EXPECT_TRUE(turn(submit("bob")));
    EXPECT_FALSE(turn(submit("bob")));
  }
}

TEST_F(Submissions, AnAdministratorMayHaveAllTheKeptPlanners) {
  start(5);
  for (int count = 0; count < 3; ++count) submit("ada");
  ASSERT_FALSE(turn(submit("ada")));
  EXPECT_TRUE(turn(submit("")));
  EXPECT_TRUE(turn(submit("")));
}

TEST_F(Submissions, TheyCountAsRivalsWhileTheyArePlannedUnlessTheirNodeHasGone) {
  start(4);
  const auto rivals_of_a_new_one = [&] {
    const auto ticket = submit("bob");
    const std::size_t others = turn(ticket).value().others;
    end(ticket);
    return others;
  };
  EXPECT_EQ(rivals_of_a_new_one(), 0);

  const PlanningTurns first = queue_.answer({node(1), {{.id = 1000, .user = "ada"}}}, now_);
  EXPECT_EQ(first.by_ticket.at(1000).others, 0);
  EXPECT_EQ(rivals_of_a_new_one(), 1);
  ASSERT_TRUE(turn(submit("eve")));
  EXPECT_EQ(rivals_of_a_new_one(), 2);

  nodes_.erase(node(1));
  pass(kSilenceLimit);
  EXPECT_EQ(rivals_of_a_new_one(), 1);
}

TEST_F(Submissions, AJobThatHasBegunGoesBeforeItsOwnersSubmissionsAndAvoidsAFullDisk) {
  start(6);
  full_ = {node(0)};
  for (int count = 0; count < 6; ++count) submit("ada", {.long_search = true});
  const std::size_t busy = being_planned().size();
  ASSERT_LT(busy, 6);
  tickets_.push_back({.id = 100, .user = "ada", .is_of_begun_job = true});
  pass(Seconds{0.001});
  ASSERT_TRUE(turn(100));
  EXPECT_EQ(being_planned().size(), busy + 1);

  tickets_ = {{.id = 101, .user = "ada", .is_of_begun_job = true}};
  pass(Seconds{0.001});
  EXPECT_NE(turn(101).value().planner, node(0));
}

TEST_F(Submissions, AFullClusterLendsTheNodeThatIsMissedLeast) {
  start(5);
  lend("tight", {0, 1, 2}, 3);
  lend("ample", {3, 4}, 1);
  const auto ticket = submit("ada", {.shortages = 1});
  EXPECT_FALSE(turn(ticket));
  EXPECT_EQ(queue_.wanted(), std::set{node(4)});
  loans_[{"ample"}].nodes.pop_back();
  pass(Seconds{1});
  EXPECT_EQ(turn(ticket).value().planner, node(4));
  EXPECT_EQ(queue_.wanted(), std::set{node(4)});
  end(ticket);
  EXPECT_TRUE(queue_.wanted().empty());
}

TEST_F(Submissions, ANodeThatFallsIdleEndsTheRecall) {
  start(4);
  lend("tight", {0}, 1);
  lend("ample", {1, 2, 3}, 1);
  const auto ticket = submit("ada", {.shortages = 1});
  loans_.erase({"tight"});
  pass(Seconds{1});
  EXPECT_EQ(turn(ticket).value().planner, node(0));
  EXPECT_EQ(queue_.wanted(), std::set{node(0)});
}

TEST_F(Submissions, AnIdleNodeWithAFullDiskOrTooLittleMemoryIsNoPlanner) {
  start(4);
  full_ = {node(2)};
  nodes_[node(3)].profile.memory_cap = 32 * MiB;
  lend("job", {0, 1}, 1);
  EXPECT_FALSE(turn(submit("ada", {.shortages = 1, .least_cap = 33 * MiB})));
  EXPECT_EQ(queue_.wanted(), std::set{node(1)});
  EXPECT_TRUE(turn(submit("bob", {.least_cap = 65 * MiB})).value().last_resort);
}

TEST_F(Submissions, AUserKeepsANodeFromJobsForAtMostHalfOfTheTime) {
  start(8);
  lend("job", {0, 1, 2, 3, 4, 5, 6}, 1);
  const auto first = submit("ada", {.shortages = 1});
  submit("ada", {.shortages = 1});
  pass(Seconds{4});
  EXPECT_EQ(queue_.wanted(), std::set{node(7)});
  lend("next", {7}, 1);
  end(first);
  pass(Seconds{3});
  EXPECT_TRUE(queue_.wanted().empty());
  pass(Seconds{2});
  EXPECT_EQ(queue_.wanted().size(), 1);
}

TEST_F(Submissions, ABurstBeginsAFewAtATime) {
  start(100);
  for (int count = 0; count < 50; ++count) submit("");
  EXPECT_EQ(being_planned().size(), kPermits);
  pass(kPermitLifetime);
  EXPECT_EQ(being_planned().size(), 2 * kPermits);
}

TEST_F(Submissions, TheTurnsOfASilentHolderLapse) {
  start(2);
  queue_.answer({node(1), {{.id = 1000}, {.id = 1001}}}, now_);
  const auto ticket = submit("ada");
  EXPECT_FALSE(turn(ticket));
  pass(kSilenceLimit);
  EXPECT_TRUE(turn(ticket));
}

TEST_F(Submissions, AllArePlannedOnAFullClusterThroughChangesOfAllocator) {
  start(12);
  std::mt19937 random(1);
  for (int round = 0; round < 300 || !tickets_.empty(); ++round) {
    ASSERT_LT(round, 3000);
    if (round < 300) {
      submit(std::to_string(random() % 7), {random() % 4 == 0, random() % 3 == 0 ? 2U : 0U});
    }
    if (random() % 20 == 0) {
      queue_ = {};
      queue_.observe(nodes_, jobs_, loans_, full_, now_);
      ask();
    }
    std::vector<std::size_t> unwanted;
    for (std::size_t number = 0; number < nodes_.size(); ++number) {
      if (!queue_.wanted().contains(node(number))) unwanted.push_back(number);
    }
    ASSERT_GE(unwanted.size(), 9);
    loans_.clear();
    lend("endless", unwanted, 1);
    std::set<NodeId> planners;
    for (const Ticket& ticket : being_planned()) {
      ASSERT_TRUE(planners.insert(ticket.turn.value().planner).second);
      if (random() % 3 == 0) end(ticket.id);
    }
    pass(Seconds{0.5});
  }
}

}  // namespace
}  // namespace harrow::schedule
