// From an uploaded body to an accepted job: unpack, plan, store, commit (promise 1).
//
// A job exists from one ledger transaction, made after its upload, leaf file and plan are synced on
// three nodes. From before the first copy until that transaction, a mark under this node's lease
// keeps collectors away. The transaction needs the mark, so a job whose copies may have been
// collected can never be created. An instant job (instant_job.h) has no files, and is that one
// transaction.
#pragma once

#include <stop_token>

#include "ledger/jobs/replanning.h"
#include "ledger/read_ahead.h"
#include "node/accept/job_planner.h"
#include "node/accept/marks.h"
#include "schedule/files/job_files.h"

namespace harrow {

// For one thread: it takes the memory that the node holds back from gangs.
class Acceptance {
 public:
  Acceptance(const NodeConfig& config, const NodeParts& parts);

  // The new job, or the one that the upload's key or call has already made. Throws Refused if the
  // key's job is of another network; and Unsuited, with the upload as it was, if it needs another
  // turn. After an instant job, `ledger` has all of its keys at hand.
  JobId accept(const Upload& upload, ReadAhead& ledger, std::stop_token stop);

  // Ends the need of the request's job for a plan, if it still has one. Throws Unsuited likewise.
  void plan_again(const Upload& request, std::stop_token stop);

 private:
  // It is given the upload without its options, and those.
  using Work = std::function<void(const Upload&, const Submission&)>;

  void with_submission(const Upload& upload, Ledger& ledger, std::stop_token stop,
                       const Work& work);
  PlannedJob meet_need(const PlanWanted& wanted, const Upload& request, schedule::JobFiles& files,
                       const Path& folder, std::stop_token stop);
  PlannedJob plan_submission(const PlanWanted& wanted, const Upload& request,
                             schedule::JobFiles& files, const Path& folder, std::stop_token stop);
  PlannedJob migrate(const JobPlanner::OlderJob& older, const Upload& request, const Path& folder,
                     std::stop_token stop) const;
  PlannedJob lay_out_again(const PlanWanted& wanted, const JobPlanner::OlderJob& running,
                           const Upload& request, const Path& folder, std::stop_token stop) const;
  void replace_plan(const PlanWanted& wanted, const PlannedJob& planned, std::stop_token stop);
  JobId commit_instant(NewJob job, const Upload& upload, const Submission& submission,
                       ReadAhead& ledger, std::stop_token stop);
  JobId find_or_create(const Upload& upload, const Submission& submission, std::stop_token stop);
  JobId repeat(const JobId& earlier, const Upload& upload, const Submission& submission,
               std::stop_token stop) const;
  JobId store_and_commit(PlannedJob planned, const Upload& upload, std::stop_token stop);

  const NodeConfig& config_;
  const NodeParts& parts_;
  Marks marks_;
  JobPlanner planner_;
};

}  // namespace harrow
