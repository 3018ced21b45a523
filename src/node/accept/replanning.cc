// Acceptance's part in a change of plan (ledger/jobs/replanning.h). A job's stored submission takes
// the same way as it did when it arrived, up to the point where a new job would be made.
#include "ledger/jobs/replanning.h"

#include <spdlog/spdlog.h>

#include "base/version.h"
#include "ledger/jobs/blobs.h"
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

// The sums of the plans that the job keeps stay on the disks.
void leave_room_for_kept_sums(ClusterCensus& census, const PlanWanted& wanted) {
  double taken = wanted.record.shape.share_of_disks * wanted.progress.fraction_done;
  for (const Attempt& kept : wanted.progress.kept)
    taken += kept.shape.share_of_disks * (1 - kept.share_left);
  for (Bytes& size : census.disk_sizes.all) size *= std::fdim(1, taken);
}

}  // namespace

void Acceptance::plan_again(const Upload& request, std::stop_token stop) {
  const JobId& job = request.job.value();
  const std::optional<PlanWanted> wanted = read_plan_wanted(parts_.ledger, job);
  if (!wanted) return;
  const TemporaryFolder folder(parts_.disk.scratch_path().parent_path());
  schedule::JobFiles files(parts_, job, {}, stop);
  try {
    replace_plan(*wanted, meet_need(*wanted, request, files, folder.path(), stop), stop);
  } catch (const NotNow& cause) {
    throw Unavailable("{}", cause.what());
  } catch (const Refused& refusal) {
    const auto refusing = [&](const PlanWanted& now) { return refusing_plan(now, refusal); };
    if (!end_need(parts_.ledger, *wanted, refusing)) return;
    spdlog::warn("job {}: no other plan was found: {}", job, refusal.what());
  } catch (const Corrupt&) {
    files.verify_copies();  // So that the next try fetches a sound one.
    throw;
  }
}

// A job that follows its cluster keeps what it can: its plan, or else its checkpoints.
PlannedJob Acceptance::meet_need(const PlanWanted& wanted, const Upload& request,
                                 schedule::JobFiles& files, const Path& folder,
                                 std::stop_token stop) {
  const auto present = [&]() -> JobPlanner::OlderJob {
    return {files.fetch_plan_file(wanted.plan), files.fetch_leaves(wanted.plan)};
  };
  if (!wanted.record.submission) return migrate(present(), request, folder, stop);
  try {
    if (wanted.need().follows_cluster())
      return lay_out_again(wanted, present(), request, folder, stop);
  } catch (const NotNow&) {
    throw;
  } catch (const Refused& refusal) {
    if (wanted.need().cause == PlanNeed::Cause::kGrown) throw;
    if (active_format() < kFormatOfKeptPlans)
      throw Refused("{}; a fresh plan must wait until all nodes are upgraded", refusal.what());
    spdlog::info("job {}: it needs a fresh plan, since {}", wanted.record.id, refusal.what());
  }
  return plan_submission(wanted, request, files, folder, stop);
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
    if (!wanted.need().follows_cluster())
      return prepare_for_any_cluster(prepare, stored.accepted_by);
    submission.plan.gang_size.reset();  // It was chosen for nodes that are gone.
    prepare([&](ClusterCensus& census) {
      keep_to_live_nodes(census, wanted.need());
      leave_room_for_kept_sums(census, wanted);
    });
    require_bearable(planned.job.record.shape, wanted.record.shape, wanted.need());
  });
  return planned;
}

// The job exists, so its files are safe from collectors. They count against its owner's share of
// the disks, but cannot be refused for it.
void Acceptance::replace_plan(const PlanWanted& wanted, const PlannedJob& planned,
                              std::stop_token stop) {
  Ledger& ledger = parts_.ledger;
  if (planned.refitted) {
    const auto refit = [&](const PlanWanted& now) { return refitting(now, *planned.refitted); };
    if (!end_need(ledger, wanted, refit)) return;
    return spdlog::info("job {}: its plan fits {} of the present nodes", wanted.record.id,
                        planned.refitted->min_nodes);
  }
  const JobRecord& record = planned.job.record;
  NewPlan plan{{record}, planned.if_in_doubt, planned.storage_of_plan, planned.following};
  NewFiles files(parts_, wanted.record.id, std::move(stop));
  files.put_plan(planned, plan.stored.leaves, plan.stored.plan);
  const auto changing = [&](const PlanWanted& now) {
    const auto& [kind, heirs] = planned.handing;
    if (!now.need().follows_cluster()) {
      Transaction change = replacing_plan(now, plan);
      change.puts.push_back(listing_sum_files(ledger, now.record.id));
      return change;
    }
    if (kind == Handing::Kind::kNothing) return schedule::beginning_beside(ledger, now, plan);
    return kind == Handing::Kind::kAll ? schedule::going_on_with(ledger, now, plan, heirs)
                                       : schedule::stepping_back(ledger, now, plan, heirs);
  };
  const auto replacing = [&](const PlanWanted& now) {
    const Condition holders_stay = files.holders_stay();
    Transaction change = changing(now);
    change.conditions.push_back(holders_stay);
    return change;
  };
  if (!end_need(ledger, wanted, replacing)) return;
  spdlog::info("job {}: planned again in {:.2f} s: {} slices, gangs of {} to {}", wanted.record.id,
               record.planning_time.count(), record.shape.slices, record.shape.min_nodes,
               record.shape.gang_size);
}

}  // namespace harrow
