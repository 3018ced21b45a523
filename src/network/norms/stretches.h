// Chooses where on a path the sites of a real form are to be parted: see parted_form.h.
//
// A *stretch* is consecutive steps in which one running tensor absorbs Hermitian sites. It costs
// twice as much unless some bond of that tensor stays idle, which is worth it only while the tensor
// is smaller than a merged site. Longer stretches change fewer bonds' bases, and merged sites
// need no such changes at all. So the cheapest choice is a shortest path over the steps, whose
// edges are single merged steps and whole stretches, weighed by their multiply-adds.
#pragma once

#include <vector>

#include "network/norms/real_form.h"

namespace harrow::norms {

struct Stretch {
  struct Step {
    TensorId site = 0;
    Indices incoming;  // Those of its axes that the running tensor has before the step.
  };

  std::vector<Step> steps;
  std::optional<IndexId> idle_bond;
  TensorId idle_bond_from = 0;  // The leaf that gave it to the running tensor.
};

// Whether the basis of a bond of this size, D^2, is changed faster in two steps than in one.
bool is_changed_by_class(std::uint64_t size);

// Whether a site that widens or narrows the running tensor may be parted too. If such sites stay
// merged, the bonds that they make stay as they are, and the steps between can run in parts at no
// cost: see plan/parts/stretches.h.
enum class Parting { kAnySite, kLevelSites };

// Those of one running tensor are in the path's order.
std::vector<Stretch> choose_stretches(const Network& given, const RealForm& merged,
                                      const SsaPath& path, Parting parting);

}  // namespace harrow::norms
