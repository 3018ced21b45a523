// The cluster is closed for its last backup while a job runs.
#include <gmock/gmock.h>

#include "ledger/durable_ledger.h"
#include "ledger/jobs/status.h"
#include "schedule/allocator/commit_watch.h"
#include "schedule/notice_cost.h"
#include "schedule/simulation/schedules.h"

namespace harrow::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::StartsWith;

class ClosedCluster : public testing::Test {
 protected:
  ClosedCluster() {
    pass(Seconds{10});
    cluster_.ledger().commit({.puts = {{kClosedKey, ""}}});
  }

  void pass(Seconds time) {
    cluster_.run_until([] { return false; }, time);
  }

  JobStatus status() { return read_job_status(cluster_.ledger(), job_).value(); }
  const Loan& loan() const { return cluster_.checker().jobs().at(job_).loan; }

  void reopen_and_expect_progress() {
    const std::uint64_t steps = status().progress.steps_done;
    cluster_.ledger().commit({.deletes = {kClosedKey}});
    pass(Seconds{10});
    EXPECT_GT(status().progress.steps_done, steps);
    EXPECT_EQ(status().reason, "");
    EXPECT_THAT(loan().deposed, IsEmpty());
  }

  // `meanwhile` comes once a member's notice has stopped the gang, before the member has seen that.
  std::set<JobId> jobs_set_back_by_a_notice(const std::function<void()>& meanwhile = [] {}) {
    const NodeId node = status().gangs.at(0).members.back();
    schedule::NoticeCost cost(node);
    EXPECT_THAT(cost.follow_work(cluster_.ledger()), ElementsAre(job_));
    mark_as_leaving(cluster_.ledger(), node);
    pass(Seconds{4});
    meanwhile();
    EXPECT_THAT(cost.follow_work(cluster_.ledger()), IsEmpty());
    return cost.jobs_set_back();
  }

  void close_for_now() {
    const LeaseId lease = cluster_.ledger().grant_lease(std::chrono::hours{1});
    cluster_.ledger().commit({.puts = {{kClosedKey, "", lease}}});
  }

  Cluster cluster_{{.checkpoint_interval = Seconds{2}}};
  const JobId job_ = cluster_.submit("ann", {.slice_steps = 1'000'000, .gang_size = 4},
                                     {.steps_per_node_second = 10});
};

TEST_F(ClosedCluster, PausesItsJobsWithTheReasonAndBlamesNoNode) {
  EXPECT_THAT(status().reason, StartsWith("the cluster is closed"));
  pass(Seconds{200});
  EXPECT_EQ(status().state, JobState::kPaused);
  EXPECT_THAT(status().reason, StartsWith("the cluster is closed"));
  for (const LiveNode& node : read_live_nodes(cluster_.ledger()))
    EXPECT_EQ(node.profile.standing, Standing::kSound);
  reopen_and_expect_progress();
}

TEST_F(ClosedCluster, DeposesNoCoordinatorWheneverItOpensAgain) {
  for (int quarters = 0; quarters < 120; ++quarters) {
    pass(Seconds{0.25 * quarters});
    reopen_and_expect_progress();
    cluster_.ledger().commit({.puts = {{kClosedKey, ""}}});
  }
}

TEST_F(ClosedCluster, CostsNoGangIfItSoonOpensAgain) {
  const Epoch gang = status().gangs.at(0).epoch;
  pass(Seconds{12});
  reopen_and_expect_progress();
  EXPECT_EQ(status().gangs.at(0).epoch, gang);
}

TEST_F(ClosedCluster, KeepsNoLeavingNodeWaitingForASave) {
  mark_as_leaving(cluster_.ledger(), status().gangs.at(0).members.back());
  pass(Seconds{4});
  EXPECT_THAT(loan().nodes_out(), IsEmpty());
  EXPECT_FALSE(loan().coordinator);
}

TEST_F(ClosedCluster, StopsNoGangForTheNoticeOfANodeThatHasNoPartInIt) {
  close_for_now();
  const Epoch gang = status().gangs.at(0).epoch;
  const std::vector<LiveNode> nodes = read_live_nodes(cluster_.ledger());
  const auto bystander = std::ranges::find_if(nodes, [&](const LiveNode& node) {
    return schedule::NoticeCost(node.profile.id).follow_work(cluster_.ledger()).empty();
  });
  ASSERT_NE(bystander, nodes.end());
  mark_as_leaving(cluster_.ledger(), bystander->profile.id);
  pass(Seconds{4});
  reopen_and_expect_progress();
  EXPECT_EQ(status().gangs.at(0).epoch, gang);
  EXPECT_EQ(status().progress.recoveries, 0u);
}

TEST_F(ClosedCluster, ChargesNoNoticeWithTheGangsThatItStops) {
  EXPECT_THAT(jobs_set_back_by_a_notice(), IsEmpty());
}

TEST_F(ClosedCluster, ButDoesIfItsBackupCouldStillFailAtTheNotice) {
  close_for_now();
  const auto end_backup = [&] { cluster_.ledger().commit({.puts = {{kClosedKey, ""}}}); };
  EXPECT_THAT(jobs_set_back_by_a_notice(end_backup), ElementsAre(job_));
}

TEST_F(ClosedCluster, OrIfItOpensAgainWhileTheNodeLeaves) {
  const auto reopen = [&] { cluster_.ledger().commit({.deletes = {kClosedKey}}); };
  EXPECT_THAT(jobs_set_back_by_a_notice(reopen), ElementsAre(job_));
}

TEST_F(ClosedCluster, LetsAGangSaveAtANoticeJustAfterItHasOpened) {
  pass(Seconds{4.5});
  cluster_.ledger().commit({.deletes = {kClosedKey}});
  mark_as_leaving(cluster_.ledger(), status().gangs.at(0).members.back());
  pass(Seconds{10});
  EXPECT_EQ(status().progress.recoveries, 0u);
}

TEST_F(ClosedCluster, IsSeenToBeOpenInTheVeryNextRound) {
  schedule::CommitWatch watch;
  const schedule::Loans loans{{job_, loan()}};
  watch.look(cluster_.ledger(), loans, Seconds{0});
  ASSERT_TRUE(watch.cluster_is_closed());
  cluster_.ledger().commit({.deletes = {kClosedKey}});
  watch.look(cluster_.ledger(), loans, Seconds{0.01});
  EXPECT_FALSE(watch.cluster_is_closed());
}

}  // namespace
}  // namespace harrow::simulation
