// Sets how this thread rounds, for as long as it lives: the direction, and the kind of dither.
#pragma once

#include <cfenv>
#include <cmath>

#include "execute/accuracy/perturbation.h"
#include "plan/checks.h"
#include "tensor/dither.h"

namespace harrow {

constexpr Role role_of(Rounding rounding) {
  if (rounding == Rounding::kPlain) return Role::kAnswer;
  return is_perturbed(rounding) ? Role::kDoubleCheck : Role::kEnclosure;
}

// The loud run's noise is far above any term that a sum can drop, and so is a proved bound.
inline SmallTerms small_terms_of(const Checks& checks, Rounding rounding) {
  const bool is_bounded = rounding == Rounding::kPerturbed && checks.leans_on_bound();
  return rounding == Rounding::kLoud || is_bounded ? SmallTerms::kIgnored : SmallTerms::kKept;
}

class RoundingMode {
 public:
  RoundingMode(const Checks& checks, std::uint32_t run)
      : RoundingMode(checks.runs.at(run), checks.seed_of(run), checks, loudness(checks, run)) {}
  explicit RoundingMode(Rounding rounding, std::uint64_t seed = 0, const Checks& checks = {},
                        double loudness = 1)
      : dither_(Dither{role_of(rounding), small_terms_of(checks, rounding),
                       checks.turned && is_perturbed(rounding), 0,
                       static_cast<std::uint8_t>(std::ilogb(loudness))}
                    .at(seed)) {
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
