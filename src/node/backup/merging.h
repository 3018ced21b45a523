// What a restore makes of a job, a token or a quota, given the cluster's own snapshot of it. Pure.
#pragma once

#include "ledger/archive/snapshot.h"
#include "schedule/coordinator/task_set.h"

namespace harrow::backup {

// Throws Refused if the two have one name, but are different jobs or tokens.
void require_no_conflict(const archive::Snapshot& saved, const archive::Snapshot& present);

// Whether `saved` is to take the place of `present`. A restore only adds: of a job that the cluster
// knows, it changes only one that is unfinished, by giving it its result.
bool adds_to(const archive::Snapshot& saved, const archive::Snapshot& present);

// Marks a token as one that another cluster may have signed.
void adapt(archive::Snapshot& saved);

// What lets an unfinished job go on from where it was, beside the sums of the tasks that are
// `done` and its checkpoints at these `places`.
Transaction going_on(const JobId& job, const archive::Snapshot& saved,
                     const schedule::TaskSet& done, const std::vector<std::uint64_t>& places);

}  // namespace harrow::backup
