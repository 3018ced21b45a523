// A proved bound on the rounding error of a true norm, from its leaves and its program alone. The
// theorem is in docs/proof-for-norms.md.
//
// The error is the sum, over the stages, of what each one rounded times its exact environment. One
// majorant follows the running tensor, and another follows the environment from the other end.
#pragma once

#include <optional>

#include "plan/norm_proof.h"
#include "proof/majorant.h"
#include "proof/sweep.h"

namespace harrow::proof {

// With chains of one bond. None if the means do not suffice, or the bound is not within the limit.
std::optional<NormProof> prove_with_bond(const PositiveSites& sites, const Sweep& sweep,
                                         std::size_t bond, double log2_allowed, Means& means);

// From the log2 of the result's largest entry, the log2 of the error that it may have.
using Allowance = std::function<double(double)>;

// Tries ever larger bonds, until the bound is within the allowance for the estimated result. None
// if the means run out, or if not even exact norms would seem to be enough.
std::optional<NormProof> prove_norm(const PositiveSites& sites, const Sweep& sweep,
                                    const Allowance& allowance, Means& means);

}  // namespace harrow::proof
