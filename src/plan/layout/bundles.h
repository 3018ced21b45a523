// Which of a stem's steps may change places. In any order that keeps these rules, no step becomes
// wider or dearer than it was, and each still sums and adds the same modes.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "plan/layout/stem.h"

namespace harrow::layout {

using BundleId = std::uint32_t;

// Consecutive steps that move together. Sizes are relative to the tensor before the stem's first.
struct Bundle {
  struct Touch {
    Mode mode;
    std::optional<BundleId> adder;  // None if the stem starts with it.
  };

  std::size_t begin = 0;
  std::size_t end = 0;
  double growth = 1;
  double widest = 1;              // Of its tensors, where it stands now.
  std::vector<Touch> touched;     // Older modes that it sums.
  std::vector<BundleId> earlier;  // Bundles that must come before it.
};

std::vector<Bundle> make_bundles(std::span<const StemStep> steps);

}  // namespace harrow::layout
