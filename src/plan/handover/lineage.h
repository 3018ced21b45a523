// What each value of a program is made of. A layout may reorder steps, so this is the tree that the
// program really follows, and not its plan's path.
#pragma once

#include <optional>
#include <vector>

#include "plan/layout/mode_tree.h"
#include "plan/plan.h"

namespace harrow::handover {

struct Lineage {
  struct Of {
    layout::TreeId node = 0;   // In `path`.
    std::uint64_t leaves = 0;  // A hash of their set, which is the same in any program.
    // It is only one part of that node's tensor, or one term, for some choice of these.
    Modes fixed;
    std::uint32_t made_by = 0;
    std::uint32_t last_used_by = UINT32_MAX;
  };

  SsaPath path;
  std::vector<Of> values;
  std::vector<double> seconds;  // By node: predicted, to make it from its leaves.

  // Before that operation, ascending.
  std::vector<ValueId> live(std::uint32_t operation) const;
};

// None unless the program contracts one tree, perhaps with steps in parts.
std::optional<Lineage> lineage_of(const Plan& plan);

}  // namespace harrow::handover
