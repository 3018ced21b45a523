// Orders that suit sectors. The ordinary search tunes its trees to dense products, and their
// branches may make a far wider stem than the plain sweep from which it began.
#pragma once

#include "plan/deadline.h"
#include "plan/plan.h"

namespace harrow {

struct SectorOrder {
  SsaPath path;
  bool by_sites = false;  // Of a norm: each ket is meant to be absorbed with its bra.
};

struct SectorSweep {
  bool by_sites = false;
  std::uint64_t number = 0;  // Each gives another sweep.
  std::size_t repairs = 1;   // Its most rounds of them.
};

// The sweep after its repairs, and also before them. A repair may make a branch, such as a corner
// that is contracted by itself. A stem takes that piece by piece, and may then be 64 times as wide.
//
// It heeds no bound on memory, since it counts dense sizes. `options` must have a symmetry.
std::vector<SsaPath> sweeps_for_sectors(const Network& network, const PlanOptions& options,
                                        SectorSweep sweep, const Deadline& deadline);

}  // namespace harrow
