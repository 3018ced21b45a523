// How a plan reads a checkpoint that was taken under another. The later plan has a place at which
// each live value is one of that checkpoint's, in the same layout: see plan/handover/relayout.h.
// So the captures stay as they are, and only their records have other names.
#pragma once

#include <optional>
#include <vector>

#include "execute/checkpoint.h"

namespace harrow {

struct Inheritance {
  struct Stored {
    ValueId id = 0;  // In the plan that took it.
    Value shape;
    std::optional<ValueId> heir;  // None if the present plan computes it again.
  };

  // Of the plan that took it. Its checksums depend on them.
  Position taken_at;
  bool mirrored = false;
  std::vector<Stored> values;  // All that it holds, by ascending id.
};

}  // namespace harrow
