#include "tensor/passes/tile_fit.h"

#include <algorithm>

#include "base/units.h"
#include "tensor/tunables.h"

namespace harrow {

TileFit::TileFit(const Modes& input)
    : untouched_(input.begin(), input.end()), spectators_(volume(input)) {}

void TileFit::add(const Modes& operand, const Modes& summed) {
  std::uint64_t columns = 1;
  for (Mode mode : operand) {
    if (std::ranges::find(touched_, mode) != touched_.end()) continue;
    touched_.push_back(mode);
    touched_elements_ *= mode.size;
    if (const auto found = std::ranges::find(untouched_, mode); found != untouched_.end()) {
      // It was no spectator after all, and has been in the tile from the start.
      untouched_.erase(found);
      spectators_ /= mode.size;
      rows_ *= mode.size;
    } else {
      columns *= mode.size;
    }
  }
  for (Mode mode : summed) touched_.erase(std::ranges::find(touched_, mode));
  touched_elements_ /= volume(summed);
  rows_ = std::max(rows_, touched_elements_);
  longest_extent_ = std::max({longest_extent_, columns, volume(summed)});
  operand_elements_ += volume(operand);
  ++steps_;
}

bool TileFit::fits() const {
  return rows_ <= kTileRows && operand_elements_ <= kTileOperandElements &&
         longest_extent_ <= kMostTileExtent && steps_ <= kStepsPerPass &&
         spectators_ >= kLeastLanes;
}

double lane_use(std::uint64_t elements, std::uint64_t lanes) {
  return static_cast<double>(elements) / round_up(elements, lanes);
}

}  // namespace harrow
