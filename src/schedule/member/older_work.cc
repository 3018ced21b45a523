#include "schedule/member/older_work.h"

#include "base/hang_detection/tick.h"
#include "execute/accuracy/verdict.h"
#include "plan/sectors/older_mirrors.h"

namespace harrow::schedule {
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

bool is_unchecked_older_form(const Plan& plan) {
  return plan.checks.assurance == Assurance::kUnchecked && plan.checks.runs.size() == 1 &&
         !plan.sampling && may_have_leaky_form(plan);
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

// They cannot run a plan that has a seed. Of samples, they would skip the further run.
void disregard_sampled_check(Plan& plan) {
  Checks& checks = plan.checks;
  if (checks.seed != 0 || !checks.turned || plan.sampling) return;
  if (checks.runs.size() > 2 && checks.runs[1] == Rounding::kPerturbed)
    checks.runs[1] = Rounding::kSingle;
}

void allow_check_of_older_form(Plan& plan) {
  if (is_unchecked_older_form(plan)) add_measuring_runs(plan.checks);
}

void require_check_of_older_form(Plan& plan) {
  if (!is_unchecked_older_form(plan)) return;
  add_measuring_runs(plan.checks);
  plan.checks.assurance = Assurance::kMeasured;
}

}  // namespace harrow::schedule
