// Becoming a job's coordinator: one transaction takes a new epoch, which fences every earlier
// coordinator, and reads what they left.
#pragma once

#include <map>

#include "ledger/ledger.h"
#include "schedule/coordinator/task_set.h"
#include "schedule/messages.h"

namespace harrow::schedule {

// Checkpoints are kept by *slot*: a task's number, or for the invariant values of a run, this
// number plus the run.
inline constexpr std::uint64_t kFirstInvariantSlot = std::uint64_t{1} << 63;
// A checkpoint that is out of reach keeps its place, so one that is taken meanwhile needs another.
// The places of a slot are the slot plus a multiple of kPlaceStride. Manifest::slot holds the
// place, with its plan's Following::key_offset.
inline constexpr std::uint64_t kPlaceStride = std::uint64_t{1} << 56;
inline constexpr std::uint64_t kPlacesOfASlot = 8;

inline std::uint64_t slot_at(std::uint64_t place) {
  return place & ~((kPlacesOfASlot - 1) * kPlaceStride);
}

// Tells a checkpoint by where it was taken, since a restore gives it another id.
inline Checksum mark_of(const Manifest& manifest) {
  return checksum(bytes_of(encode(std::pair(slot_at(manifest.slot), manifest.position))));
}

using Manifests = std::map<std::uint64_t, Manifest>;

struct Claim {
  JobId job;
  Epoch epoch;
  Digest plan;
  QueueEntry entry;
  Progress progress = Progress();
  Revision progress_revision = 0;
  TaskSet done;  // These two are of the present plan.
  Manifests manifests;
  std::size_t gangs_cut_short = 0;  // Those of the last coordinator.
  // What follows if its plan leaves a doubt. A job has at most one of the two.
  std::optional<Fallback> fallback;
  std::optional<PlanConstraints> if_in_doubt;
  JobRecord record = JobRecord();
  TaskSet done_by_all_plans;  // As the ledger has them.
  Put sum_files;              // If it keeps other plans: see listing_sum_files().
};

// `duty` holds while the allocator wants this node to coordinate the job. Returns nothing if it
// does not, or if the job has ended. `lease` is the node's. Throws Unavailable.
std::optional<Claim> claim_job(Ledger& ledger, const JobId& job, const Condition& duty,
                               LeaseId lease = {});

// Of all its plans, or of the one with this Following::key_offset.
Manifests read_manifests(Ledger& ledger, const JobId& job,
                         std::optional<std::uint64_t> key_offset = {});

// Those of the ledger's tasks that are of the plan with this offset, by their own numbers.
TaskSet tasks_of_plan(const TaskSet& of_all_plans, std::uint64_t key_offset);

}  // namespace harrow::schedule
