// How a job comes by another plan: docs/formats/jobs.md#a-change-of-plan.
//
// A job *needs a plan* while its Progress has a `need`. Only its coordinator sets that, and it then
// computes nothing. The job keeps its plan, its sums and its checkpoints meanwhile. Any node may
// end the state, with one transaction that either replaces the plan or keeps it. Both end the
// coordinator's epoch, so nothing that was computed under one plan is committed under another.
// The coordinator may itself withdraw a need that only follows the cluster.
#pragma once

#include "ledger/jobs/lifecycle.h"

namespace harrow {

// A job that needs a plan, as it was read.
struct PlanWanted {
  JobRecord record;  // It has a `submission`, unless its plan is outdated.
  Digest plan;
  Progress progress;
  Bytes storage = 0;                 // As in NewJob.
  std::vector<Condition> unchanged;  // They hold while all that is so.

  const PlanNeed& need() const { return progress.need.value(); }
  const PlanConstraints& constraints() const {
    return need().follows_cluster() ? record.submission.value().constraints : need().constraints;
  }
};

// None unless the job needs a plan. Throws Unavailable.
std::optional<PlanWanted> read_plan_wanted(Ledger& ledger, const JobId& job);

// What a planner has made of a job's submission.
struct NewPlan {
  StoredPlan stored;  // Of its record, only what describes the plan is used.
  std::optional<PlanConstraints> if_in_doubt;  // As in StoredSubmission.
  Bytes storage = 0;                           // Of its leaves and its plan.
  std::optional<Following> following;          // As in StoredSubmission.
};

// The job begins again with `plan`. Its progress and its totals go on from the old plan's.
Transaction replacing_plan(const PlanWanted& wanted, const NewPlan& plan);

// The job goes on with `plan`, which has the same runs, and keeps its sums. `checkpoints`
// is what becomes of those: see schedule/passing_on.h.
Transaction going_on(const PlanWanted& wanted, const NewPlan& plan, Transaction checkpoints);

// No plan meets the need, for this reason. The job goes on with the one that it has, and does not
// ask again unless its cluster changes. If that plan is outdated, it fails.
Transaction refusing_plan(const PlanWanted& wanted, std::string_view reason);

// For a job of format 8, whose second plan was made at its acceptance. It has no conditions, and
// leaves the job's progress to the caller. No coordinator of the first plan can write after this.
Transaction falling_back(const Fallback& fallback);

// The progress of a job that gives up `first`, and begins again with `second`.
Progress carried_over(Progress progress, const JobShape& first, const JobShape& second);

// The sentence that clients see, as the reason for the pause.
std::string describe_need(const PlanNeed& need, const JobShape& shape);

}  // namespace harrow
