// The way from the bottom of a stem to the value that its user asked for: every phase, including
// those that only move data, and the layout of each value between them.
#pragma once

#include <vector>

#include "plan/layout/phase_search.h"

namespace harrow::layout {

// What the user of a value needs of it.
struct Demand {
  enum class Kind {
    kAny,         // The program's result.
    kBlockModes,  // These block modes, in any layout. None: replicated.
    kExact,       // These block modes and this layout, with blocks in one piece.
  };
  Kind kind = Kind::kAny;
  Modes block_modes;
  Modes modes;
};

struct Route {
  Modes start_block_modes;
  std::vector<Segment> segments;
  std::vector<Value> results;  // Of each segment.
};

// Takes a value whose longest-lived modes vary fastest.
void put_tile_beside_lanes(Value& value, std::uint64_t lanes);

// Reorders the stem's steps. `start` has its block modes, if those are already decided. The route
// is empty only if the stem has no steps and its start serves the demand as it is.
Route find_route(Stem& stem, const std::optional<Modes>& start, const Demand& demand,
                 const Limits& limits, const GangRates& rates);

}  // namespace harrow::layout
