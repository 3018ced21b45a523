// The tunables of jobs of samples. journal/decisions/samples.md has the measurements.
#pragma once

#include "base/units.h"

namespace harrow::sampling {

// ---- Lanes

// With AVX2, two tiles of so many rows fit the first cache. An operand up to this size is levelled
// at once.
inline constexpr double kTileRows = 512;
// Nothing is levelled within a pass, so its numbers must not have time to leave the doubles' range.
inline constexpr std::size_t kLongestPass = 16;
// For each thread. Beyond this the usual executor is faster, and nothing is compiled.
inline constexpr Bytes kMostLaneBytes = 48 * MiB;
inline constexpr double kMostLaneMultiplyAdds = 1e9;
// A step's loops, and what the compiler holds of it.
inline constexpr Bytes kBytesPerLaneStep = 1024;
// The samples that a thread judges together hold so much, and this for each output.
inline constexpr Bytes kLaneBatchBytes = 256 * KiB, kEvidenceBytes = 512;
// They take about so many flops at most, since a checkpoint and the other threads wait for them.
inline constexpr double kLaneBatchFlops = 2e8;

// For one sample, in a vector of about six.
inline constexpr Seconds kLaneProductTime{0.06e-9};  // Of two real numbers.
inline constexpr Seconds kLaneRowTime{0.1e-9};       // Written.
inline constexpr Seconds kLaneMoveTime{0.3e-9};      // A row that a pass reads or writes.
inline constexpr double kCachedRows = 1 << 14,
                        kUncachedMoves = 5;    // A larger tensor is so much slower.
inline constexpr Seconds kLaneStepTime{6e-9};  // For each tile.
inline constexpr Seconds kLaneLoadTime{3e-9};  // A row of a leaf.
// The arithmetic of a check, against that of the answer.
inline constexpr double kLaneCheckWork = 3.5;

// ---- Samples that the executor takes one by one

// For each run, to store its sum and to weigh it; and for each operation, beyond the cost model's.
inline constexpr Seconds kJudgingTime{100e-6};
inline constexpr Seconds kOperationSetUpTime{2e-6};
// Adding up and weighing holds so many times a sample's result, up to a limit.
inline constexpr double kJudgingCopies = 16, kMostJudgingBytes = 2 * MiB;
// A sample that takes longer is spread over tasks, so that it has checkpoints.
inline constexpr Seconds kLongestWholeSample{4};
// A task's records are synced on three disks, which takes some hundredths of a second.
inline constexpr Seconds kShortSampleRange{0.2};
// Each is a commit in the ledger.
inline constexpr std::uint64_t kMostTasks = 65'536;

// ---- Planning

inline constexpr Bytes kSortingBytes = 16 * MiB;
// Further searches take about so long each, and together this share of the job's time on one
// thread. That is a tenth of it on 32. The real number of threads must not change the plan.
inline constexpr Seconds kSearchTime{0.02}, kSearchTimePerTensor{0.25e-3};
inline constexpr double kSearchShare = 0.003, kMostFurtherSearches = 7;

}  // namespace harrow::sampling
