// The processor time within which a piece of work is sure to end, unless its thread spins.
#pragma once

#include "execute/tunables.h"

namespace harrow {

inline Seconds allowance_for(double multiply_adds, double elements_moved) {
  return kLeastAllowance + multiply_adds * kAllowancePerMultiplyAdd +
         elements_moved * kAllowancePerElement;
}

}  // namespace harrow
