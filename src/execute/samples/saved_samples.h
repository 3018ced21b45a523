// The capture of a task of whole samples: which of them are done, and their records
// (docs/formats/capture.md). Threads finish samples out of order, so those may have gaps.
#pragma once

#include <vector>

#include "execute/executor.h"
#include "execute/samples/records.h"

namespace harrow {

struct DoneSamples {
  std::vector<SliceRange> ranges;  // Ascending.
  Checksum fingerprint = 0;        // Of their records.
};

std::uint64_t count_samples(const std::vector<SliceRange>& ranges);

// The samples of `all` that are in none of the disjoint ranges `some`, in ascending order.
std::vector<SliceRange> other_samples(SliceRange all, std::vector<SliceRange> some);

// Where a task would be if it had done so many of its samples in order, and at least one.
Position position_after(const Plan& plan, SliceRange task, std::uint64_t done);

// Hands a capture to the supervisor, if that has the room, and returns its size.
// Throws Corrupt if this node's disk has damaged the records.
Bytes save_samples(const Plan& plan, const DoneSamples& done, const RecordFile& records,
                   Supervisor& supervisor);

// Writes the saved records. Throws CheckpointDamaged or Unavailable.
DoneSamples restore_samples(const Plan& plan, Checkpoint& checkpoint, RecordFile& records);

}  // namespace harrow
