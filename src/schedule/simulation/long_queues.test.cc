// However many jobs are queued when the cluster shrinks, only a few have coordinators at once, and
// each of them gets its plan in its turn.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "ledger/jobs/status.h"
#include "schedule/simulation/schedules.h"

namespace harrow::simulation {
namespace {

constexpr Rank kNodes = 8, kNodesLeft = 6;

class LongQueue : public testing::Test {
 protected:
  void SetUp() override { spdlog::set_level(spdlog::level::off); }
  void TearDown() override { spdlog::set_level(spdlog::level::info); }

  JobId submit(const std::string& owner, Rank least, Seconds time, Rank fewest_nodes = 1) {
    const JobShape shape{
        .slice_steps = 1000, .min_nodes = least, .gang_size = kNodes, .work = time * kNodes};
    return cluster_.submit(owner, shape,
                           {.steps_per_node_second = shape.slice_steps / shape.work.count(),
                            .following = Following{kNodes, true},
                            .fewest_nodes = fewest_nodes});
  }

  // Starts a job that also fits the nodes that will be left.
  JobId occupy(Seconds time) {
    const JobId job = submit("dee", kNodesLeft, time);
    within(5, [] { return false; });
    return job;
  }

  void lose_two_nodes() {
    for (MachineNumber machine = kNodesLeft; machine < kNodes; ++machine) cluster_.kill(machine);
  }

  std::size_t coordinated_queued_jobs() const {
    return std::ranges::count_if(cluster_.checker().jobs(), [&](const auto& one) {
      const Loan& loan = one.second.loan;
      return loan.coordinator && loan.nodes_out().empty() && loan.stopped_at == WallTime{};
    });
  }

  bool within(double seconds, const std::function<bool()>& condition) {
    return cluster_.run_until(
        [&] {
          most_coordinated_ = std::max(most_coordinated_, coordinated_queued_jobs());
          return condition();
        },
        Seconds{seconds});
  }

  JobStatus status(const JobId& job) { return *read_job_status(cluster_.ledger(), job); }

  Cluster cluster_{{.nodes = kNodes, .checkpoint_interval = Seconds{5}}};
  std::size_t most_coordinated_ = 0;
};

TEST_F(LongQueue, CostsNothingWhileItWaitsAndIsWorkedOffWithoutPauses) {
  constexpr int kJobs = 120;
  occupy(Seconds{150});
  for (int job = 0; job < kJobs; ++job) submit(job % 2 ? "ann" : "bob", kNodes, Seconds{100});
  lose_two_nodes();
  within(100, [] { return false; });
  EXPECT_EQ(coordinated_queued_jobs(), 0);
  const auto has_a_new_plan = [](const auto& one) { return one.second.plans > 1; };
  const auto planned_again = std::ranges::count_if(cluster_.checker().jobs(), has_a_new_plan);
  EXPECT_GT(planned_again, 0);
  EXPECT_LT(planned_again, kJobs / 4);

  // Each takes 133 s on the nodes that are left.
  EXPECT_TRUE(within(150 * (kJobs + 1), [&] { return cluster_.all_ended(); }));
  EXPECT_LE(most_coordinated_, kNodes);
}

TEST_F(LongQueue, JobsForWhichThereIsNoPlanGiveUpTheirTurns) {
  occupy(Seconds{30});
  for (int job = 0; job < 30; ++job) submit("ann", kNodes, Seconds{100}, kNodes);
  const JobId last = submit("ann", kNodes, Seconds{100});
  const JobId others = submit("bob", kNodes, Seconds{100});
  lose_two_nodes();
  EXPECT_TRUE(within(60, [&] { return cluster_.checker().jobs().at(others).plans > 1; }));
  EXPECT_TRUE(within(600, [&] { return status(last).state == JobState::kDone; }));
  EXPECT_TRUE(within(600, [&] { return coordinated_queued_jobs() == 0; }));
  EXPECT_LE(most_coordinated_, kNodes);
}

}  // namespace
}  // namespace harrow::simulation
