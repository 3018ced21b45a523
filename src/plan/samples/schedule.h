// How a job's samples are dealt to gangs and threads, and what they will cost.
#pragma once

#include "plan/block_map.h"
#include "plan/plan.h"

namespace harrow {

// Whether a sample is too long, or too large, to be begun afresh by one node after a failure.
bool must_spread(const Plan& plan, const ClusterProfile& profile);

// Lengthens a sample's ranges, since the other samples give the gangs work too. They divide its
// slices evenly. Throws Refused if a spread job would still have too many tasks.
void choose_ranges_of_sample(Plan& plan, const ClusterProfile& profile);

// The time for which one sample keeps a thread computing, in the faster of the two ways.
Seconds work_of_sample(const Plan& plan, const ClusterProfile& profile);

// Completes `plan.sampling`. The plan has its checks, and the prediction for one sample, which
// becomes that for all.
void schedule_samples(Plan& plan, const ClusterProfile& profile);

// Has as many threads work on samples of their own as the memory allows.
void give_threads_to_samples(Plan& plan, const ClusterProfile& profile);

// The most memory that a member needs, for a plan with samples or without.
Bytes member_bytes(const Plan& plan, BlockShare share);

}  // namespace harrow
