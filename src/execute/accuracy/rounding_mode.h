// Sets the direction in which this thread rounds, for as long as it lives.
#pragma once

#include <cfenv>

#include "plan/checks.h"

namespace harrow {

class RoundingMode {
 public:
  explicit RoundingMode(Rounding rounding) {
    if (rounding == Rounding::kUpward) std::fesetround(FE_UPWARD);
    if (rounding == Rounding::kDownward) std::fesetround(FE_DOWNWARD);
  }
  RoundingMode(const RoundingMode&) = delete;
  RoundingMode& operator=(const RoundingMode&) = delete;
  ~RoundingMode() { std::fesetround(FE_TONEAREST); }
};

}  // namespace harrow
