// Figures of padding, the memory bound and the cost model that do not depend on the cluster.
#pragma once

#include "base/units.h"

namespace harrow {

// A larger prime factor is padded away: as a mode it would make blocks too coarse to fit or share.
inline constexpr std::uint64_t kLargestPrime = 64;
// Padding aims at these primes, which costs at most 8% of an index.
inline constexpr std::uint64_t kLargestPaddingPrime = 7;

// Held back from a node's cap for one planning or upload at a time; but at least a 64th of the
// cap, and at most a quarter.
inline constexpr Bytes kPlanningReserve = 10 * MiB;

// A node's threads, HTTP server, ledger client and store buffers, even if it is also the allocator
// of 1,000 nodes. See journal/decisions/layouts.md.
inline constexpr Bytes kProcessBytes = 7904 * KiB;
// The tables of the current run.
inline constexpr Bytes kRunTableBytes = 256 * KiB;
// Those of the runs that a Gradient keeps from one block to the next.
inline constexpr Bytes kGradientTableBytes = 2 * MiB;
// The shapes of its runs and products, for the longest phase.
inline constexpr Bytes kGradientShapeBytes = 512 * KiB;
// Buffers for leaves, captures and sums.
inline constexpr Bytes kFileBufferBytes = 512 * KiB;
// A member sends and restores a checkpoint in one *stream*, a thread with its buffers, for each two
// of its compute threads and for each so many bytes of its blocks, up to the most. One stream moves
// about 1 GB/s. A smaller member has one with small buffers, which kProcessBytes covers.
inline constexpr Bytes kBlockBytesPerStream = 1 * GiB;
inline constexpr unsigned kMostStreams = 16;
inline constexpr Bytes kStreamBytes = 12 * MiB;
// A checkpoint pins at most one piece for each so many bytes of blocks, and copies any others at
// once. Its record of a pinned piece takes so much.
inline constexpr Bytes kBlockBytesPerPin = 32 * KiB;
inline constexpr Bytes kPinRecordBytes = 160;
// Slices that run side by side each keep this much of their results until it is their turn to add.
inline constexpr Bytes kHeldResultBytes = 256 * KiB;
// Adding up a job holds this much for each reading or environment: what three runs say of it, the
// evidence and the verdict. Up to 900 bytes were measured, with two runs in hand.
inline constexpr Bytes kAddedOutputBytes = 1280;
// A compute thread's stack, as far as it is touched, and its generated kernels.
inline constexpr Bytes kThreadBytes = 352 * KiB;
// The executor's and the transport's records of one piece.
inline constexpr Bytes kPieceRecordBytes = 128;
// A send that waits for its receive takes as much as so many of those.
inline constexpr std::uint64_t kRecordsPerSend = 2;
// A multiply asks for at most so many operand blocks beyond those of its round, however small.
inline constexpr std::uint64_t kMostBlocksAhead = 256;
// For each block of its result, a multiply keeps records of the block, of its product and of the
// two operand blocks that it needs. Together those take as much as so many records of a piece.
inline constexpr std::uint64_t kRecordsPerProduct = 8;

// Bounds the planner's memory of what runs cost, at 64 bytes each.
inline constexpr std::size_t kMostKnownRuns = 4096;

// After a failure, a job has this long to complete a step from its checkpoint (promise 4).
inline constexpr Seconds kPromisedResumeTime{60};
// Of that, what passes before a new gang forms: a paused coordinator's lease, and a new loan.
inline constexpr Seconds kFailureNoticeTime{15};
// Of the rest, the plan may spend half on computing snapshots again. The other half is for
// restoring, for a step, and for a gang that is slower than predicted.
inline constexpr Seconds kMostRemakeTime = (kPromisedResumeTime - kFailureNoticeTime) / 2;
// One stream moves no more than this many bytes of a checkpoint in a second, however fast the disk
// and the link. From store_capture_store_perf.
inline constexpr double kStreamRate = 1e9;
// Of the slower of those two, what a gang's slowest member reaches. See
// journal/decisions/checkpoint-speed.md.
inline constexpr double kCheckpointEfficiency = 0.6;

// Places for a checkpoint are about this far apart, unless writing one takes longer.
inline constexpr Seconds kMarkInterval{0.2};
// Where the disks are small, a job may go without a checkpoint for this share of its time, but for
// no longer than this. Beyond that it gets more nodes, or a warning.
inline constexpr double kMostUnsavedShare = 0.25;
inline constexpr Seconds kMostUnsavedTime{600};

// Calls into the kernel and wake-ups at both ends.
inline constexpr Seconds kMessageTime{20e-6};
// So an exchange gathers pieces from several blocks into messages of up to this size. But
// a member sends at least so many in turn, so that some leave while it is still computing,
// unless they would then be under half that size.
inline constexpr double kMessageBytes = 128 * KiB;
inline constexpr double kLeastMessages = 2;
// Allocating a piece, and its exponent.
inline constexpr Seconds kPieceTime{0.5e-6};
// Members wait for the slowest one's last message.
inline constexpr Seconds kExchangeLatency{300e-6};
// Between hosts, an exchange and the vote after it delay a gang by so many of the survey's
// meetings. See journal/decisions/gangs-that-wait.md.
inline constexpr double kMeetingsPerExchange = 4;
// Of any operation, of each run on a block, and of each step in it, however small.
inline constexpr Seconds kOperationTime{1e-6};
inline constexpr Seconds kRunTime{1e-6};
inline constexpr Seconds kRunStepTime{0.2e-6};
// A step of a Gradient is a run forward, one backward, and a product.
inline constexpr double kRunsPerGradientStep = 3;
// Adding an adjoint to its environment, which is done one element at a time.
inline constexpr Seconds kCollectTime{10e-6};
inline constexpr Seconds kCollectTimePerElement{20e-9};
// Threads that share a pass are woken for it, and wait for the last of them at its end. That takes
// this long for each doubling of their number. Data that moves between their caches also slows them
// by this factor. A pass has about so many steps. See journal/decisions/threads.md.
inline constexpr Seconds kSharedPassTime{20e-6};
inline constexpr double kSharingSlowdown = 1.15, kStepsInPass = 4;
// Every member connects to every other, and fetches the job's files.
inline constexpr Seconds kFormingTimePerMember{2e-3};
// From the first loan to the result in the ledger, besides the gang's own time.
inline constexpr Seconds kJobTime{0.2};
// The peers that a member awaits at once, as GangStatus::waits shows them: in an exchange at least
// so many, and in a multiply this share of the owners that its window asks.
inline constexpr double kLeastBusyLinks = 1.6, kBusyShareOfOwners = 0.8;
// A block product packs its right operand, reads and writes its sum, and packs its left operand,
// which cost as much as so many more rows, inner steps and columns. From
// tensor_matrix_product_perf, and from checked runs, which also measure each sum.
inline constexpr double kRampRows = 12, kRampInner = 16, kRampColumns = 1;

}  // namespace harrow
