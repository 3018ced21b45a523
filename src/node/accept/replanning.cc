// Acceptance's part in a change of plan (ledger/jobs/replanning.h). A job's stored submission takes
// the same way as it did when it arrived, up to the point where a new job would be made.
#include "ledger/jobs/replanning.h"

#include <spdlog/spdlog.h>

#include "ledger/jobs/keys.h"
#include "node/accept/acceptance.h"
#include "node/accept/following.h"
#include "node/accept/new_files.h"

namespace harrow {
namespace {

// The coordinator writes the job's progress now and then, so that is read anew for each try. False
// if another node has met the need first, or the job has ended.
bool end_need(Ledger& ledger, const PlanWanted& asked,
              const std::function<Transaction(const PlanWanted&)>& ending) {
  while (const std::optional<PlanWanted> wanted = read_plan_wanted(ledger, asked.record.id)) {
    if (wanted->need() != asked.need() || wanted->plan != asked.plan) break;
    if (ledger.commit_or_throw(ending(*wanted)).committed()) return true;
  }
  return false;
}

}  // namespace

void Acceptance::plan_again(const Upload& request, std::stop_token stop) {
  const JobId& job = request.job.value();
  const std::optional<PlanWanted> wanted = read_plan_wanted(parts_.ledger, job);
  if (!wanted) return;
  const auto refuse = [&](const Error& cause) {
    const auto refusing = [&](const PlanWanted& now) { return refusing_plan(now, cause.what()); };
    if (!end_need(parts_.ledger, *wanted, refusing)) return;
    spdlog::warn("job {}: no other plan was found: {}", job, cause.what());
  };
  const TemporaryFolder folder(parts_.disk.scratch_path().parent_path());
  schedule::JobFiles files(parts_, job, {}, stop);
  try {
    if (wanted->record.submission && !wanted->need().keeps_work()) {
      replace_plan(*wanted, plan_submission(*wanted, request, files, folder.path(), stop), stop);
    } else {
      const JobPlanner::OlderJob older{files.fetch_plan_file(wanted->plan),
                                       files.fetch_leaves(wanted->plan)};
      const PlannedJob planned = wanted->record.submission
                                     ? lay_out_again(*wanted, older, request, folder.path(), stop)
                                     : migrate(older, request, folder.path(), stop);
      replace_plan(*wanted, planned, stop);
    }
  } catch (const Refused& refusal) {
    refuse(refusal);
  } catch (const Bug& bug) {
    refuse(bug);
  } catch (const Corrupt&) {
    files.verify_copies();  // So that the next try fetches a sound one.
    throw;
  }
}

PlannedJob Acceptance::plan_submission(const PlanWanted& wanted, const Upload& request,
                                       schedule::JobFiles& files, const Path& folder,
                                       std::stop_token stop) {
  const Path copy = folder / "upload";
  duplicate_file(files.fetch_submission(), copy);
  const StoredSubmission& stored = wanted.record.submission.value();
  const Caller caller{wanted.record.owner, stored.by_administrator};
  const Upload upload{.body = std::make_shared<File>(File::reopen(copy)),
                      .checksum = stored.checksum,
                      .caller = caller,
                      .turn = request.turn,
                      .job = request.job,
                      .may_hide_rounding = stored.may_hide_rounding};
  PlannedJob planned;
  with_submission(upload, parts_.ledger, stop, [&](const Upload& rest, Submission submission) {
    submission.constraints = wanted.constraints();
    const auto prepare = [&](const JobPlanner::Adjust& adjust) {
      planned = planner_.prepare(rest, submission, folder, stop, adjust);
    };
    if (wanted.need().follows_cluster()) {
      prepare([&](ClusterCensus& census) { keep_to_live_nodes(census, wanted.need()); });
      return require_bearable(planned.job.record.shape, wanted.record.shape, wanted.need());
    }
    // A plan that only the cluster which accepted the job would hold waits for such a cluster.
    const FormerCluster& former = stored.accepted_by;
    bool has_shrunk = false, had_larger = false;
    try {
      return prepare([&](ClusterCensus& census) {
        has_shrunk = lacks_some_of(census, former);
        had_larger = has_shrunk && former.nodes_by_cap.rbegin()->first > census.known.caps.back();
      });
    } catch (const Refused&) {
      if (!has_shrunk) throw;
    }
    try {
      prepare([&](ClusterCensus& census) { count_as_absent(census, former); });
    } catch (const TooLarge& refusal) {
      if (!had_larger) throw;
      throw Unavailable("{}; it waits for a node like those that accepted it", refusal.what());
    }
  });
  return planned;
}

// The job exists, so its files are safe from collectors. They count against its owner's share of
// the disks, but cannot be refused for it.
void Acceptance::replace_plan(const PlanWanted& wanted, const PlannedJob& planned,
                              std::stop_token stop) {
  const JobRecord& record = planned.job.record;
  NewPlan plan{{record}, planned.if_in_doubt, planned.storage_of_plan, planned.following};
  NewFiles files(parts_, wanted.record.id, std::move(stop));
  files.put_plan(planned, plan.stored.leaves, plan.stored.plan);
  const auto replacing = [&](const PlanWanted& now) {
    const Condition holders_stay = files.holders_stay();
    Transaction change =
        now.need().keeps_work()
            ? going_on(now, plan,
                       schedule::passing_on(parts_.ledger, now.record.id, plan.stored.plan.digest,
                                            planned.heirs))
            : replacing_plan(now, plan);
    change.conditions.push_back(holders_stay);
    return change;
  };
  if (!end_need(parts_.ledger, wanted, replacing)) return;
  spdlog::info("job {}: planned again in {:.2f} s: {} slices, gangs of {} to {}", wanted.record.id,
               record.planning_time.count(), record.shape.slices, record.shape.min_nodes,
               record.shape.gang_size);
}

}  // namespace harrow
