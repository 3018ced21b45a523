// A sample whose error is bounded needs no second run, and so nothing would show that a processor
// had miscalculated it. A sample is mostly too small for audits (accuracy/auditing.h). So its
// answer is made twice, from leaves that are read twice, and must come out the same to the bit.
#pragma once

#include "execute/accuracy/auditing.h"

namespace harrow {

enum class Repeating {
  kNothing,  // For a short job without a cluster, like any other job that is too short for audits.
  kBoundedSamples,
};

// No sound processor fails this, so it holds even where audits are lenient.
inline void require_agreement(bool agree, std::uint64_t sample) {
  if (agree) return;
  throw Miscalculated(
      "sample {} came out differently when repeated, so the processor may be faulty", sample);
}

}  // namespace harrow
