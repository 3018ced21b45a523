// Sets how this thread rounds, for as long as it lives: the direction, and the kind of dither.
#pragma once

#include <cfenv>

#include "plan/checks.h"
#include "tensor/dither.h"

namespace harrow {

constexpr Role role_of(Rounding rounding) {
  if (rounding == Rounding::kPlain) return Role::kAnswer;
  if (rounding == Rounding::kSingle) return Role::kSingleCheck;
  return is_perturbed(rounding) ? Role::kDoubleCheck : Role::kEnclosure;
}

class RoundingMode {
 public:
  explicit RoundingMode(Rounding rounding, std::uint32_t run = 0)
      : dither_(Dither{role_of(rounding)}.at(run)) {
    std::fesetround(rounding == Rounding::kUpward     ? FE_UPWARD
                    : rounding == Rounding::kDownward ? FE_DOWNWARD
                                                      : FE_TONEAREST);
  }
  RoundingMode(const RoundingMode&) = delete;
  RoundingMode& operator=(const RoundingMode&) = delete;
  ~RoundingMode() { std::fesetround(before_); }

 private:
  const int before_ = std::fegetround();
  const DitherScope dither_;
};

}  // namespace harrow
