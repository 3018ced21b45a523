#include "execute/checks/checks.h"

#include <algorithm>
#include <cmath>

#include "execute/checks/probe.h"
#include "execute/checks/rehearsal.h"
#include "execute/checks/symmetry.h"
#include "execute/checks/tunables.h"
#include "network/leaf_file.h"

namespace harrow {
namespace {

bool all_real(LeafReader& leaves) {
  for (std::size_t tensor = 0; tensor < leaves.tensors(); ++tensor) {
    for (std::uint64_t done = 0; done < leaves.elements(tensor);) {
      const std::span<const Complex> values = leaves.read(tensor, done);
      if (std::ranges::any_of(values, [](Complex value) { return value.imag() != 0; })) {
        return false;
      }
      done += values.size();
    }
  }
  return true;
}

bool cheap_to_verify(const Plan& plan) {
  return plan.prediction.flops <= kCheapFlops && plan.slices <= kCheapSlices;
}

bool looks_ill_conditioned(const Network& network, const SsaPath& path, LeafReader& leaves,
                           double budget) {
  return probe_amplification(network, leaves, budget) > kSuspectAmplification ||
         rehearse(network, path, leaves, budget) > kSuspectAmplification ||
         hides_symmetry(network, leaves, budget);
}

}  // namespace

Checks choose_checks(const Plan& plan, const Path& leaf_file, Verify verify) {
  LeafReader leaves(leaf_file);
  const bool real = all_real(leaves);
  const double budget =
      std::max(kLeastProbeWork, kProbeWorkPerSecond * plan.prediction.time.count());
  return {.complex_step = real,
          .second_run = verify == Verify::kAlways || cheap_to_verify(plan) ||
                        (!real && looks_ill_conditioned(plan.network, plan.path, leaves, budget))};
}

bool may_round_leaves(const Network& network, const SsaPath& path, const Path& leaf_file) {
  LeafReader leaves(leaf_file);
  return !all_real(leaves) && !looks_ill_conditioned(network, path, leaves, kLeastProbeWork);
}

// A second run moves the halves at random, so its moves add in quadrature. Equal tensors are
// changed alike by splitting, so those changes may simply add.
double error_factor_for(std::size_t tensors_split, double total_change) {
  return 1 + total_change / (kPerturbationSeen * std::sqrt(2.0 * tensors_split));
}

}  // namespace harrow
