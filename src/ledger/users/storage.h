// Keeps one user's jobs from filling the cluster's disks. Results never expire, so without a limit
// they would in the end leave no room for anybody's submission.
//
// A finished job holds its result, until it is deleted. An unfinished one holds its upload, its
// plans, and its tensors on every node that it can use, and counts its result in advance. A user
// may hold at most half of what the others leave, so there is always as much again for the next. A
// user who holds nothing may have any one job.
//
// Counting all that takes a scan. So each user has a bound, which every new job raises, and only a
// user whose bound has grown large is counted afresh.
#pragma once

#include "ledger/jobs/lifecycle.h"

namespace harrow {

// Throws Refused if the job's owner has no room for it on disks that take `capacity` of blobs.
// Otherwise returns what to write with the job. The caller must see to it that the owner gets no
// other job in between: see create_users_job().
Put claim_storage(Ledger& ledger, const NewJob& job, Bytes capacity);

// Has the user counted afresh at their next job.
Put recounting_storage(const std::string& user);

}  // namespace harrow
