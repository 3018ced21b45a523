#include "tensor/passes/copy_cost.h"

#include <ranges>

namespace harrow {
namespace {

// Fetching a line again, soon enough for it to be in the L2 cache, and later. A line that is
// written must also be written back.
constexpr double kCostOfNearFetch = 3, kCostOfFarFetch = 10, kWritingBack = 1.5;
// A chunk seldom has a longer stretch of the tensor than this.
constexpr std::uint64_t kLongestStretch = 27;

// How many neighbours of the tensor belong to so many consecutive choices of the outer spectators.
double neighbours_within(const Layout& tensor, const Modes& outer, double choices) {
  double neighbours = 1;
  for (std::size_t i = tensor.modes.size(); i-- > 0;) {
    if (part_of(tensor.strides[i]) != 0) break;
    const Mode mode = tensor.modes[i];
    double digits = mode.size, faster = 1;
    for (const Mode spectator : outer | std::views::reverse) {
      if (spectator == mode) digits = std::clamp(choices / faster, 1.0, digits);
      faster *= spectator.size;
    }
    neighbours *= digits;
    if (digits < mode.size) break;
  }
  return neighbours;
}

// Lanes that are neighbours in the tensor come in runs of this length.
std::uint64_t run_of_lanes(const Layout& tensor, const Modes& outer) {
  std::uint64_t run = 1;
  for (const Mode mode : outer | std::views::reverse) {
    if (tensor.stride(mode) != run) break;
    run *= mode.size;
  }
  return run;
}

double cost_of_instructions(const Layout& tensor, const Tiling& tiling) {
  const std::uint64_t line = lanes_of(tiling.element);
  const double by_elements = 2.0 + line;
  if (const std::uint64_t run = run_of_lanes(tensor, tiling.outer); run > 1) {
    const double broken = run % line == 0 ? 0 : std::min(1.0, 1.0 * line / run);
    return kCostOfWholeLine + broken * (by_elements - kCostOfWholeLine);
  }
  const auto stretch = static_cast<std::uint64_t>(neighbours_within(tensor, tiling.outer, 1));
  if (stretch < line) return by_elements;
  if (stretch % line == 0) return kCostOfLineInSquare;
  const std::uint64_t in_chunk = std::min(stretch, kLongestStretch);
  return kCostOfLineInSquare * round_up(in_chunk, line) / in_chunk;
}

double cost_of_fetching_again(const Layout& tensor, const Tiling& tiling) {
  const std::uint64_t line = lanes_of(tiling.element), lanes = line * tiling.form.lines;
  std::uint64_t in_line = 1;
  for (auto mode = tensor.modes.rbegin(); mode != tensor.modes.rend() && in_line < line; ++mode)
    in_line *= mode->size;
  const auto extra_fetches = [&](double choices) {
    const double neighbours = neighbours_within(tensor, tiling.outer, choices);
    return in_line % line == 0 ? std::max(0.0, line / neighbours - 1) : (line - 1) / neighbours;
  };
  const Bytes choice = volume(tensor.modes) / volume(tiling.outer) * size_of(tiling.element);
  const double cached_choices = std::max(2.0 * lanes, 1.0 * kCachedBytes / choice);
  return kCostOfNearFetch * extra_fetches(lanes) + kCostOfFarFetch * extra_fetches(cached_choices);
}

}  // namespace

double cost_of_reading(const Layout& tensor, const Tiling& tiling) {
  return cost_of_instructions(tensor, tiling) + cost_of_fetching_again(tensor, tiling);
}

double cost_of_writing(const Layout& tensor, const Tiling& tiling) {
  return cost_of_instructions(tensor, tiling) +
         kWritingBack * cost_of_fetching_again(tensor, tiling);
}

}  // namespace harrow
