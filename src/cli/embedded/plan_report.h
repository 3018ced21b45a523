// What `harrow plan` says about a plan, in words and as JSON (docs/planner.md).
#pragma once

#include <string>

#include "plan/plan.h"
#include "prepare/cluster_disks.h"

namespace harrow {

struct PlanReport {
  const Plan& plan;
  const Network& network;  // As it was given, with its labels.
  const ClusterProfile& profile;
  Seconds planning_time;
  const std::optional<ClusterDisks>& disks;  // If they are known.

  std::string text() const;
  std::string json() const;
};

}  // namespace harrow
