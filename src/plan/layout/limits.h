// The sizes that shape one candidate program. lay_out() tries several and keeps the fastest.
#pragma once

#include <algorithm>

#include "plan/layout/problem.h"

namespace harrow::layout {

// All in elements, or counts. They are aims: a step that cannot meet them still gets a correct
// layout, and the memory bound is worked out from the finished program.
struct Limits {
  double block = 0;        // Of a block, anywhere in a run.
  double whole = 0;        // The same for a running tensor that is replicated.
  double small_block = 0;  // Blocks are not cut below this for parallelism alone.
  double operand = 0;      // A step whose smaller side exceeds this is a multiply.
  double window = 0;       // Of the operand blocks that a multiply receives at once.
  double blocks = 1;       // So many keep the gang evenly busy.
  double pieces = 0;       // In one exchange, over the whole gang.
  double spare = 0;        // Over the whole gang: memory that may be spent to save traffic.
  double kept = 0;         // Of all the slice-invariant values that are kept.
  unsigned lanes = 1;      // Of a wide row, of two cache lines.
  unsigned threads = 1;    // That work on one slice.
  unsigned ways = 1;       // That the search for phases remembers to each place.
  // Where phases stop because the tensor is narrow: nowhere, now and then, often enough for every
  // checkpoint, or wherever they can, for the snapshots of a backward sweep.
  enum class Valleys { kNone, kFew, kSome, kAll } valleys = Valleys::kNone;
  // Whether multiplies take enough of the time to be tuned. If not, they get the least memory.
  bool multiplies_matter = false;
  double product_block = 0;  // Of a block of a multiply.
  bool aligned = false;      // Whether the job will run on the very gang that it is shaped for.

  // Of a tensor of so many elements. Balance may ask for smaller blocks than memory does.
  double usual_block(double elements) const {
    return std::min(block, std::max(small_block, elements / blocks));
  }
};

// Those to try first with blocks of this size.
Limits limits_for(const Problem& problem, Rank gang_size, double block, double kept);

// The block size to start from: a power of 2.
double largest_block(const Problem& problem, Rank gang_size);

// The most that Limits::spare may be.
double spare_elements(const Problem& problem, Rank gang_size);

// Whether a full node would take so long to read its part back that every checkpoint needs a
// valley.
bool restores_slowly(const Problem& problem);

}  // namespace harrow::layout
