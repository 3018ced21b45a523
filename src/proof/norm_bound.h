// A proved bound on the rounding error of a true norm, from its leaves and its program alone. The
// theorem is in docs/proof-for-norms.md.
//
// The error is the sum, over the stages, of what each one rounded times its exact environment. One
// majorant follows the running tensor, and another follows the environment from the other end.
#pragma once

#include <optional>

#include "proof/majorant.h"
#include "proof/sweep.h"

namespace harrow::proof {

struct NormBound {
  double log2_error = 0;  // Proved, and not relative.
  double log2_value = 0;  // Only an estimate.
  std::size_t bond = 0;   // Of the chains that proved it.
};

// With chains of one bond, however poor the bound. None if the means do not suffice.
std::optional<double> log2_error_bound(const PositiveSites& sites, const Sweep& sweep,
                                       std::size_t bond, Means& means);

// Tries ever larger bonds, until the bound is within `tolerance` of the estimated value. None if
// the means run out, or if not even exact norms would seem to be enough.
std::optional<NormBound> prove_norm(const PositiveSites& sites, const Sweep& sweep,
                                    double tolerance, Means& means);

}  // namespace harrow::proof
