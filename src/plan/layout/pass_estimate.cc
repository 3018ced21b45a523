#include "plan/layout/pass_estimate.h"

#include <algorithm>

#include "tensor/tunables.h"

namespace harrow::layout {
namespace {

// How many of the first steps one pass can take. It always takes one.
std::uint32_t steps_in_tile(std::span<const StemStep> steps, Modes& touched) {
  touched.clear();
  double rows = 1, most_rows = 1;
  const auto touch = [&](Mode mode) {
    if (contains(touched, mode)) return;
    touched.push_back(mode);
    rows *= mode.size;
    most_rows *= mode.size;
  };
  std::uint32_t count = 0;
  for (const StemStep& step : steps.first(std::min(steps.size(), kStepsPerPass))) {
    std::ranges::for_each(step.summed, touch);
    std::ranges::for_each(step.kept, touch);
    for (const Mode mode : step.summed) std::erase(touched, mode);
    touched.insert(touched.end(), step.added.begin(), step.added.end());
    rows = rows / elements_of(step.summed) * elements_of(step.added);
    most_rows = std::max(most_rows, rows);
    if (most_rows > kTileRows) break;
    ++count;
  }
  return std::max(count, 1u);
}

}  // namespace

PassEstimate::PassEstimate(std::span<const StemStep> steps, std::span<const double> sizes)
    : sizes_(sizes) {
  Modes touched;
  for (std::uint32_t step = 0; step < steps.size(); ++step) {
    reach_.push_back(step + steps_in_tile(steps.subspan(step), touched));
  }
}

void PassEstimate::begin_phase(std::uint32_t place) {
  begin_ = place;
  moved_.assign(reach_[place] - place + 1, 0);
}

double PassEstimate::moved_within(std::uint32_t end) {
  const auto with_cut_at = [&](std::size_t cut) { return moved_[cut - begin_] + 2 * sizes_[cut]; };
  for (std::size_t place = begin_ + moved_.size(); place <= end; ++place) {
    double least = with_cut_at(place - 1);
    for (std::size_t cut = place - 2; cut > begin_ && reach_[cut] >= place; --cut) {
      least = std::min(least, with_cut_at(cut));
    }
    moved_.push_back(least);
  }
  return moved_[end - begin_];
}

}  // namespace harrow::layout
