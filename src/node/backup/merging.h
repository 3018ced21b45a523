// What stands when both a backup and the cluster have a job, a token or a quota. Pure.
#pragma once

#include "node/backup/folder.h"
#include "schedule/coordinator/task_set.h"

namespace harrow::backup {

// Throws Refused if the two have one name, but are different jobs or tokens.
void require_no_conflict(const archive::Snapshot& saved, const archive::Snapshot& present);

// Whether `saved` is to take the place of `present`. A restore only adds: of a job that the cluster
// knows, it changes only one that is unfinished, by giving it its result.
bool adds_to(const Item& saved, const archive::Snapshot& present);

// How much of a job an item of a backup could bring back.
struct Worth {
  enum class Kind { kNothing, kInputs, kFailure, kCancellation, kResult, kDeletion };

  Kind kind = Kind::kNothing;  // The greater has more.
  // The rest is for an unfinished job.
  // It rises whenever a plan is given up since it could not give the answer.
  std::uint64_t remedies = 0;
  std::string plan;
  JobShape shape = JobShape();  // With its further runs.
  std::uint64_t sums = 0;
  double checkpoint_steps = 0;
};

// Apart from its work.
Worth worth_of(const Item& item);

// Whether a backup keeps the folder's earlier item of a job, in place of what the cluster has now.
bool outlasts(const Worth& earlier, const Worth& now);

// One for the job's present plan, and one for each that it keeps, each with its own work.
// `checkpoint_steps` is by slot.
std::vector<Worth> worths_of(const Item& item, const schedule::TaskSet& done,
                             const std::map<std::uint64_t, double>& checkpoint_steps);

// Whether one of the earlier item's plans outlasts all that the job has now.
bool outlasts(const std::vector<Worth>& earlier, const std::vector<Worth>& now);

// For an earlier item that takes the place of `now`. Only this cluster's origins give the order of
// the jobs in its backup.
void take_origin(const archive::Snapshot& now, archive::Snapshot& earlier);

// Marks a token as one that another cluster may have signed, and gives a job that has no origin
// this one.
void adapt(archive::Snapshot& saved, std::uint64_t origin);

// What lets an unfinished job go on from where it was, beside the sums of the tasks that are
// `done` and its checkpoints at these `places`.
Transaction going_on(const JobId& job, const archive::Snapshot& saved,
                     const schedule::TaskSet& done, const std::vector<std::uint64_t>& places);

}  // namespace harrow::backup
