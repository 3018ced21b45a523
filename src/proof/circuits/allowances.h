// Decides how a circuit's run is corrected: which first steps stay wide, which phases are done
// twice, and how much noise sampling may add in each other step. Any choice is sound: less noise
// only takes more samples, and more noise only gives a larger limit.
#pragma once

#include "plan/certificate.h"
#include "proof/circuits/stem.h"

namespace harrow::proof {

struct Aim {
  double log2_allowed = 0;          // The limit is to be well within this.
  std::optional<double> log2_unit;  // If the run has begun with one.
  double cores = 1;                 // All of which wait while each member works without blocks.
  unsigned threads = 1;             // Of a member.
  double node_bytes = INFINITY;
};

struct Allotment {
  Certificate certificate;
  CorrectionBytes bytes;
  double misses = 0;  // The share of typical amplitudes that would be too small for the limit.
};

// None if that would take too much work, or if a typical amplitude might well miss its limit.
std::optional<Allotment> allot_noise(const Stem& stem, const Aim& aim);

}  // namespace harrow::proof
