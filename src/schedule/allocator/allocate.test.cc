#include "schedule/allocator/allocate.h"

#include <gmock/gmock.h>

#include <set>

#include "plan/memory_bound.h"
#include "schedule/allocator/health.h"
#include "schedule/allocator/wanted_nodes.h"
#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

using testing::HasSubstr;

class Allocate : public testing::Test {
 protected:
  // Each on a host of its own, unless `host` is given.
  void add_nodes(std::size_t count, Bytes cap = 64 * MiB, std::string host = "",
                 unsigned cores = 1) {
    for (std::size_t i = 0; i < count; ++i) {
      const NodeId id{fmt::format("n{:04}", named_++)};
      nodes_[id] = {{.id = id,
                     .host = host.empty() ? id.value : host,
                     .memory_cap = cap,
                     .threads = 1,
                     .host_cores = cores}};
    }
  }

  QueueEntry& submit(std::string job, std::string owner, Rank least, Rank most,
                     double work = 1000) {
    return queue_[JobId{job}] = {
               .owner = owner,
               .accepted_at = now_,
               .shape = {.min_nodes = least, .gang_size = most, .work = Seconds{work}},
               .demand = {.wanted = most, .remaining_work = Seconds{work}}};
  }

  // One node of 160 MiB has room for as much of it as three of 64 MiB.
  void submit_for_mixed_nodes(std::string job, Rank least, std::uint64_t small_nodes) {
    submit(job, "ann", least, least, 10).shape.rooms = {
        .whole = small_nodes,
        .blocks = small_nodes,
        .by_allowance = {{gang_allowance(64 * MiB), 1}, {gang_allowance(160 * MiB), 3}}};
  }

  void wait(Seconds time) {
    for (const WallTime end = now_ + time; now_ < end; settle()) now_ += Seconds{1};
  }

  void decide() {
    const Verdicts verdicts = health_.judge(queue_, loans_, nodes_, now_);
    loans_ = spare_wanted_nodes(wanted_, queue_, nodes_, loans_, now_, [&](const Nodes& nodes) {
      return allocate(queue_, loans_, nodes, full_, NodeId{"n0000"}, now_, {}, verdicts, disk_used_,
                      planners_);
    });
  }

  // Decides, with coordinators that give back at once, until nothing changes.
  void settle() {
    for (Loans before; decide(), loans_ != before; before = loans_) {
      for (auto& [job, entry] : queue_) {
        entry.demand.loan_number = loans_[job].number;
        entry.demand.started |= !loans_[job].nodes.empty();
      }
    }
  }

  const Loan& loan(std::string job) { return loans_.at(JobId{job}); }
  std::size_t held(std::string job) { return loan(job).nodes.size(); }

  Nodes nodes_;
  FullDisks full_;
  DiskUse disk_used_;
  std::set<NodeId> wanted_;
  Planners planners_;
  Queue queue_;
  Loans loans_;
  HealthJudge health_;
  WallTime now_{};
  std::size_t named_ = 0;
};

TEST_F(Allocate, JobsThatWereSubmittedTogetherStartWithoutARecallAndSpareThePlanners) {
  add_nodes(96);
  for (int number = 40; number < 52; ++number) planners_.insert({fmt::format("n{:04}", number)});
  while (!planners_.empty()) {
    const std::string job = fmt::format("job-{}", planners_.size());
    submit(job, job, 6, 64);
    decide();
    EXPECT_GE(held(job), 6u);
    planners_.erase(planners_.begin());
    for (const auto& [id, its] : loans_) {
      EXPECT_TRUE(its.recalled.empty()) << job;
      for (const Borrowed& one : its.nodes) EXPECT_FALSE(planners_.contains(one.node.id)) << job;
    }
    wait(Seconds{1});
  }
  std::size_t lent = 0;
  for (const auto& [id, its] : loans_) lent += its.nodes.size();
  EXPECT_EQ(lent, 96u);
}

TEST_F(Allocate, AJobLeavesNoRoomForItsOwnSubmission) {
  add_nodes(32);
  planners_ = {NodeId{"n0007"}};
  submit("lone", "ann", 4, 32);
  settle();
  EXPECT_EQ(held("lone"), 32u);
}

TEST_F(Allocate, SubmissionsThatNeverEndKeepNodesIdleOnlyForAWhile) {
  add_nodes(30);
  planners_ = {NodeId{"n0007"}, NodeId{"n0008"}};
  submit("lattice", "ann", 4, 30);
  wait(Seconds{40});
  EXPECT_EQ(held("lattice"), 10u);
  wait(Seconds{6});
  EXPECT_EQ(held("lattice"), 30u);
}

TEST_F(Allocate, AJobMakesWayWhileOneOfItsNodesIsWantedForPlanning) {
  add_nodes(5);
  submit("wide", "ann", 5, 5);
  for (const auto& [id, node] : nodes_) {
    settle();
    EXPECT_EQ(held("wide"), 5u);
    wait(Seconds{2});  // It gets on between two submissions.
    wanted_ = {id};
    settle();
    EXPECT_TRUE(loan("wide").nodes_out().empty());
    EXPECT_THAT(loan("wide").reason, HasSubstr("node " + id.value + " plans a large submission"));
    wanted_.clear();
  }
}

TEST_F(Allocate, AJobThatLeftNodesToSpareIsOfferedTheClusterThatHasReturned) {
  add_nodes(9);
  submit("lattice", "ann", 7, 7).following = Following{9, true};
  wait(Seconds{2});
  EXPECT_EQ(loan("lattice").offer, ClusterSize());
  add_nodes(3);
  wait(Seconds{2});
  EXPECT_EQ(loan("lattice").offer.nodes, 12u);
}

TEST_F(Allocate, ANodeThatIsWantedForPlanningHasNotLeftTheCluster) {
  add_nodes(7);
  submit("wide", "ann", 7, 7).following = Following{7};
  wait(Seconds{2});
  wanted_ = {NodeId{"n0001"}};
  wait(Seconds{1});
  ASSERT_EQ(held("wide"), 0u);
  EXPECT_EQ(loan("wide").offer, ClusterSize());
  nodes_.erase(NodeId{"n0002"});
  wait(Seconds{1});
  EXPECT_EQ(loan("wide").offer.nodes, 6u);
}

TEST_F(Allocate, NodesThatAreWantedForPlanningNeverHoldAJobThatHasBegunForAMinute) {
  add_nodes(5);
  submit("wide", "ann", 5, 5).demand.started = true;
  wait(Seconds{2});
  wanted_ = {NodeId{"n0001"}};
  int paused = 0, longest = 0, running = 0;
  for (int second = 0; second < 300; ++second, wait(Seconds{1})) {
    paused = held("wide") == 0 ? paused + 1 : 0;
    longest = std::max(longest, paused);
    running += paused == 0;
  }
  EXPECT_THAT(longest, testing::AllOf(testing::Gt(45), testing::Lt(55)));
  EXPECT_GT(running, 30);
}

TEST_F(Allocate, SubmissionAfterSubmissionLeavesAJobTheTimeToRestoreAndGetOn) {
  add_nodes(5);
  submit("wide", "ann", 5, 5).shape.resume_time = Seconds{55};  // Of which 40 s is its restore.
  settle();
  wanted_ = {NodeId{"n0001"}};
  wait(Seconds{1});
  EXPECT_EQ(held("wide"), 0u);
  wanted_.clear();
  wait(Seconds{3});
  wanted_ = {NodeId{"n0002"}};
  for (int second = 0; second < 150; ++second, wait(Seconds{1})) ASSERT_EQ(held("wide"), 5u);
  wait(Seconds{15});
  EXPECT_EQ(held("wide"), 0u);
}

TEST_F(Allocate, AJobThatHasMadeWaySaysSoThoughANodeIsIdleThatIsTooSmallForIt) {
  add_nodes(1, 160 * MiB);
  add_nodes(1);
  submit_for_mixed_nodes("first", 1, 3);
  submit_for_mixed_nodes("second", 1, 3);
  settle();
  ASSERT_EQ(held("second"), 0u);
  loans_[JobId{"second"}].yield = Yield::kPreempted;
  loans_[JobId{"second"}].preempted_by = JobId{"first"};
  settle();
  EXPECT_THAT(loan("second").reason, HasSubstr("it has made way for another job"));
}

TEST_F(Allocate, AStruckJobIsInHasteWhateverItsCoordinatorsClockSays) {
  add_nodes(5);
  submit("struck", "ann", 4, 4, 1e6);
  submit("other", "bob", 1, 1, 1e6);
  wait(Seconds{5});
  queue_[JobId{"other"}].demand.in_use = {loan("other").nodes[0].node.id};
  queue_[JobId{"struck"}].demand.held_up_since = now_ - Seconds{3600};
  nodes_.erase(loan("struck").nodes.back().node.id);
  wait(Seconds{20});
  EXPECT_EQ(loan("other").haste, Haste::kStruckJob);
}

TEST_F(Allocate, AJobThatIsStruckAsItRestoresAfterALongPauseIsInHaste) {
  add_nodes(5);
  submit("struck", "ann", 5, 5, 1e6);
  wait(Seconds{5});
  queue_[JobId{"struck"}].demand.held_up_since = now_;
  nodes_.erase(loan("struck").nodes.back().node.id);
  wait(Seconds{600});
  add_nodes(2);
  submit("other", "bob", 1, 1, 1e6);
  wait(Seconds{5});
  ASSERT_EQ(held("struck"), 5u);
  queue_[JobId{"other"}].demand.in_use = {loan("other").nodes.at(0).node.id};
  nodes_.erase(loan("struck").nodes.back().node.id);
  wait(Seconds{5});
  EXPECT_EQ(loan("other").haste, Haste::kStruckJob);
}

TEST_F(Allocate, OnALargeClusterAFailedNodeIsReplacedWithoutWaitingForAnotherJobsCheckpoint) {
  add_nodes(512);
  submit("tight", "ann", 200, 200);
  submit("greedy", "bob", 10, 512);
  settle();
  nodes_.erase(loan("tight").nodes.back().node.id);
  decide();
  EXPECT_EQ(held("tight"), 200);
  EXPECT_THAT(loan("greedy").recalled, testing::IsEmpty());
}

TEST_F(Allocate, AShareIsMovedToANearbySizeAtWhichTheJobSendsLess) {
  add_nodes(200, 64 * MiB, "crowded", 21);
  submit("short of one", "ann", 31, 64).shape.aligned_sizes = {32, 64};
  submit("far from one", "bob", 37, 64, 1).shape.aligned_sizes = {64};
  settle();
  EXPECT_EQ(held("short of one"), 32u);
  EXPECT_EQ(held("far from one"), 37u);

  queue_.clear();
  nodes_.clear();
  add_nodes(35);
  submit("beyond one", "ann", 10, 64).shape.aligned_sizes = {16, 32, 64};
  settle();
  EXPECT_EQ(held("beyond one"), 32u);
}

TEST_F(Allocate, AJobAloneGetsAllThatItCanUse) {
  add_nodes(32);
  submit("a", "ann", 4, 20);
  settle();
  EXPECT_EQ(held("a"), 20u);
}

TEST_F(Allocate, OwnersShareEquallyHoweverManyJobsEachHas) {
  add_nodes(40);
  for (const char* job : {"a1", "a2", "a3", "a4"}) submit(job, "ann", 2, 40);
  settle();
  submit("b", "bob", 2, 40);
  settle();
  EXPECT_EQ(held("b"), 20u);
  EXPECT_EQ(held("a1"), 5u);
}

TEST_F(Allocate, SharesThatDeathsHaveMadeUnequalAreEvenedOut) {
  for (const std::size_t nodes : {9, 512}) {
    queue_.clear();
    nodes_.clear();
    add_nodes(nodes);
    for (const char* job : {"a1", "a2", "a3"}) submit(job, "ann", 1, nodes, 1e6);
    submit("b", "bob", 1, nodes, 1e6);
    wait(Seconds{15});
    const std::vector<Borrowed> bobs = loan("b").nodes;
    for (std::size_t i = 0; i < bobs.size() / 3; ++i) nodes_.erase(bobs[i].node.id);
    wait(Seconds{1});
    EXPECT_NEAR(held("a1") + held("a2") + held("a3"), held("b"), 1) << nodes;
  }
}

TEST_F(Allocate, AJobThatOneNodeWouldBeSlowToRestoreStillSharesTheManyHostsThatItHas) {
  for (const std::string host : {"", "only"}) {
    queue_.clear();
    nodes_.clear();
    add_nodes(64, 64 * GiB, host, 64);
    JobShape& shape = submit("a", "ann", 1, 60, 2000).shape;
    shape.checkpoint_bytes = 2 * GiB;
    shape.resume_time = Seconds{25};
    settle();
    submit("b", "bob", 1, 60, 2000);
    wait(Seconds{2});
    EXPECT_EQ(held("b"), host.empty() ? 32u : 4u);
  }
}

TEST_F(Allocate, TheOddNodeIsNotHandedToAndFro) {
  add_nodes(5);
  submit("a", "ann", 1, 9, 1e6);
  submit("b", "bob", 1, 9, 1e6);
  wait(Seconds{15});
  const Loans before = loans_;
  for (const char* job : {"a", "b", "b", "a", "a", "b"}) {
    queue_[JobId{job}].demand.remaining_work *= 0.8;
    wait(Seconds{15});
    EXPECT_EQ(loans_, before);
  }
}

TEST_F(Allocate, SharesAreNotEvenedOutWhereThatWouldNotHelp) {
  add_nodes(8);
  submit("a", "ann", 1, 8, 1e6);
  Demand& demand = submit("b", "bob", 1, 8, 1e6).demand;
  wait(Seconds{15});
  const auto anns_stay = [&](const Demand& changed) {
    const Demand usual = std::exchange(demand, changed);
    wait(Seconds{15});
    demand = usual;
    return held("a") == 5;
  };
  Demand recovering = demand, nearly_done = demand, excluding = demand;
  recovering.held_up_since = now_;
  nearly_done.remaining_work = Seconds{60};
  add_nodes(1);
  queue_[JobId{"a"}].demand.remaining_work *= 2;
  settle();
  ASSERT_EQ(held("a"), 5u);
  for (const Borrowed& one : loan("a").nodes) excluding.excluded.push_back(one.node);
  nodes_.erase(loan("b").nodes.back().node.id);
  EXPECT_TRUE(anns_stay(recovering));
  EXPECT_TRUE(anns_stay(nearly_done));
  EXPECT_TRUE(anns_stay(excluding));
  EXPECT_FALSE(anns_stay(demand));
}

TEST_F(Allocate, ARecalledNodeIsNotLentUntilItsGangHasLetGo) {
  add_nodes(8);
  Demand& large = submit("large", "ann", 4, 8).demand;
  settle();
  for (const auto& [id, node] : nodes_) large.in_use.push_back(id);
  submit("small", "bob", 1, 8, 0.1);
  settle();
  ASSERT_EQ(loan("large").recalled.size(), 1u);
  EXPECT_EQ(held("small"), 0u);

  std::erase(large.in_use, loan("large").recalled[0].id);
  settle();
  EXPECT_EQ(held("small"), 1u);
  EXPECT_EQ(held("large"), 7u);
}

TEST_F(Allocate, ADeadOrExcludedNodeIsReplacedInOneStep) {
  add_nodes(10);
  Demand& demand = submit("a", "ann", 4, 4).demand;
  settle();
  const NodeRef excluded = loan("a").nodes[2].node;
  demand.excluded = {excluded};
  nodes_.erase(loan("a").nodes[1].node.id);
  decide();
  EXPECT_EQ(held("a"), 4u);
  for (const Borrowed& one : loan("a").nodes) EXPECT_NE(one.node, excluded);
}

TEST_F(Allocate, TwoNodesThatAreCutOffDoNotHandTheCoordinatorBackAndForth) {
  for (const Rank gang : {1, 3}) {
    queue_.clear();
    nodes_.clear();
    add_nodes(7);
    const std::string job = fmt::format("on{}", gang);
    Demand& demand = submit(job, "ann", gang, gang).demand;
    settle();
    for (int turn = 0; turn < 2; ++turn) {
      demand.suspects.push_back(*loan(job).coordinator);
      demand.excluded = {demand.suspects.back()};
      demand.resigned_placement = loan(job).placement;
      settle();
      EXPECT_THAT(demand.suspects, testing::Not(testing::Contains(*loan(job).coordinator))) << gang;
    }
  }
}

TEST_F(Allocate, WhenEveryNodeIsSuspectedTheCoordinatorGoesToTheOneSuspectedLongestAgo) {
  add_nodes(5);
  Demand& demand = submit("a", "ann", 1, 1).demand;
  settle();
  for (const auto& [id, node] : nodes_) {
    demand.suspects.insert(demand.suspects.begin(), ref_of(node));
  }
  demand.resigned_placement = loan("a").placement;
  settle();
  EXPECT_EQ(loan("a").coordinator, demand.suspects.front());
}

TEST_F(Allocate, WithTooFewNodesAJobPausesWithFiguresAndGoesOnWhenTheyReturn) {
  add_nodes(6);
  JobShape& shape = submit("a", "ann", 6, 6).shape;
  shape.member_bytes = 40 * MiB;
  shape.rooms = {.whole = 6, .blocks = 6, .by_allowance = {{40 * MiB, 1}}};
  settle();
  nodes_.erase(nodes_.begin());
  add_nodes(3, 32 * MiB);
  settle();
  EXPECT_TRUE(loan("a").paused);
  EXPECT_THAT(loan("a").reason, HasSubstr("needs 6 nodes with 40"));
  EXPECT_THAT(loan("a").reason, HasSubstr("only 5 of the 8 live nodes"));

  add_nodes(1);
  settle();
  EXPECT_EQ(held("a"), 6u);
  EXPECT_EQ(loan("a").reason, "");
}

TEST_F(Allocate, OnlyJobsThatWillNotDelayAWideOnePassIt) {
  add_nodes(16);
  Demand& running = submit("running", "ann", 8, 8, 8 * 340).demand;
  settle();
  submit("wide", "bob", 16, 16, 1e5);
  now_ += Seconds{240};
  running.remaining_work = Seconds{800};  // It ends in 100 s.
  submit("short", "cat", 2, 2, 100);
  submit("long", "dan", 2, 2, 1000);
  settle();
  EXPECT_EQ(held("short"), 2u);
  EXPECT_EQ(held("long"), 0u);
  EXPECT_THAT(loan("wide").reason, HasSubstr("waiting for its turn at 16"));

  queue_.erase(JobId{"running"});
  queue_.erase(JobId{"short"});
  settle();
  EXPECT_EQ(held("wide"), 16u);
}

TEST_F(Allocate, AnEndlessStreamOfSmallJobsDoesNotStarveOneThatNeedsEveryNode) {
  add_nodes(7);
  submit("small0", "ann", 1, 1, 1);
  settle();
  submit("wide", "ann", 7, 7, 14);
  // Each small job comes before the last has ended.
  for (int second = 1; second < 600 && (settle(), held("wide") == 0); ++second) {
    now_ += Seconds{1};
    submit(fmt::format("small{}", second), "ann", 1, 1, 1);
    settle();
    const JobId last{fmt::format("small{}", second - 1)};
    if (!loans_[last].nodes.empty()) queue_.erase(last);
  }
  EXPECT_EQ(held("wide"), 7u);
  EXPECT_LT(now_.count(), 30);
}

TEST_F(Allocate, AJobThatPassedAWideOneAndThenOverranMakesWayForIt) {
  add_nodes(16);
  submit("running", "ann", 8, 8, 800);
  settle();
  submit("wide", "bob", 16, 16, 1e5);
  wait(2 * kQueuePatience);
  submit("said to be short", "cat", 2, 2, 10);
  wait(Seconds{50});
  ASSERT_EQ(held("said to be short"), 2u);

  queue_.erase(JobId{"running"});
  settle();
  EXPECT_EQ(held("wide"), 16u);
  EXPECT_THAT(loan("said to be short").reason, HasSubstr("made way"));
}

TEST_F(Allocate, JobsThatStartedWhileAWideOneLackedLiveNodesMakeWayForIt) {
  add_nodes(6);
  submit("wide", "ann", 7, 7, 14);
  wait(kQueuePatience);
  // None of them ends when it should.
  for (int second = 0; second < 100 && held("wide") == 0; ++second) {
    if (second == 20) add_nodes(1);
    if (second % 4 == 0) submit(fmt::format("small{}", second), "ann", 1, 1, 1);
    wait(Seconds{1});
  }
  EXPECT_EQ(held("wide"), 7u);
  EXPECT_LT(now_, WallTime{kQueuePatience + Seconds{35}});
}

TEST_F(Allocate, ALaterJobGivesUpTheLargeNodeThatAWideOneNeeds) {
  add_nodes(4);
  submit_for_mixed_nodes("wide", 3, 5);
  wait(kQueuePatience + Seconds{1});
  submit("later", "ann", 1, 1).shape.rooms.by_allowance = {
      {gang_allowance(160 * MiB), Rooms{}.whole}};
  const QueueEntry wide = queue_.extract(JobId{"wide"}).mapped();
  add_nodes(1, 160 * MiB);
  settle();
  ASSERT_EQ(held("later"), 1u);

  queue_[JobId{"wide"}] = wide;
  wait(Seconds{15});
  EXPECT_GE(held("wide"), 3u);
}

TEST_F(Allocate, JobsThatPassedAStruckOneMakeWayAsSoonAsThatGivesItRoom) {
  add_nodes(6);
  submit("struck", "ann", 6, 6);
  wait(Seconds{5});
  nodes_.erase(loan("struck").nodes.back().node.id);
  wait(Seconds{1});
  submit("slow to restore", "cat", 1, 1, 10).shape.resume_time = Seconds{20};
  wait(Seconds{15});
  submit("just begun", "dan", 1, 1, 1);
  settle();
  ASSERT_EQ(held("slow to restore") + held("just begun"), 2u);

  add_nodes(1);
  settle();
  EXPECT_EQ(held("struck"), 6u);
}

TEST_F(Allocate, NoJobIsPreemptedForAResumeThatAnothersEndAllowsInTime) {
  add_nodes(8);
  submit("struck", "ann", 4, 4, 1e6);
  submit("long", "bob", 2, 2, 1e6);
  submit("ends soon", "cat", 2, 2, 10);
  settle();
  nodes_.erase(loan("struck").nodes.back().node.id);
  wait(Seconds{5});
  EXPECT_EQ(held("long") + held("ends soon"), 4u);
}

TEST_F(Allocate, APreemptionIsCalledOffIfTheNodeReturnsBeforeTheGangHasStopped) {
  add_nodes(8);
  submit("struck", "ann", 4, 4, 1e6);
  Demand& other = submit("other", "bob", 4, 4, 1e6).demand;
  wait(Seconds{5});
  const std::set<NodeId> gang = loan("other").nodes_out();
  other.in_use = {gang.begin(), gang.end()};
  nodes_.erase(loan("struck").nodes.back().node.id);
  wait(Seconds{2});
  ASSERT_EQ(loan("other").recalled.size(), 4u);
  add_nodes(1);
  settle();
  EXPECT_EQ(held("struck") + held("other"), 8u);
  EXPECT_EQ(loan("other").nodes_out(), gang);
}

TEST_F(Allocate, AJobThatAFailureHasMetResumesBeforeItIsPreemptedForAnotherSuch) {
  add_nodes(7);
  submit("wide", "ann", 7, 7, 1e4);
  wait(Seconds{5});
  nodes_.erase(loan("wide").nodes.back().node.id);
  Demand& narrow = submit("narrow", "ann", 2, 2, 1e4).demand;
  wait(Seconds{30});
  narrow.held_up_since = now_;
  add_nodes(1);
  wait(Seconds{10});
  EXPECT_EQ(held("narrow"), 2u);
  narrow.held_up_since.reset();
  settle();
  EXPECT_EQ(held("wide"), 7u);
}

TEST_F(Allocate, QuickJobsRunOnTheSparesOfAFullCluster) {
  add_nodes(256);
  submit("a", "ann", 127, 127, 1e6);
  submit("b", "bob", 127, 127, 1e6);
  wait(Seconds{60});
  submit("quick", "cat", 1, 1, 0.5);
  decide();
  EXPECT_EQ(held("quick") + held("a") + held("b"), 255u);
}

TEST_F(Allocate, AShortJobDoesNotWaitForALongOnesProcessors) {
  add_nodes(512, 64 * MiB, "host", 32);
  submit("long", "ann", 200, 200, 1e6);
  wait(kQueuePatience);
  submit("short", "ann", 8, 8, 16);
  wait(Seconds{21});
  EXPECT_EQ(held("short") + held("long"), 208u);
}

TEST_F(Allocate, AWideJobAndAStreamOfQuickOnesThatOverlapBothGetOn) {
  add_nodes(16);
  submit("wide", "ann", 16, 16, 1e6);
  wait(kQueuePatience);
  std::size_t wide_ran = 0;
  for (int second = 0; second < 300; ++second) {
    submit(fmt::format("quick{}", second), fmt::format("owner{}", second % 5), 1, 1, 0.01);
    wait(Seconds{1});
    wide_ran += held("wide") > 0;
    // Each takes far longer than was predicted.
    std::erase_if(queue_, [&](const auto& job) {
      if (job.first.value == "wide") return false;
      EXPECT_LE(now_ - job.second.accepted_at, Seconds{12});
      return now_ - loans_[job.first].running_since.value_or(now_) > Seconds{1.5};
    });
  }
  EXPECT_GE(wide_ran, 150u);
}

TEST_F(Allocate, InAFullClusterTheNewestJobMakesWayForAStruckOneAndTheyTakeNoTurns) {
  for (const char* struck : {"oldest", "newest"}) {
    queue_.clear();
    nodes_.clear();
    add_nodes(12);
    for (const char* job : {"oldest", "middle", "newest"}) {
      submit(job, job, 4, 4, 1e6);
      wait(Seconds{1});
    }
    const std::string displaced = struck == std::string("newest") ? "middle" : "newest";
    nodes_.erase(loan(struck).nodes.back().node.id);
    settle();
    for (int minute = 0; minute < 10; ++minute, wait(Seconds{60})) {
      ASSERT_EQ(held(struck), 4u);
      ASSERT_THAT(loan(displaced).reason, HasSubstr("made way"));
    }
    add_nodes(1);
    settle();
    EXPECT_EQ(held(displaced), 4u);
  }
}

TEST_F(Allocate, AStruckJobGetsALargeDiskFromOneThatCouldUseASmallOne) {
  add_nodes(2);
  submit("struck", "ann", 1, 1).demand.least_disk = GiB;
  submit("other", "bob", 1, 1, 1e6);
  wait(Seconds{1});
  add_nodes(1);
  nodes_.rbegin()->second.profile.disk_size = MiB;
  nodes_.erase(loan("struck").nodes[0].node.id);
  wait(kResumePatience);
  EXPECT_EQ(held("struck"), 1u);
  EXPECT_EQ(held("other"), 1u);
}

TEST_F(Allocate, RoomIsMadeForTwoStruckJobsAtOnce) {
  add_nodes(8);
  for (const char* job : {"first", "second", "third", "fourth"}) {
    submit(job, job, 2, 2, 1e6);
    wait(Seconds{1});
  }
  for (const char* job : {"first", "second"}) {
    for (const Borrowed& one : loan(job).nodes) nodes_.erase(one.node.id);
  }
  decide();
  now_ += kResumePatience;
  decide();
  EXPECT_EQ(loan("third").recalled.size() + loan("fourth").recalled.size(), 4u);
}

TEST_F(Allocate, AJobThatIsItselfRecoveringIsTheLastToMakeWay) {
  add_nodes(6);
  for (const char* job : {"struck", "sound", "recovering"}) {
    submit(job, job, 2, 2, 1e6);
    wait(Seconds{1});
  }
  queue_[JobId{"recovering"}].demand.held_up_since = now_;
  nodes_.erase(loan("struck").nodes[0].node.id);
  wait(kResumePatience);
  EXPECT_EQ(held("struck"), 2u);
  EXPECT_EQ(held("recovering"), 2u);
}

TEST_F(Allocate, TheSuspectOfAWaitingJobIsNotLentToAndFro) {
  add_nodes(4);
  submit("grows", "bob", 1, 4, 1e6);
  submit("struck", "ann", 3, 3);
  wait(Seconds{5});
  queue_[JobId{"struck"}].demand.excluded = {loan("struck").nodes.back().node};
  settle();
  EXPECT_EQ(held("struck"), 3u);
  std::size_t recalls = 0;
  for (int round = 0; round < 20; ++round) {
    decide();
    recalls += !loan("grows").recalled.empty();
    for (auto& [job, entry] : queue_) entry.demand.loan_number = loans_[job].number;
  }
  EXPECT_EQ(recalls, 0u);
  EXPECT_EQ(held("grows"), 1u);
}

TEST_F(Allocate, AJobThatPassedAWideOneBeforeThatWasDueMakesWayForItToo) {
  add_nodes(7);
  submit("first", "ann", 3, 3, 3e3);
  wait(Seconds{1});
  submit("wide", "ann", 5, 5, 1e3);
  wait(Seconds{1});
  submit("later", "ann", 3, 3, 2e3);
  wait(Seconds{1});
  ASSERT_EQ(held("later"), 3u);
  queue_.erase(JobId{"first"});
  wait(kQueuePatience);
  EXPECT_EQ(held("wide"), 5u);
}

TEST_F(Allocate, AJobThatMadeWayBrieflyWaitsForNoJobButTheOneThatItDidSoFor) {
  add_nodes(8);
  submit("long", "ann", 8, 8, 1e6);
  wait(Seconds{20});
  submit("short", "bob", 2, 2, 100);
  wait(Seconds{5});
  ASSERT_EQ(held("short"), 2u);
  submit("said to be shorter", "cat", 2, 2, 2);
  wait(Seconds{20});
  ASSERT_EQ(held("said to be shorter"), 2u);
  queue_.erase(JobId{"short"});
  settle();
  EXPECT_EQ(held("long"), 8u);
}

TEST_F(Allocate, AJobBeginsOnlyIfItsSumsFitBesideThoseOfJobsThatHaveBegun) {
  add_nodes(16);
  const auto submit_with_sums = [&](std::string job, double share) {
    submit(job, "ann", 1, 1).shape.share_of_disks = share;
    wait(Seconds{1});
  };
  submit_with_sums("first", 0.4);
  queue_[JobId{"first"}].demand.resting = true;  // It holds no node, but still its sums.
  submit_with_sums("large", 0.9);
  submit_with_sums("would starve it", 0.2);
  submit_with_sums("small", 0.01);
  submit_with_sums("scalar", 0);
  EXPECT_THAT(loan("large").reason, HasSubstr("waiting for disk: its partial sums may take 90%"));
  EXPECT_EQ(held("large") + held("would starve it"), 0u);
  EXPECT_EQ(held("small") + held("scalar"), 2u);
  EXPECT_TRUE(loan("large").behind_held_up_job);

  queue_.erase(JobId{"first"});
  settle();
  EXPECT_EQ(held("large"), 1u);
  EXPECT_EQ(held("would starve it"), 0u);
  EXPECT_FALSE(loan("would starve it").behind_held_up_job);
}

TEST_F(Allocate, AJobThatCannotAddUpItsSumsKeepsNoMoreRoomThanTheyTake) {
  add_nodes(7);
  for (auto& [id, node] : nodes_) node.profile.disk_size = 100 * MiB;
  QueueEntry& stuck = submit("stuck", "ann", 1, 1);
  stuck.shape.share_of_disks = 1;
  stuck.shape.sum_bytes = stuck.shape.result_bytes = 60 * MiB;
  wait(Seconds{1});
  submit("fits", "bob", 1, 1).shape.share_of_disks = 0.3;
  wait(Seconds{1});
  submit("does not", "bob", 1, 1).shape.share_of_disks = 0.8;
  wait(Seconds{1});
  EXPECT_EQ(held("fits"), 0u);

  stuck.demand.least_disk = 120 * MiB;  // Its sums are made, and its node dies.
  nodes_.erase(loan("stuck").nodes.front().node.id);
  wait(Seconds{1});
  EXPECT_THAT(loan("stuck").reason, HasSubstr("a disk of 120 MiB"));
  EXPECT_EQ(held("fits"), 1u);
  EXPECT_THAT(loan("does not").reason, HasSubstr("keeps its room until it ends or is cancelled"));
}

TEST_F(Allocate, AJobThatLacksNodesHalfwayKeepsNoRoomForSumsThatItHasNotMade) {
  add_nodes(6);
  submit("wide", "ann", 6, 6).shape.share_of_disks = 0.8;
  wait(Seconds{1});
  nodes_.erase(std::prev(nodes_.end()));
  submit("later", "bob", 1, 1).shape.share_of_disks = 0.4;
  wait(Seconds{600});
  EXPECT_EQ(held("later"), 1u);

  add_nodes(2);
  wait(Seconds{1});
  EXPECT_EQ(held("wide"), 6u);
  wait(Seconds{600});
  EXPECT_EQ(held("wide"), 6u);
  EXPECT_THAT(loan("later").reason, HasSubstr("waiting for disk"));
  queue_.erase(JobId{"wide"});
  settle();
  EXPECT_EQ(held("later"), 1u);
}

TEST_F(Allocate, AJobThatWasAwayWaitsForOneWhoseSumsHaveTakenItsRoomAlready) {
  add_nodes(6);
  submit("wide", "ann", 6, 6).shape.share_of_disks = 0.8;
  wait(Seconds{1});
  nodes_.erase(std::prev(nodes_.end()));
  QueueEntry& later = submit("later", "bob", 1, 1);
  later.shape.share_of_disks = 0.4;
  wait(Seconds{600});
  later.demand.remaining_work = later.shape.work / 10;

  add_nodes(2);
  wait(Seconds{1});
  EXPECT_EQ(held("later"), 1u);
  EXPECT_THAT(loan("wide").reason, HasSubstr("waiting for disk"));
  queue_.erase(JobId{"later"});
  settle();
  EXPECT_EQ(held("wide"), 6u);
}

TEST_F(Allocate, AJobThatMadeWayForAStruckOneGoesOnWithinAMinute) {
  add_nodes(7);
  submit("wide", "ann", 7, 7, 1e5);
  wait(Seconds{5});
  nodes_.erase(std::prev(nodes_.end()));
  wait(Seconds{15});
  submit("small", "bob", 1, 1, 5);
  wait(Seconds{2});
  ASSERT_EQ(held("small"), 1u);
  add_nodes(1);
  settle();
  ASSERT_THAT(loan("small").reason, HasSubstr("it has made way"));
  submit("tiny", "cat", 1, 1, 1);
  settle();
  std::size_t small_ran = 0, tiny_ran = 0;
  for (int second = 0; second < 60; ++second, wait(Seconds{1})) {
    small_ran += held("small");
    tiny_ran += held("tiny");
  }
  EXPECT_GT(small_ran, 0u);
  EXPECT_GT(tiny_ran, 0u);
}

TEST_F(Allocate, NoJobWaitsForDiskBesideIdleNodesWhileAllSumsWouldFit) {
  add_nodes(16);
  for (auto& [id, node] : nodes_) node.profile.disk_size = 100 * MiB;
  disk_used_ = [] { return 40 * MiB; };  // Results that have come since these were accepted.
  for (int i = 10; i < 22; ++i) {
    submit(fmt::format("job{}", i), fmt::format("owner{}", i), 1, 1).shape.share_of_disks = 0.065;
  }
  wait(Seconds{60});
  EXPECT_EQ(held("job17"), 1u);
  EXPECT_THAT(loan("job18").reason, testing::HasSubstr("waiting for disk"));
  disk_used_ = [] { return 10 * MiB; };
  settle();
  for (const auto& [job, its] : loans_) EXPECT_EQ(its.reason, "");
}

TEST_F(Allocate, AJobThatIsLongAtAddingUpItsSumsIsNotStoppedForANewOne) {
  add_nodes(5);
  Demand& adding = submit("adding", "ann", 1, 5, 1e5).demand;
  wait(Seconds{600});
  adding.wanted = 1;
  adding.remaining_work = {};
  submit("wide", "ann", 5, 5, 10).priority = 1;
  wait(Seconds{300});
  EXPECT_EQ(held("adding"), 1u);
}

TEST_F(Allocate, OwnersSharesAreEqualAgainAfterADeath) {
  add_nodes(9);
  submit("a", "ann", 1, 9, 1e6);
  submit("b", "bob", 1, 9, 1e6);
  wait(Seconds{5});
  ASSERT_EQ(held("b"), 4u);
  nodes_.erase(loan("b").nodes.back().node.id);
  wait(Seconds{600});
  EXPECT_EQ(held("a"), held("b"));
}

TEST_F(Allocate, ANewJobIsNotGivenTheCoordinatorThatFailedTheLast) {
  add_nodes(7);
  submit("first", "ann", 1, 1);
  settle();
  const NodeId bad = loan("first").coordinator->id;
  loans_ = allocate(queue_, loans_, nodes_, full_, NodeId{"n0000"}, now_, {JobId{"first"}});
  ASSERT_NE(loan("first").coordinator->id, bad);
  queue_.clear();
  settle();
  submit("second", "bob", 1, 1);
  settle();
  EXPECT_NE(loan("second").coordinator->id, bad);
}

TEST_F(Allocate, ANodeThatFailedTwoJobsIsLentOnlyAtNeedUntilItMayBeMended) {
  add_nodes(7);
  const NodeRef bad = ref_of(nodes_.at(NodeId{"n0001"}));
  for (const char* job : {"first", "second"}) {
    Demand& demand = submit(job, "ann", 1, 7).demand;
    settle();
    EXPECT_EQ(held(job), 7u);
    demand.excluded = demand.suspects = {bad};
    settle();
    queue_.clear();
  }
  submit("needs all", "ann", 7, 7);
  settle();
  EXPECT_EQ(held("needs all"), 7u);
  EXPECT_NE(loan("needs all").coordinator, bad);
  queue_.clear();

  submit("could use all", "ann", 1, 7);
  wait(kFailureMemory - Seconds{1});
  EXPECT_EQ(held("could use all"), 6u);
  EXPECT_FALSE(loan("could use all").nodes_out().contains(bad.id));
  wait(Seconds{2});
  EXPECT_EQ(held("could use all"), 7u);
}

TEST_F(Allocate, JobsThatBlamedEveryNodeLeaveNoMoreSuspectsThanCanBeFaulty) {
  add_nodes(7);
  for (const char* job : {"first", "second"}) {
    Demand& demand = submit(job, "ann", 1, 7).demand;
    for (const auto& [id, node] : nodes_) demand.suspects.push_back(ref_of(node));
    settle();
    queue_.clear();
  }
  submit("third", "bob", 1, 7);
  settle();
  EXPECT_EQ(held("third"), 7 - kFaultyNodes);
  for (auto& [id, node] : nodes_) ++node.incarnation.value;
  settle();
  EXPECT_EQ(held("third"), 7u);
}

TEST_F(Allocate, AJobThatIsPausedByADrainSaysSo) {
  add_nodes(6);
  submit("wide", "ann", 6, 6);
  settle();
  nodes_.rbegin()->second.profile.draining = true;
  settle();
  EXPECT_THAT(loan("wide").reason,
              HasSubstr("1 node is being drained, and apart from that it needs 6"));
}

TEST_F(Allocate, AJobThatTheRemainingNodesHaveFailedNamesTheDrain) {
  add_nodes(7);
  submit("large result", "ann", 1, 1).demand.resting = true;
  nodes_.rbegin()->second.profile.draining = true;
  settle();
  EXPECT_THAT(loan("large result").reason, HasSubstr("1 node is being drained"));
}

TEST_F(Allocate, AJobThatRestsForAChangeOfPlanSaysHowManyNodesItNeeds) {
  add_nodes(7);
  submit("changing", "ann", 3, 3).demand.resting = true;
  settle();
  EXPECT_THAT(loan("changing").reason, HasSubstr("will go on by itself, on at least 3 nodes"));
}

TEST_F(Allocate, AStruckJobGetsALargeNodeBackFromOneThatCouldUseASmallOne) {
  add_nodes(2, 160 * MiB);
  submit("struck", "ann", 2, 2).shape.rooms = {
      .whole = 2, .blocks = 2, .by_allowance = {{gang_allowance(160 * MiB), 1}}};
  wait(Seconds{5});
  nodes_.erase(nodes_.begin());
  submit("later", "bob", 1, 1);
  wait(Seconds{30});
  ASSERT_EQ(held("later"), 1u);

  add_nodes(1, 160 * MiB);
  add_nodes(1);
  settle();
  EXPECT_EQ(held("struck"), 2u);
  EXPECT_EQ(held("later"), 1u);
  EXPECT_EQ(loan("later").yield, Yield::kNone);
}

TEST_F(Allocate, AJobThatFailsAgainAndAgainLeavesAnotherTheTimeToRestore) {
  add_nodes(4);
  Demand& failing = submit("failing", "ann", 4, 4).demand;
  wait(Seconds{5});
  submit("other", "bob", 1, 1).shape.resume_time = Seconds{25};
  const auto rest_and_try_again = [&] {
    failing.resting = true;
    wait(Seconds{5});
    failing.resting = false;
    wait(Seconds{1});
  };
  rest_and_try_again();
  ASSERT_EQ(held("failing"), 4u);
  rest_and_try_again();
  wait(Seconds{10});
  EXPECT_EQ(held("other"), 1u);
  wait(Seconds{10});
  EXPECT_EQ(held("failing"), 4u);
}

TEST_F(Allocate, ARunningJobGivesBackItsSurplusUntilTheSmallNodesLeftHoldAWaitingOne) {
  add_nodes(1, 160 * MiB);
  add_nodes(6);
  submit("running", "ann", 1, 7).shape.rooms.by_allowance[gang_allowance(160 * MiB)] =
      2 * Rooms{}.whole;
  settle();
  submit_for_mixed_nodes("wide", 3, 5);
  settle();
  EXPECT_EQ(held("wide"), 5u);
  EXPECT_EQ(held("running"), 2u);
}

TEST_F(Allocate, AnOwnersOldBacklogDoesNotStopAnothersOnlyJob) {
  add_nodes(8);
  for (const char* job : {"a1", "a2", "a3"}) submit(job, "ann", 4, 4, 1e5);
  wait(2 * kQueuePatience);
  submit("b", "bob", 4, 4, 1e5);
  queue_.erase(JobId{"a1"});
  wait(2 * kQueuePatience);
  EXPECT_EQ(held("b"), 4u);
}

TEST_F(Allocate, BackfillingGoesOnWhileARunningJobIsPastItsPredictedEnd) {
  add_nodes(7);
  Demand& running = submit("running", "ann", 5, 5, 20).demand;
  settle();
  submit("wide", "ann", 7, 7, 14);
  running.remaining_work = Seconds{5};
  wait(Seconds{30});
  submit("tiny", "ann", 1, 1, 1);
  settle();
  EXPECT_EQ(held("tiny"), 1u);
  EXPECT_GT(loan("wide").expected_start, now_ + Seconds{5});
}

TEST_F(Allocate, AWaitingJobSaysWhenItShouldStartAndSeldomRevisesThat) {
  add_nodes(8);
  Demand& running = submit("running", "ann", 8, 8, 800).demand;
  settle();
  submit("next", "ann", 8, 8, 1600);
  submit("last", "ann", 8, 8, 3200);
  submit("too-wide", "ann", 9, 9);
  settle();
  EXPECT_FALSE(loan("running").expected_start);
  EXPECT_EQ(loan("next").expected_start, WallTime{100});
  EXPECT_EQ(loan("last").expected_start, WallTime{300});
  EXPECT_FALSE(loan("too-wide").expected_start);

  // The running job takes twice as long as was predicted.
  const std::uint64_t writes = loan("next").number;
  for (; now_ < WallTime{199}; now_ += Seconds{1}) {
    running.remaining_work = 4 * (WallTime{200} - now_);
    settle();
  }
  EXPECT_NEAR(loan("next").expected_start->count(), 200, 200 * kExpectedStartSlack);
  EXPECT_LE(loan("next").number - writes, 4u);
}

TEST_F(Allocate, TheExpectedStartCountsProcessorsWhereNodesShareThem) {
  add_nodes(512, 64 * MiB, "host", 32);
  submit("running", "ann", 128, 128, 3200);
  settle();
  submit("next", "bob", 16, 16);
  settle();
  EXPECT_EQ(loan("next").expected_start, WallTime{100});
}

TEST_F(Allocate, ALargeFullClusterKeepsANodeToReplaceOneThatFails) {
  add_nodes(128);
  for (int i = 0; i < 16; ++i) submit(fmt::format("job{:02}", i), "ann", 8, 8);
  settle();
  EXPECT_EQ(held("job15"), 0u);
  nodes_.erase(loan("job03").nodes[0].node.id);
  decide();
  EXPECT_EQ(held("job03"), 8u);

  queue_.clear();
  submit("widest", "ann", 127, 127);
  settle();
  EXPECT_EQ(held("widest"), 127u);
}

TEST_F(Allocate, NodesWithFullDisksGoOnlyToAJobThatCannotDoWithoutThem) {
  add_nodes(9);
  full_ = {NodeId{"n0001"}, NodeId{"n0002"}};
  const auto full_in = [&](std::string job) {
    return std::ranges::count_if(loan(job).nodes,
                                 [&](const Borrowed& one) { return full_.contains(one.node.id); });
  };
  submit("a", "ann", 1, 9);
  settle();
  EXPECT_EQ(held("a"), 7u);
  submit("b", "bob", 6, 9);
  submit("c", "cat", 2, 2, 1e6);
  settle();
  EXPECT_EQ(held("b"), 6u);
  EXPECT_EQ(full_in("a") + full_in("b"), 0);
  EXPECT_THAT(loan("c").reason, HasSubstr("while 2 have full disks"));

  queue_.clear();
  submit("wide", "ann", 8, 8);
  settle();
  EXPECT_EQ(held("wide"), 8u);
  EXPECT_EQ(full_in("wide"), 1);
}

TEST_F(Allocate, WhenMostDisksAreFullAllNodesAreLent) {
  add_nodes(4);
  full_ = {NodeId{"n0001"}, NodeId{"n0002"}, NodeId{"n0003"}};
  submit("a", "ann", 1, 4);
  settle();
  EXPECT_EQ(held("a"), 4u);
}

TEST_F(Allocate, GangsKeepToOneRackEachWhereTheyFit) {
  add_nodes(25);
  std::size_t count = 0;
  for (auto& [id, node] : nodes_) node.profile.rack = std::to_string(count++ % 3);
  for (const char* job : {"a", "b", "c"}) submit(job, job, 8, 8);
  settle();
  for (const char* job : {"a", "b", "c"}) {
    const std::vector<Borrowed>& gang = loan(job).nodes;
    EXPECT_EQ(std::ranges::count(gang, nodes_.at(gang.at(0).node.id).profile.rack, &Borrowed::rack),
              8);
  }
}

TEST_F(Allocate, AGangGrowsWithinItsRackThoughAnotherIsEmptier) {
  add_nodes(25);
  std::size_t count = 0;
  for (auto& [id, node] : nodes_) node.profile.rack = std::to_string(count++ % 3);
  submit("a", "ann", 2, 8).demand.wanted = 2;
  settle();
  ASSERT_EQ(held("a"), 2u);
  queue_[JobId{"a"}].demand.wanted = 8;
  wait(Seconds{600});
  const std::vector<Borrowed>& gang = loan("a").nodes;
  EXPECT_EQ(std::ranges::count(gang, gang.at(0).rack, &Borrowed::rack), 8);
}

TEST_F(Allocate, OnASharedHostLargeJobsWaitForProcessorsButSmallOnesDoNot) {
  add_nodes(512, 64 * MiB, "host", 32);
  for (int i = 0; i < 40; ++i) {
    submit(fmt::format("job{}", i), fmt::format("owner{}", i), 12, 32, 100 + i);
  }
  settle();
  EXPECT_EQ(held("job0"), 12u);
  EXPECT_THAT(loan("job39").reason, HasSubstr("waiting for processors"));
  submit("small", "ann", 1, 1, 0.1);
  settle();
  EXPECT_EQ(held("small"), 1u);
}

TEST_F(Allocate, AJobAloneOnFewCoresGetsItsWholeGangButNoMoreGangs) {
  add_nodes(200, 64 * MiB, "host", 2);
  submit("a", "ann", 4, 100).demand.wanted = 1000;
  settle();
  EXPECT_EQ(held("a"), 100u);
}

TEST_F(Allocate, ALongNarrowJobDoesNotWaitForProcessorsOnlyToEndAlone) {
  add_nodes(512, 64 * MiB, "host", 32);
  for (int i = 0; i < 30; ++i) submit(fmt::format("job{}", i), "ann", 32, 32, 100);
  submit("narrow", "ann", 2, 4, 200);
  submit("brief", "ann", 2, 4, 20).priority = -1;
  settle();
  EXPECT_EQ(held("narrow"), 4u);
  EXPECT_THAT(loan("brief").reason, HasSubstr("waiting for processors"));
}

TEST_F(Allocate, ASweepGetsAShareOfProcessorsThatWideGangsFill) {
  add_nodes(512, 64 * MiB, "host", 32);
  for (int i = 0; i < 3; ++i) submit(fmt::format("job{}", i), "ann", 32, 32);
  settle();
  JobShape& shape = submit("sweep", "bob", 1, 128, 25).shape;
  shape.slices = std::exchange(shape.gang_size, 1);
  wait(Seconds{10});
  EXPECT_EQ(held("sweep"), 8u);
}

TEST_F(Allocate, ARunningGangDoesNotGrowBeyondTheProcessors) {
  add_nodes(512, 64 * MiB, "host", 32);
  submit("other", "bob", 8, 8, 100);
  Demand& demand = submit("wide", "ann", 128, 456).demand;
  submit("waiting", "cat", 128, 128, 2000);
  settle();
  ASSERT_EQ(held("wide"), 128u);
  for (const Borrowed& one : loan("wide").nodes) demand.in_use.push_back(one.node.id);
  std::erase_if(queue_, [](const auto& job) { return job.first.value != "wide"; });
  settle();
  EXPECT_EQ(held("wide"), 128u);
}

TEST_F(Allocate, CoordinatorsAreSpreadAndKeptOffTheAllocatorsNode) {
  add_nodes(20);
  for (int i = 0; i < 10; ++i) submit(fmt::format("job{}", i), "ann", 2, 2);
  settle();
  std::set<NodeId> coordinators;
  for (const auto& [job, loan] : loans_) coordinators.insert(loan.coordinator->id);
  EXPECT_EQ(coordinators.size(), 10u);
  EXPECT_FALSE(coordinators.contains(NodeId{"n0000"}));
}

TEST_F(Allocate, EveryGangIsRecalledOnceTooFewNodesStayForTheLedger) {
  add_nodes(5);
  submit("small", "ann", 1, 1);
  settle();
  std::size_t leaving = 0;
  for (auto& [id, node] : nodes_) {
    if (loan("small").nodes_out().contains(id) || loan("small").coordinator->id == id) continue;
    EXPECT_EQ(loan("small").nodes.size(), 1);
    node.profile.draining = node.profile.leaving = true;
    settle();
    if (++leaving == 3) break;
  }
  EXPECT_TRUE(loan("small").nodes.empty());
}

}  // namespace
}  // namespace harrow::schedule
