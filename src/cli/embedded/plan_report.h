// What `harrow plan` says about a plan, in words and as JSON (docs/planner.md).
#pragma once

#include <string>

#include "plan/plan.h"

namespace harrow {

struct PlanReport {
  const Plan& plan;
  const Network& network;  // With its labels.
  const ClusterProfile& profile;
  Seconds planning_time;

  std::string text() const;
  std::string json() const;
};

}  // namespace harrow
