// Groups the steps of a stem into passes, and counts what each pass stores and multiplies.
//
// A pass takes the next step, and then whichever further ones bring the fewest new legs into its
// tile. A step may overtake those with which it shares no index, unless it enlarges the tensor.
//
// It can also look ahead to the phases. It then *spares* a few legs, on which the fewest steps
// depend, and takes all other steps first. In a circuit that is a whole light cone. Steps may then
// enlarge the tensor out of turn, but never beyond its widest.
#pragma once

#include "plan/sectors/stem.h"
#include "plan/sectors/tunables.h"

namespace harrow::sectors {

// A leg of the running tensor, with the next pass that touches it.
struct LiveLeg {
  SectorLeg leg;
  std::uint32_t next_pass = 0;
};

// A tensor that the program must make in that very layout: see handover/relayout.h.
struct Pin {
  SectorLegs legs;
  Cut written_in, read_in;
};

// The figures are of the whole tensor, with no padding. Sizes are those of the largest slice, and
// work is the mean.
struct PlannedPass {
  std::vector<std::uint32_t> steps;  // Of the stem.
  std::vector<LiveLeg> made;         // The legs that it touches and leaves, the next needed first.
  Charge total = 0;                  // Of its output, as are:
  double elements = 0;
  double tape_rows = 0;  // Of the tensors before each of its steps, in all.
  double multiply_adds = 0;
  double work = 0;                      // As RunCost::weighted_multiply_adds.
  double states = 0;                    // Of the legs that it touches, summed over its steps.
  double most_rows = 0, mean_rows = 0;  // Of a tile at its widest step. The mean is over entries.
  double operand_elements = 0;
  std::size_t spared_legs = 0;
  std::optional<Pin> pin;  // Of its output.
};

struct Sparing {
  double states = 1;  // Of the spared legs.
  // An exchange cannot deal a leg in two ways, so sparing one twice in a row may take two
  // exchanges.
  bool never_twice = false;
};

// The first has only the stem's first step, and is not executed. None if a step is too wide for a
// tile, or if the charges allow no entry at all.
std::optional<std::vector<PlannedPass>> plan_passes(const Network& network, const Stem& stem,
                                                    Sparing sparing = {},
                                                    double tile_states = kTileStates);

// The same, for passes that already have their steps.
std::optional<std::vector<PlannedPass>> count_passes(const Network& network, const Stem& stem,
                                                     std::vector<PlannedPass> passes);

}  // namespace harrow::sectors
