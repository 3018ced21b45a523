// Orders that suit sectors. The ordinary search tunes its trees to dense products, and their
// branches often make a far wider stem than the plain sweep from which it began.
#pragma once

#include "plan/deadline.h"
#include "plan/plan.h"

namespace harrow {

// They heed no bound on memory, since they count dense sizes.
std::vector<SsaPath> plain_sweeps(const Network& network, std::uint64_t seed,
                                  const Deadline& deadline);

}  // namespace harrow
