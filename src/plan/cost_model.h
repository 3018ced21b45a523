// Predicts what a program costs on a gang, from the rates in a cluster's profile.
#pragma once

#include "plan/plan.h"

namespace harrow {

// The time that one gang of `gang_size`, at least plan.min_nodes, needs for all of the plan's
// slices. It walks the program, which takes milliseconds: keep the answer.
Seconds predict(const Plan& plan, const ClusterProfile& profile, Rank gang_size);

}  // namespace harrow
