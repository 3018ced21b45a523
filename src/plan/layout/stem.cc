#include "plan/layout/stem.h"

#include <algorithm>
#include <functional>

#include "plan/geometry.h"

namespace harrow::layout {

StemStep step_to(const ModeTree& tree, TreeId node) {
  StemStep step{.operand = tree[node].operand};
  for (Mode mode : tree[step.operand].modes) {
    if (!contains(tree[node].modes, mode)) {
      step.summed.push_back(mode);
    } else if (contains(tree[tree[node].main].modes, mode)) {
      step.kept.push_back(mode);
    } else {
      step.added.push_back(mode);
    }
  }
  return step;
}

std::vector<double> sizes_along(double start, std::span<const StemStep> steps) {
  std::vector<double> sizes{start};
  sizes.reserve(steps.size() + 1);
  for (const StemStep& step : steps) {
    sizes.push_back(sizes.back() / elements_of(step.summed) * elements_of(step.added));
  }
  return sizes;
}

StemCursor::StemCursor(const Stem& stem) : stem_(stem) {
  for (std::uint32_t step = 0; step < stem.steps.size(); ++step) {
    for (Mode mode : stem.steps[step].summed) summed_at_[mode.id] = step;
  }
  insert(stem.start);
}

void StemCursor::advance_to(std::size_t step) {
  for (; position_ < step; ++position_) {
    live_.resize(live_.size() - stem_.steps[position_].summed.size());
    insert(stem_.steps[position_].added);
  }
}

LiveMode StemCursor::lifetime(Mode mode) const {
  const auto found = summed_at_.find(mode.id);
  if (found != summed_at_.end()) return {mode, found->second};
  return {mode, static_cast<std::uint32_t>(stem_.steps.size())};
}

void StemCursor::insert(const Modes& modes) {
  for (Mode mode : modes) {
    const LiveMode live = lifetime(mode);
    live_.insert(std::ranges::upper_bound(live_, live.until, std::greater(), &LiveMode::until),
                 live);
  }
}

}  // namespace harrow::layout
