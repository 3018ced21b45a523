// Writes one member's capture, and restores a member from the captures of a gang of any size
// (docs/formats/capture.md). Where each record lies follows from the plan and the position alone.
#pragma once

#include "execute/checkpoint.h"
#include "execute/context.h"
#include "execute/range_sum.h"

namespace harrow {

// The work that a capture belongs to.
struct CaptureScope {
  Context& context;
  const RangeTask& task;
  const SumLayout& sum_layout;
  RangeSum* sum;  // Of rank 0 alone.
};

Bytes capture_size(const CaptureScope& scope, const Position& position);

// Returns the checksum of all that it wrote.
Checksum write_capture(const CaptureScope& scope, const Position& position, File& file);

// Fills the member's values, and its sum, which must both be empty. Throws Corrupt or Unavailable.
void restore_capture(const CaptureScope& scope, Checkpoint& checkpoint);

}  // namespace harrow
