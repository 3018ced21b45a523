#include "migration/older_sums.h"

#include "base/hang_detection/tick.h"

namespace harrow {
namespace {

// Whether scaling a leaf's largest entry to about 1 could make another underflow.
bool has_wide_leaf(const LeafFile& leaf_file) {
  constexpr double kWidestSafeRatio = 0x1p1000;
  LeafReader leaves(leaf_file);
  for (std::size_t leaf = 0; leaf < leaves.tensors(); ++leaf) {
    double least = INFINITY, largest = 0;
    for (std::uint64_t done = 0; done < leaves.elements(leaf);) {
      hang_detection::tick();
      for (const Complex entry : leaves.read(leaf, done)) {
        if (entry.real() > 0) least = std::min(least, entry.real());
        largest = std::max(largest, entry.real());
        ++done;
      }
    }
    if (largest / least > kWidestSafeRatio) return true;
  }
  return false;
}

bool runs_in_lanes(const Plan& plan) {
  return plan.has_whole_samples() && plan.sampling->lane_bytes > 0;
}

}  // namespace

bool is_unsafe_on_older_nodes(const Plan& plan) {
  return plan.checks.seed == 0 && (plan.program.is_mirrored() || has_weakly_checked_samples(plan));
}

bool has_weakly_checked_samples(const Plan& plan) {
  return plan.sampling && plan.checks.assurance != Assurance::kUnchecked &&
         (runs_in_lanes(plan) || plan.checks.turned);
}

// The lanes went wrong only in enclosing a sample, which then has no negative or complex entry.
bool may_hide_older_faults(const Plan& plan, const std::function<LeafFile()>& leaves) {
  if (!runs_in_lanes(plan)) return plan.checks.assurance == Assurance::kUnchecked;
  return has_wide_leaf(leaves().with_identity(plan.leaf_identity));
}

}  // namespace harrow
