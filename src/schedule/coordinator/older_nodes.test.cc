// What a coordinator does about the work of nodes of format 7.
#include <gmock/gmock.h>

#include "ledger/jobs/lifecycle.h"
#include "ledger/jobs/status.h"
#include "ledger/memory_ledger.h"
#include "schedule/coordinator/coordinator.h"

namespace harrow::schedule {
namespace {

using testing::ElementsAre;

// Who did what, until the job was done. The first assembly ends as given, and any other well.
std::vector<std::string> course_of(const JobShape& shape, bool has_older_nodes, Finished assembly) {
  const JobId job{"job"};
  const NodeRef other{{"other"}}, self{{"self"}};
  MemoryLedger ledger;
  create_job(ledger, {.record = {.id = job, .shape = shape}});
  Coordinator coordinator(claim_job(ledger, job, absent("duty")).value(),
                          {.self = self, .has_older_nodes = has_older_nodes}, {});
  coordinator.on_loan({.nodes = {{other}, {self}}}, 1, {});
  std::vector<std::string> course;
  for (Seconds now{}; !coordinator.over() && now < Seconds{60};) {
    coordinator.on_tick(now += Seconds{0.1});
    const Actions actions = coordinator.take_actions();
    if (actions.write) coordinator.on_written(ledger.commit(*actions.write), now);
    for (const Message& message : actions.messages) {
      Report report{.gang = message.join_request.gang, .rank = message.join_request.rank};
      while (const auto work = coordinator.on_report(report, now).assignment) {
        const bool adds_up = work->kind == Assignment::Kind::kAssembly;
        course.push_back(adds_up ? message.to.node.id.value : std::to_string(work->task));
        report.finished = adds_up ? std::exchange(assembly, {.result = JobResult()}) : Finished();
        report.serial = report.finished->serial = work->serial;
      }
    }
  }
  EXPECT_EQ(read_job_status(ledger, job)->state, JobState::kDone);
  EXPECT_EQ(read_job_status(ledger, job)->progress.slices_done, shape.slices);
  return course;
}

JobShape two_runs() {
  return {.slice_steps = 10, .runs = 2, .min_nodes = 2, .gang_size = 2, .work = Seconds{1}};
}

TEST(OlderNodes, BesideThemTheCoordinatorsOwnNodeAddsUp) {
  EXPECT_THAT(course_of(two_runs(), true, {.result = JobResult()}), ElementsAre("0", "1", "self"));
  EXPECT_THAT(course_of(two_runs(), false, {.result = JobResult()}),
              ElementsAre("0", "1", "other"));
}

TEST(OlderNodes, AResultThatOnlyAProbeHasPassedIsNotTaken) {
  JobShape probed = two_runs();
  probed.check_work = 0.6;
  EXPECT_THAT(course_of(probed, true, {.result = JobResult()}),
              ElementsAre("0", "1", "self", "2", "self"));
}

TEST(OlderNodes, SumsThatTheAssemblyDoesNotTrustAreComputedAgain) {
  EXPECT_THAT(course_of(two_runs(), false, {.sums_to_repeat = {1}}),
              ElementsAre("0", "1", "other", "1", "other"));
  EXPECT_THAT(course_of(two_runs(), false, {.result = JobResult(), .sums_to_repeat = {0, 1}}),
              ElementsAre("0", "1", "other", "0", "1", "other"));
}

}  // namespace
}  // namespace harrow::schedule
