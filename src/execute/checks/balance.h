// A tensor's own measure of length on each of its axes, which no gauge can change.
//
// Most tensors can be brought to a form that is white on every axis, and that form is unique up to
// unitaries (the theorem of Kempf and Ness). So the tensor's symmetries are unitary in it, however
// skewed the gauge that it was given in. It is found by whitening each axis in turn.
#pragma once

#include "execute/checks/density.h"

namespace harrow {

struct Balance {
  // By axis: with these on all the others, what is left on one is the inverse of its own. Empty if
  // some axis is not of full rank.
  std::vector<Density> metrics;
  double multiply_adds = 0;
};

// Returns its best so far after `multiply_adds`.
Balance balance(std::vector<Complex> tensor, std::span<const Axis> axes, double multiply_adds);

}  // namespace harrow
