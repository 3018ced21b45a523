#include "schedule/allocator/health.h"

#include <gmock/gmock.h>

#include <random>

#include "ledger/jobs/keys.h"
#include "ledger/memory_ledger.h"
#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

class NodesHealth : public testing::Test {
 protected:
  void add_hosts(std::size_t hosts, std::size_t nodes_each) {
    for (std::size_t i = 0; i < hosts * nodes_each; ++i) {
      register_node(ledger_, {.id = {std::to_string(i)}, .host = std::to_string(i / nodes_each)},
                    ledger_.grant_lease({}));
    }
    judge();
  }

  const LiveNode& node(std::size_t number) { return nodes_.at({std::to_string(number)}); }

  // By a job that then ends.
  void accuse(std::size_t number) {
    queue_[{std::to_string(++jobs_)}].demand.suspects = {ref_of(node(number))};
    judge();
    queue_.clear();
  }

  Verdicts judge() {
    for (LiveNode& one : read_live_nodes(ledger_)) nodes_[one.profile.id] = one;
    Verdicts verdicts = judge_.judge(queue_, loans_, nodes_, now_,
                                     std::bind_front(was_given_up, std::ref(ledger_)));
    publish(verdicts, nodes_, ledger_);
    return verdicts;
  }

  // As repair and placement read it.
  std::size_t count(Standing least) {
    judge();
    return std::ranges::count_if(read_live_nodes(ledger_), [&](const LiveNode& one) {
      return one.profile.standing >= least;
    });
  }

  MemoryLedger ledger_;
  Nodes nodes_;
  Queue queue_;
  Loans loans_;
  HealthJudge judge_;
  Seconds now_{};
  int jobs_ = 0;
};

TEST_F(NodesHealth, TwoJobsQuarantineANodeAndANewAllocatorKnowsItUntilItLapses) {
  add_hosts(7, 1);
  accuse(3);
  EXPECT_EQ(count(Standing::kQuarantined), 0u);
  accuse(3);
  judge_ = {};
  EXPECT_EQ(judge(), (Verdicts{{ref_of(node(3)), Standing::kQuarantined}}));
  now_ += kFailureMemory + Seconds{1};
  EXPECT_EQ(count(Standing::kQuarantined), 0u);
}

TEST_F(NodesHealth, ANodeStaysSoundOnceAJobHasAdvancedOrEndedWithIt) {
  for (const std::string_view outcome : {"advances", "ends", "only leaves"}) {
    if (nodes_.empty()) add_hosts(7, 1);
    accuse(3);
    accuse(3);
    const JobId job{"third"};
    queue_[job].demand.in_use = {node(3).profile.id};
    queue_[job].demand.remaining_work = Seconds{10};
    loans_[job].nodes.emplace_back().node = ref_of(node(3));
    EXPECT_EQ(count(Standing::kQuarantined), 0u);
    if (outcome == "advances") queue_[job].demand.remaining_work /= 2;
    judge();
    if (outcome == "ends") queue_.clear();
    loans_.clear();
    EXPECT_EQ(count(Standing::kQuarantined), outcome == "only leaves" ? 1u : 0u) << outcome;
  }
}

TEST_F(NodesHealth, ATrialAcquitsANodeIfItSavesWorkOrEndsWellButNotIfItIsCancelled) {
  add_hosts(7, 1);
  for (const std::string outcome : {"saves", "ends", "is cancelled"}) {
    for (const char* accuser : {"first", "second"})
      queue_[{accuser + outcome}].demand.suspects = {ref_of(node(3))};
    const JobId job{outcome};
    queue_[job].demand.in_use = {node(3).profile.id};
    loans_[job].nodes.emplace_back().node = ref_of(node(3));
    loans_[job].on_trial = true;
    loans_[job].running_since = now_;
    EXPECT_EQ(count(Standing::kQuarantined), 1u);
    if (outcome == "saves") queue_[job].demand.saved_in_stint = now_;
    judge();
    const JobEnd end{.state = outcome == "ends" ? JobState::kDone : JobState::kCancelled};
    ledger_.commit({.puts = {{job_keys::end(job), encode(end)}}});
    queue_.erase(job);
    loans_.clear();
    EXPECT_EQ(count(Standing::kQuarantined), outcome == "is cancelled" ? 1u : 0u) << outcome;
  }
}

TEST_F(NodesHealth, ANodeIsUnreachableOnlyWhileItMissesEchoes) {
  add_hosts(7, 1);
  for (const std::size_t number : {1, 1, 2, 2}) accuse(number);
  set_misses_echoes(ledger_, node(3), true);
  EXPECT_EQ(count(Standing::kUnreachable), 1u);
  EXPECT_EQ(count(Standing::kQuarantined), kFaultyNodes);
  set_misses_echoes(ledger_, node(3), false);
  EXPECT_EQ(count(Standing::kUnreachable), 0u);
}

TEST_F(NodesHealth, ManyAccusedNodesOfOneHostAreNotQuarantinedUnlessTheyAreAllOfIt) {
  add_hosts(25, 8);
  for (std::size_t number = 0; number < 8; ++number) {
    accuse(number);
    accuse(number);
    EXPECT_EQ(count(Standing::kQuarantined), number < 2 || number == 7 ? number + 1 : 0);
  }
}

TEST_F(NodesHealth, NoMoreThanASmallShareIsEverQuarantined) {
  add_hosts(100, 1);
  std::minstd_rand random(1);
  for (int report = 0; report < 300; ++report) {
    accuse(random() % 100);
    set_misses_echoes(ledger_, node(random() % 100), random() % 20 == 0);
    ASSERT_LE(count(Standing::kQuarantined), 5u);
  }
  EXPECT_EQ(count(Standing::kQuarantined), 5u);
}

}  // namespace
}  // namespace harrow::schedule
