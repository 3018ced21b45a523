// Whether a tensor is a gate. Gates keep every sector's norm, so their symmetries are harmless.
#pragma once

#include <span>

#include "base/units.h"

namespace harrow {

struct AxisUse {
  std::uint64_t size = 0;
  std::uint64_t used = 0;    // The dimension of the part on which anything is not zero.
  bool may_control = false;  // Its index has more ends, so it can pass through the gate.
  bool capped = false;       // It ends in a boundary vector.
};

// From 0 for a multiple of a unitary between the parts in use, to 1 if it is far from one however
// its axes are split into rows and columns. In between, about the share by which it can favour one
// vector over another. With caps on both sides it is no gate: only a block of it acts.
double distance_from_unitary(std::span<const Complex> values, std::span<const AxisUse> axes);

}  // namespace harrow
