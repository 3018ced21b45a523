#include "tensor/passes/tile_fit.h"

#include <algorithm>

#include "base/units.h"
#include "tensor/tunables.h"

namespace harrow {

TileFit::TileFit(const Modes& input)
    : untouched_(input.begin(), input.end()), spectators_(volume(input)) {}

void TileFit::add(const Modes& operand, const Modes& summed) {
  for (Mode mode : operand) {
    if (std::ranges::find(touched_, mode) != touched_.end()) continue;
    touched_.push_back(mode);
    touched_elements_ *= mode.size;
    if (const auto found = std::ranges::find(untouched_, mode); found != untouched_.end()) {
      // It was no spectator after all, and has been in the tile from the start.
      untouched_.erase(found);
      spectators_ /= mode.size;
      rows_ *= mode.size;
    }
  }
  for (Mode mode : summed) touched_.erase(std::ranges::find(touched_, mode));
  touched_elements_ /= volume(summed);
  rows_ = std::max(rows_, touched_elements_);
  operand_elements_ += volume(operand);
  ++steps_;
}

bool TileFit::fits() const {
  // A first step may leave lanes idle, having no better choice. A later one can start a new pass.
  const std::uint64_t least_spectators = steps_ <= 1 ? kLanes / 2 : kLanes;
  return rows_ <= kTileRows && operand_elements_ <= kTileOperandElements &&
         steps_ <= kStepsPerPass && spectators_ >= least_spectators;
}

double lane_use(std::uint64_t elements) {
  return static_cast<double>(elements) / round_up(elements, kLanes);
}

}  // namespace harrow
