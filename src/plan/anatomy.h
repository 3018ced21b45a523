// A finished plan taken apart for its user: the tree's tensors, and one slice's course in time.
#pragma once

#include <vector>

#include "plan/memory_bound.h"
#include "plan/plan.h"

namespace harrow {

// In one slice.
struct TreeTensor {
  double elements = 1;
  double multiply_adds = 0;  // Of the step that makes it.
};

// Numbered as in the plan's path.
std::vector<TreeTensor> tree_tensors(const Plan& plan);

// One operation, on the fullest member.
struct Moment {
  Seconds end{};
  BlockedBytes blocked;
  bool exchange = false;
  bool checkpoint = false;
};

// The invariant operations and then one slice, on a gang of the plan's size.
std::vector<Moment> course_of(const Plan& plan, const ClusterProfile& profile);

}  // namespace harrow
