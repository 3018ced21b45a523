// A job without a cluster, from its network to its result: for `harrow run`, and for the library.
#pragma once

#include <functional>
#include <optional>

#include "base/scratch_volume.h"
#include "execute/executor.h"
#include "ledger/jobs/status.h"
#include "network/network_file.h"
#include "prepare/prepare_job.h"

namespace harrow {

// What the search for a plan may use of this machine.
struct SearchResources {
  unsigned threads = 1;
  std::optional<Bytes> memory;
};

struct EmbeddedMemory {
  // Without a cap, most of what is free.
  static EmbeddedMemory within(std::optional<Bytes> cap);

  Bytes engine = 0;
  Bytes scratch = 0;  // For files that then need no disk.
};

// As make_plan() does it, or from a cache.
using FindPlan = std::function<Plan(const Network&, const ClusterProfile&, const PlanOptions&)>;

struct EmbeddedJob {
  // It is called again if the job needs another plan.
  using Unpack = std::function<Network(const LeafFile&, const NetworkLimits&)>;

  // Leaves the result's bytes in mantissa_in(scratch), and describes the job as a cluster would.
  JobStatus run(const Unpack& unpack, const ScratchVolume& scratch, Supervisor& supervisor) const;

  Submission submission;
  SearchResources search;
  EmbeddedMemory memory;
  unsigned threads = 1;
  FindPlan find_plan;
  decltype(Planning::recall_rough) recall_rough;
  std::stop_token stop;  // Of its planning.
};

Path mantissa_in(const ScratchVolume& scratch);

// It refers to `profile`.
Planning planning_for(const ClusterProfile& profile, const SearchResources& resources,
                      const std::optional<ClusterDisks>& disks, const FindPlan& find_plan);

std::function<Bytes(Rank)> room_for_leaves_in(const ScratchVolume& scratch);

}  // namespace harrow
