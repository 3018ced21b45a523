// Small slices side by side, on one node of many threads.
//
// Such a node has several pools, each with threads of its own. It works through a range in
// *batches*. In each, every pool computes a few consecutive slices and holds their results back.
// These are then added in the order of their slices. So the sum has the same bits however many
// pools there are, and whichever ends first.
//
// With three pools, and slices that share work in periods of 4, the slices from 2 to 23 might go:
//
//     batch 1:  2-3    4-7    8-11
//     batch 2:  12-15  16-19  20-23
//
// The last column is the member's own pool. After a batch, that pool is in the same state as if it
// had done all the slices itself. So a checkpoint is taken from it alone, and any gang can resume
// from that.
#pragma once

#include <vector>

#include "execute/context.h"
#include "execute/range_sum.h"

namespace harrow {

// Cuts the next batch from the start of `remaining`: a stretch for each of at most so many pools.
std::vector<SliceRange> next_batch(const Program& program, SliceRange remaining, unsigned pools);

// The results of a stretch's slices but the last, which stays in its pool.
class HeldResults {
 public:
  // Copies the result that `context` has just made.
  void hold(Context& context);

  // Adds them, as the slices from `first_slice` on, and lets them go.
  void add_to(RangeSum& sum, Context& context, const SumLayout& layout, std::uint64_t first_slice);

 private:
  std::vector<std::byte> elements_;
  std::vector<Magnitude> magnitudes_;
};

}  // namespace harrow
