// What a coordinator does about the work of nodes of format 7.
#include <gmock/gmock.h>

#include "ledger/jobs/keys.h"
#include "ledger/jobs/lifecycle.h"
#include "ledger/jobs/status.h"
#include "ledger/memory_ledger.h"
#include "schedule/allocator/health.h"
#include "schedule/coordinator/coordinator.h"

namespace harrow::schedule {
namespace {

using testing::ElementsAre;

// A job on nodes of which those named "old..." are older. It is lent the first two that it does not
// exclude, and its coordinator is on "self".
struct Course {
  std::vector<std::string> nodes;
  Finished first_assembly{.result = JobResult()};  // Any other ends well.
  bool has_older_nodes = true;
};

Releases releases_of(const Course& course) {
  Releases releases;
  for (const std::string& name : course.nodes) {
    if (name.starts_with("old")) {
      releases.older.push_back({{name}});
    } else {
      releases.upgraded.insert(NodeRef{{name}});
    }
  }
  return releases;
}

Loan loan_for(const Course& course, const QueueEntry& entry) {
  Loan loan;
  Nodes live;
  for (const std::string& name : course.nodes) {
    const NodeRef node{{name}};
    live[node.id].profile = {.id = node.id, .host = name};
    if (loan.nodes.size() < 2 && std::ranges::count(entry.demand.excluded, node) == 0)
      loan.nodes.push_back({node});
  }
  const Queue twice{{{"one"}, entry}, {{"other"}, entry}};
  EXPECT_TRUE(HealthJudge().judge(twice, {}, live, {}).empty()) << "it is no fault to be older";
  return loan;
}

// Who led each task, and who added up, until the job was done.
std::vector<std::string> run(Course course) {
  const JobId job{"job"};
  const JobShape shape{
      .slice_steps = 10, .runs = 2, .min_nodes = 2, .gang_size = 2, .work = Seconds{1}};
  MemoryLedger ledger;
  create_job(ledger, {.record = {.id = job, .shape = shape}});
  Coordinator coordinator(claim_job(ledger, job, absent("duty")).value(),
                          {.self = {{"self"}}, .has_older_nodes = course.has_older_nodes}, {});
  std::vector<std::string> done;
  Revision loans = 0;
  for (Seconds now{}; !coordinator.over() && now < Seconds{60};) {
    const auto entry = decode_entry<QueueEntry>(ledger.get(job_keys::queue(job)));
    coordinator.on_loan(loan_for(course, entry.value()), ++loans, now += Seconds{0.1});
    if (coordinator.needs_upgraded_nodes()) coordinator.on_releases(releases_of(course), now);
    coordinator.on_tick(now);
    const Actions actions = coordinator.take_actions();
    if (actions.write) coordinator.on_written(ledger.commit(*actions.write), now);
    for (const Message& message : actions.messages) {
      Report report{.gang = message.join_request.gang, .rank = message.join_request.rank};
      while (const auto work = coordinator.on_report(report, now).assignment) {
        const bool adds_up = work->kind == Assignment::Kind::kAssembly;
        done.push_back(fmt::format("{} by {}", adds_up ? "total" : std::to_string(work->task),
                                   message.to.node.id));
        report.finished =
            adds_up ? std::exchange(course.first_assembly, {.result = JobResult()}) : Finished();
        report.serial = report.finished->serial = work->serial;
      }
    }
  }
  EXPECT_EQ(read_job_status(ledger, job)->state, JobState::kDone);
  EXPECT_EQ(read_job_status(ledger, job)->progress.slices_done, shape.slices);
  return done;
}

TEST(OlderNodes, BesideThemTheCoordinatorsOwnNodeAddsUp) {
  EXPECT_THAT(run({{"old", "self"}}), ElementsAre("0 by old", "1 by old", "total by self"));
  EXPECT_THAT(run({.nodes = {"new", "self"}, .has_older_nodes = false}),
              ElementsAre("0 by new", "1 by new", "total by new"));
}

TEST(OlderNodes, AJobThatIsLentNoOthersAsksForAnUpgradedOneToAddUp) {
  EXPECT_THAT(run({{"old", "older", "new"}}), ElementsAre("0 by old", "1 by old", "total by new"));
}

TEST(OlderNodes, SumsThatTheAssemblyDoesNotTrustAreComputedAgainWithoutThem) {
  EXPECT_THAT(run({{"old", "self", "new"}, {.sums_to_repeat = {1}}}),
              ElementsAre("0 by old", "1 by old", "total by self", "1 by self", "total by self"));
  EXPECT_THAT(
      run({{"new", "self"}, {.result = JobResult(), .sums_to_repeat = {0, 1}}, false}),
      ElementsAre("0 by new", "1 by new", "total by new", "0 by new", "1 by new", "total by new"));
}

}  // namespace
}  // namespace harrow::schedule
