// Fault schedules: a cluster, its jobs and what befalls them, all drawn from one seed.
#pragma once

#include "schedule/simulation/cluster.h"

namespace harrow::simulation {

enum class Fault {
  kKill,
  kPause,
  kIsolate,       // From the other nodes and from the ledger.
  kCutFromNodes,  // It still reaches the ledger, and so keeps its lease.
  kCutFromLedger,
  kMute,  // One way: it hears the other nodes, but they do not hear it.
  kCutLink,
  kFillDisk,
  kLoseCheckpoints,
  kDamageWire,  // Its short calls get through, but no bulk data does.
  kHangWork,
  kHangRoles,
  kSlowDisk,
  kLoseCommits,
  kDropLarge,  // On all its links, that to the ledger too.
  kDropLargeOnALink,
  kTrickle,  // On all its links, as when they lose a quarter of their packets.
  kTrickleOnALink,
};
// Those that schedules draw from.
inline constexpr int kFaults = static_cast<int>(Fault::kLoseCheckpoints) + 1;

// `other` is the far end of a cut link. A killed node restarts after `time`.
void strike(Cluster& cluster, Fault fault, MachineNumber victim, MachineNumber other, Seconds time);

// Runs the schedule of `seed`. Throws Bug if a promise is broken, or if a job does not end as it
// should once the faults have stopped. Returns a checksum of all that the ledger saw.
Checksum run_schedule(std::uint64_t seed, std::function<void(Transaction&)> sabotage = {});
// The same, with jobs whose first runs leave their accuracy in doubt.
Checksum run_schedule_with_further_runs(std::uint64_t seed);
// The same, with jobs whose first plans end in doubt. For most of them a second one is found.
Checksum run_schedule_with_changes_of_plan(std::uint64_t seed);
// The same, with threads that hang for a while, and one that hangs for good.
Checksum run_schedule_with_hangs(std::uint64_t seed);
// The same, on nodes of different caps, whose speeds change.
Checksum run_schedule_on_uneven_nodes(std::uint64_t seed);
// The same, while nodes are drained for a time. Among equal nodes, one is drained for good.
Checksum run_schedule_with_drains(std::uint64_t seed);
// The same, with links that are bad but not cut and commits that never land, of which one lasts.
Checksum run_schedule_with_bad_links(std::uint64_t seed);
// The same, on disks of which only some hold a job's result, and with jobs that can save nothing.
Checksum run_schedule_with_awkward_jobs(std::uint64_t seed);

}  // namespace harrow::simulation
