// The sizes and times of the repair of files. None bears on what is safe to record.
#pragma once

#include "base/units.h"

namespace harrow::repair {

// The most endangered files that are held in memory, at about 500 bytes each.
inline constexpr std::size_t kBacklogFiles = 2048;

// Read from the ledger, and written to it, at once.
inline constexpr std::size_t kFilesPerPage = 256;
inline constexpr std::size_t kMovesPerCommit = 256;
// Inventories of a cluster that does not change are this far apart for each of its nodes.
inline constexpr Seconds kInventoryGapPerNode{0.02};

// How often the ledger is told how far the scrub has come. A successor repeats that much of it.
inline constexpr Seconds kScrubRecordPeriod{60};

// Copying or checking a file takes about as long as moving this much more.
inline constexpr Bytes kWeightOfAFile = 1 * MiB;
// A node is given files of this weight at a time, or one that is heavier.
inline constexpr Bytes kBatchWeight = 64 * kWeightOfAFile;

// After its n-th failure a file waits n times this long, up to kMostRetrySteps times. The longer
// step is for files that are only badly placed, and for those of which no copy is known.
inline constexpr Seconds kRetryStep{0.1};
inline constexpr Seconds kIdleRetryStep{10};
inline constexpr unsigned kMostRetrySteps = 60;
// After so many failures any place is better than none, and other files go first.
inline constexpr unsigned kFailuresToLowerDemands = 3;
// The nodes that last failed to take a file are its last choice.
inline constexpr std::size_t kRememberedFailures = 16;

// A holder that has not said for this long which copies it has counts as gone.
inline constexpr Seconds kLongestHolderSilence{20};

}  // namespace harrow::repair
