// Orders that suit sectors. The ordinary search tunes its trees to dense products, and their
// branches often make a far wider stem than the plain sweep from which it began.
#pragma once

#include "plan/deadline.h"
#include "plan/plan.h"

namespace harrow {

struct SectorOrder {
  SsaPath path;
  bool by_sites = false;  // Of a norm: each ket is meant to be absorbed with its bra.
};

// Or the user's own order. They heed no bound on memory, since they count dense sizes. `options`
// must have a symmetry.
std::vector<SectorOrder> sweeps_for_sectors(const Network& network, const PlanOptions& options,
                                            const Deadline& deadline);

}  // namespace harrow
