// Sets the direction in which this thread rounds, for as long as it lives.
#pragma once

#include <cfenv>

#include "plan/checks.h"

namespace harrow {

class RoundingMode {
 public:
  explicit RoundingMode(Rounding rounding) {
    std::fesetround(rounding == Rounding::kUpward     ? FE_UPWARD
                    : rounding == Rounding::kDownward ? FE_DOWNWARD
                                                      : FE_TONEAREST);
  }
  RoundingMode(const RoundingMode&) = delete;
  RoundingMode& operator=(const RoundingMode&) = delete;
  ~RoundingMode() { std::fesetround(before_); }

 private:
  const int before_ = std::fegetround();
};

}  // namespace harrow
