// How a job comes by another plan: docs/formats/jobs.md#a-change-of-plan.
//
// A job *needs a plan* while its Progress has a `need`. Only its coordinator sets that, and it then
// computes nothing. The job keeps its plan, its sums and its checkpoints meanwhile. Any node may
// end the state, with one transaction that either replaces the plan or keeps it. Both end the
// coordinator's epoch, so nothing that was computed under one plan is committed under another.
// The coordinator may itself withdraw a need that only follows the cluster.
//
// Saved work goes only when the job has ended, when it cannot give the answer (replacing_plan), or
// when other work has overtaken it (dropping_overtaken). No timer deletes any.
#pragma once

#include "ledger/jobs/lifecycle.h"
#include "ledger/jobs/not_now.h"

namespace harrow {

// An older node would read the sums of one plan as those of another.
inline constexpr std::uint32_t kFormatOfKeptPlans = 10;

// A job that needs a plan, as it was read.
struct PlanWanted {
  JobRecord record;  // It has a `submission`, unless its plan is outdated.
  Digest plan;
  Progress progress;
  Bytes storage = 0;                 // As in NewJob.
  std::vector<Condition> unchanged;  // They hold while all that is so.

  const PlanNeed& need() const { return progress.need.value(); }
  std::uint64_t key_offset() const { return key_offset_of(record.submission.value().following); }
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

// The job begins again with `plan`, since its work cannot give the answer. Its progress and its
// totals go on from the old plan's.
Transaction replacing_plan(const PlanWanted& wanted, const NewPlan& plan);

// The job goes on with `plan`, which has the same runs, and keeps its sums. `checkpoints`
// is what becomes of those: see schedule/passing_on.h.
Transaction going_on(const PlanWanted& wanted, const NewPlan& plan, Transaction checkpoints);

// The job keeps its plan, which has this shape on the nodes that there are now.
Transaction refitting(const PlanWanted& wanted, const JobShape& shape);

// The present plan of a job that follows its cluster, of whose work `share_left` is not saved.
Attempt present_attempt(const JobRecord& record, const Digest& plan, const Progress& progress,
                        double share_left);

// Of the next plan that is to run beside those that the job has had.
std::uint64_t next_key_offset(const PlanWanted& wanted);

// The job keeps its present plan with all its work, and goes on with `plan` meanwhile. That has no
// work, or else the same runs, and what `handing_over` gives it.
Transaction setting_aside(const PlanWanted& wanted, const NewPlan& plan, double share_left,
                          std::optional<Transaction> handing_over = {});

// For the coordinator: the job keeps `present`, and goes on with `next`, which it had kept. It has
// no conditions, and the caller writes `progress`.
Transaction going_back(const JobRecord& record, const Attempt& present, const Attempt& next,
                       Progress& progress);

// Likewise: adds to `change` that the sums and checkpoints of `kept` go.
void dropping_overtaken(const JobId& job, const Attempt& kept, const Attempt& present,
                        Transaction& change);

// No plan meets the need, and the job goes on with the one that it has, or waits with that. If the
// need follows the cluster, that holds only for this cluster. Any other is never raised again, and
// a job whose plan is outdated fails. So the refusal must follow from the submission and the whole
// known cluster, and cannot be a NotNow.
Transaction refusing_plan(const PlanWanted& wanted, const Refused& refusal);

// For a job of format 8, whose second plan was made at its acceptance. It has no conditions, and
// leaves the job's progress to the caller. No coordinator of the first plan can write after this.
Transaction falling_back(const Fallback& fallback);

// The progress of a job that gives up `first`, and begins again with `second`.
Progress carried_over(Progress progress, const JobShape& first, const JobShape& second);

// The sentence that clients see, as the reason for the pause.
std::string describe_need(const PlanNeed& need, const JobShape& shape);

}  // namespace harrow
