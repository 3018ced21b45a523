// Groups the passes of a stem into phases, and chooses the legs by which each cuts the tensor.
//
// Legs are kept in the order in which they will be needed, as far as a pass can arrange that, so
// that a pass reads whole rows. Those that live longest are cut. Cutting more of them pads less,
// but ends the phase sooner. Each phase takes the cut that wastes least for its work.
#pragma once

#include "plan/cost/gang_rates.h"
#include "plan/sectors/passes.h"

namespace harrow::sectors {

// Of a large tensor's allowed entries, roughly.
inline double kept_share(const ChargeTable& charges) {
  return charges.images.empty() ? 1 : 0.5;
}

struct PlannedPhase {
  SectorPhase phase;  // Its workspace and its tables are estimates.
  std::vector<std::uint32_t> steps;
  std::uint64_t piece_elements = 0;  // Of its output.
  bool is_pinned = false;            // Its output's legs must keep their order.
};

// The widest tensor gets so many blocks. Others get fewer if they would be under `small_block`.
struct Blocking {
  std::uint32_t blocks = 1;
  double small_block = 1;
  bool keeps_tapes = false;  // For a backward sweep.
};

// The first phase's input and the last one's output are whole. None if a block would be too large.
std::optional<std::vector<PlannedPhase>> plan_phases(const Stem& stem,
                                                     std::span<const PlannedPass> passes,
                                                     Blocking blocking, ElementType element,
                                                     const GangRates& rates);

}  // namespace harrow::sectors
