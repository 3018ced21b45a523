// Decides where a long run of steps exchanges its large tensor, and how that is cut in between.
//
// The large tensor is cut into blocks along some of its modes, the *block modes*. A step can run on
// each block by itself unless it sums one of those. A *phase* is a stretch of such steps, and an
// exchange (an all-to-all) between two phases changes the block modes. The task is like register
// allocation: which modes to hold, and when to swap them.
//
// Take a lattice of six columns, swept left to right and then back. Each step sums the mode of one
// column, and adds a new one in its place. Say that we need two block modes.
//
//      step          1  2  3  4  5  6 | 7  8  9 10 11 12 | 13 14 15 16 ...
//      sums column   a  b  c  d  e  f | f  e  d  c  b  a | a  b  c  d
//      block modes   e f ------> a b -------------> e f -------------->
//
// Columns e and f serve until step 4. The new modes of a and b then serve until step 10, across the
// end of the row, and so on: one exchange for each row. Sweeping every row from the left would take
// one for every four steps, which is why the order search prefers sweeps that turn (order/beam.h).
//
// The longest phase is not always the best, though. The tensor is four times smaller at the end of
// a row than in the middle, so an early exchange can be a cheap one. And an exchange that replaces
// only the last block modes sends little, since neighbouring blocks have the same owner.
//
// So this is a shortest path. Its vertices are the places between steps, and each edge is a phase,
// which costs its exchange, its pass over memory, and its arithmetic on the fullest member. From
// each place it tries
//
//   - no block modes, if the tensor is small enough for every member to hold;
//   - the block modes that it came with, which need no exchange;
//   - for each place that a phase could reach, the modes that live longest (block_modes.h).
//
// What an exchange costs depends on the block modes before it, so the cheapest way to a place may
// not be the best one to go on from. Each place therefore remembers the Limits::ways cheapest ways
// that end with different block modes: the search is a beam, and is not exact.
#pragma once

#include <optional>
#include <vector>

#include "plan/cost/gang_rates.h"
#include "plan/layout/limits.h"
#include "plan/layout/stem.h"

namespace harrow::layout {

struct Segment {
  std::uint32_t begin = 0;
  std::uint32_t end = 0;
  Modes block_modes;
  bool ends_in_valley = false;  // Only so that a checkpoint can be taken where the tensor is small.
};

// The block modes that a stem's two ends must have, where they are not free.
struct StemEnds {
  std::optional<Modes> start;
  std::optional<Modes> finish;
};

// The segments cover all the steps. A segment has a block mode that its input lacks only if that
// input is replicated: after a segment without block modes, or as a free start within
// `limits.operand`.
std::vector<Segment> find_phases(const Stem& stem, const StemEnds& ends, const Limits& limits,
                                 const GangRates& rates);

}  // namespace harrow::layout
