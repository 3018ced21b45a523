// Takes one member's capture, and restores a member from the captures of a gang of any size
// (docs/formats/capture.md). Where each record lies follows from the plan and the position alone.
#pragma once

#include <set>

#include "base/error.h"
#include "execute/checkpoint.h"
#include "execute/context.h"
#include "execute/range_sum.h"

namespace harrow {

// The bytes that were read of a checkpoint are not those that were captured.
class CheckpointDamaged : public Corrupt {
 public:
  using Corrupt::Corrupt;
};

// The work that a capture belongs to.
struct CaptureScope {
  Context& context;
  const RangeTask& task;
  const SumLayout& sum_layout;
  RangeSum* sum;  // Of rank 0 alone.
};

// Of this member's capture, cut as its supervisor wishes. Some may be empty.
std::vector<Bytes> section_sizes(const CaptureScope& scope, const Position& position);

// Whether all of this member's capture can be pinned, so that none of it has to be written.
bool can_stay_in_memory(const CaptureScope& scope, const Position& position);

// `files` have those sizes. The gang may go on at once: whatever changes a piece in place waits
// for that piece alone (Allocation::writable).
std::unique_ptr<CaptureImage> take_capture(const CaptureScope& scope, const Position& position,
                                           std::vector<File> files);

// Fills the member's values, and its sum, which must both be empty. A gang that computes snapshots
// again (plan/backward/remaking.h) takes each value only when it needs it, and the rest at the end.
// Throws Corrupt or Unavailable.
class Restorer {
 public:
  Restorer(const CaptureScope& scope, Checkpoint& checkpoint);

  // Skips any that the checkpoint lacks, or that have been restored already.
  void restore(std::span<const ValueId> values);
  void restore_rest();

 private:
  const CaptureScope scope_;
  Checkpoint& checkpoint_;
  std::set<ValueId> rest_;
};

}  // namespace harrow
