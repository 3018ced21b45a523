// Sets how this thread rounds, for as long as it lives: the direction, and the kind of dither.
#pragma once

#include <cfenv>

#include "plan/checks.h"
#include "tensor/dither.h"

namespace harrow {

constexpr Role role_of(Rounding rounding) {
  if (rounding == Rounding::kPlain) return Role::kAnswer;
  if (rounding == Rounding::kSingle || rounding == Rounding::kProbe) return Role::kSingleCheck;
  if (rounding == Rounding::kGauged) return Role::kDoubleCheck;  // Its sums must have no bias.
  return is_perturbed(rounding) ? Role::kDoubleCheck : Role::kEnclosure;
}

// Only the first check in doubles, and a probed answer, have the margin for it.
inline bool samples_care(const Checks& checks, std::uint32_t run) {
  const Rounding rounding = checks.runs.at(run);
  const bool is_first_check = run == 1 && rounding == Rounding::kPerturbed;
  return checks.turned && (rounding == Rounding::kGauged || is_first_check);
}

class RoundingMode {
 public:
  explicit RoundingMode(Rounding rounding, std::uint32_t run = 0, bool samples_care = false)
      : dither_(Dither{.role = role_of(rounding),
                       .samples_care = samples_care,
                       .probed = rounding == Rounding::kGauged}
                    .at(run)) {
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
