// A stem: consecutive steps in which one running tensor absorbs replicated operands.
#pragma once

#include <cstdint>
#include <span>
#include <unordered_map>
#include <vector>

#include "plan/layout/mode_tree.h"

namespace harrow::layout {

struct StemStep {
  TreeId operand = kNoNode;  // None for the step that finishes a multiply's split sum.
  Modes summed;
  Modes added;
  Modes kept;  // On both the running tensor and the operand, and not summed: hyper-indices.

  double growth() const { return elements_of(added) / elements_of(summed); }
  double operand_elements() const {
    return operand == kNoNode ? 0 : elements_of(summed) * elements_of(added) * elements_of(kept);
  }
};

struct Stem {
  Modes start;  // Of the running tensor before the first step.
  std::vector<StemStep> steps;
  Modes joined;            // Of `start`, if it is made in parts. They cannot be block modes there.
  double room = INFINITY;  // No phase should end where the running tensor has more elements.
};

// The step that makes `node` from its main child.
StemStep step_to(const ModeTree& tree, TreeId node);

// The running tensor's elements before each step, and after the last.
std::vector<double> sizes_along(double start, std::span<const StemStep> steps);

// A mode of the running tensor. It can be a block mode of the steps before `until`.
struct LiveMode {
  Mode mode;
  std::uint32_t until = 0;  // The step that sums it, or the number of steps if none does.

  bool operator==(const LiveMode&) const = default;
};

// Walks forward along a stem, and knows the running tensor's modes.
class StemCursor {
 public:
  explicit StemCursor(const Stem& stem);

  // To the place before `step`.
  void advance_to(std::size_t step);

  // The longest-lived first.
  const std::vector<LiveMode>& live() const { return live_; }

  LiveMode lifetime(Mode mode) const;

 private:
  void insert(const Modes& modes);

  const Stem& stem_;
  std::unordered_map<std::uint32_t, std::uint32_t> summed_at_;  // By mode id.
  std::vector<LiveMode> live_;
  std::size_t position_ = 0;
};

}  // namespace harrow::layout
