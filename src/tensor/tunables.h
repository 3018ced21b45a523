// The tunables of src/tensor. The measurements behind them are in journal/decisions/kernels.md and
// journal/decisions/one-kernel.md.
#pragma once

#include <cstdint>

namespace harrow {

// A row is one cache line, and one AVX-512 vector. The same on every processor, so that plans and
// workspaces are too.
inline constexpr std::uint64_t kRowBytes = 64;

// With fewer elements than this for the lanes, another kind of pass is better.
inline constexpr std::uint64_t kLeastLanes = 4;

// Rows in a tile. A thread has two tiles, which should stay in its L2 cache. Beyond the second
// number they do not on every processor, and the steps are taken to run at this share of their
// speed.
inline constexpr std::uint64_t kTileRows = 8192, kCachedTileRows = 4096;
inline constexpr double kSpeedBeyondCache = 0.9;

// A smaller tile takes in spectators up to this many rows, to spread the cost of starting one.
inline constexpr std::uint64_t kFilledTileRows = 1024;

// Rows in a chunk. A thread has two chunks, which should stay in its L1 cache. Modes of 2 do best
// with 256 rows, but modes of 3 do better with 486 than with 162.
inline constexpr std::uint64_t kChunkRows = 500;

// Each element of an operand is used for at least this many rows of a chunk, if the tile has them.
inline constexpr std::uint64_t kChunkGroups = 4;

// Modes that cannot fill the lanes evenly should fill them so many times, so that few rows
// straddle.
inline constexpr std::uint64_t kRaggedLaneRows = 8;

// Wide rows pay if they keep this share as many of their lanes busy as plain rows would.
inline constexpr double kLeastUseOfWideRows = 0.8;

// Smaller squares of rows and lanes are not worth transposing. A row in more runs of neighbouring
// lanes than this moves faster element by element.
inline constexpr std::uint64_t kLeastSide = 4, kMostRuns = 2;

// The most cache lines that are requested ahead of one chunk's copy.
inline constexpr std::uint64_t kMostLinesAhead = 1024;

// A tensor of up to this size stays in the L2 cache from one pass to the next.
inline constexpr std::uint64_t kCachedBytes = 256 * 1024;

// A pass writes a tensor of this size past the caches, which spares reading its lines first.
inline constexpr std::uint64_t kStreamedBytes = 1500 * 1024;

// Elements of all the operands of one tile pass, which share the cache with the tiles.
inline constexpr std::uint64_t kTileOperandElements = 16384;

// The most terms, and the most columns, of a step in a tile. This bounds the tables.
inline constexpr std::uint64_t kMostTileExtent = 512;

// Steps in one pass. Each has a record on the stack.
inline constexpr std::size_t kStepsPerPass = 64;

// The steps of a pass before its last may enlarge a tile's norm by at most this power of two, so
// that its squares cannot overflow.
inline constexpr double kMostGrowthLog2 = 32;

// A check in doubles keeps a tensor's largest element at this power of two, and not at 1. The noise
// that stands for its underflows is then 2^86 below the least number that the answer can hold. It
// cannot be much higher: sums of products of two such elements are squared.
inline constexpr std::int64_t kCheckLevelLog2 = 200;

// The input of a pass is not levelled if its largest element is within this power of two of level.
inline constexpr std::int64_t kNearlyLevelLog2 = 8;

// A tile is weighed step by step if its squares exceed those of all weighed tiles by this factor.
inline constexpr double kHeavierTile = 4;

// The panels of a step with a large operand: groups of lanes, columns and terms. They fill 1.1 MiB.
inline constexpr std::uint64_t kPanelGroups = 64, kPanelColumns = 192, kPanelInner = 96;

// Each slab of a panel packs the columns again, which costs as much as multiplying so many groups.
inline constexpr std::uint64_t kLeastSlabGroups = 16;

// Below this many multiply-adds, plain loops finish before a tile has been set up.
inline constexpr double kDirectMultiplyAdds = 128;

// Multiply-adds that are worth waking one more thread for: about 30 microseconds.
inline constexpr double kMultiplyAddsPerThread = 1 << 18;

// Rows in a tile or a panel, below which it is not cut smaller to occupy more threads.
inline constexpr std::uint64_t kRowsPerThread = 2048;

// A matrix product packs its right operand in panels of at most this inner extent and this many
// bytes, which stay in the L2 cache while six rows of the left operand stay in the L1.
inline constexpr std::uint64_t kProductDepth = 192, kProductPanelBytes = 576 * 1024;

// A matrix product takes three real multiplications for a complex one only in sums of at least this
// many terms, and only if the smaller parts of the numbers add up to this share of the larger
// parts: see simd/product.h. With random phases the share is 0.41.
inline constexpr std::uint64_t kLeastTermsForThree = 48;
inline constexpr double kLeastMixing = 0.125;

// A pass takes three only for a step of at least these sizes. Preparing an element of the operand
// must be repaid by the rows, and finding a row's differences by the columns. The most terms keep
// those differences to 16 KiB of the stack.
inline constexpr std::uint64_t kLeastRowsForThree = 64, kLeastColumnsForThree = 4;
inline constexpr std::uint64_t kLeastRowTermsForThree = 4, kMostRowTermsForThree = 128;

// A plain sum can drop small terms, by half a last place each.
// So the answer adds at most kPlainTerms plainly, unless all but that many of its
// terms are within 2^24 of the largest: unless each factor has few numbers that are kLopsided times
// smaller than its largest. A check in doubles must drop nothing, and allows no such number. Its
// ratio keeps each term 2^7 last places of a sum of kMostTileExtent, so that a gauge of 1/64
// changes how it rounds: see journal/bugs/N990-small-terms-round-one-way.md.
inline constexpr std::size_t kPlainTerms = 16;
// Or it adds them in stretches, such that no sum drops more numbers than one of 16 times 16 does.
inline constexpr std::size_t kMostDropped = 2 * (kPlainTerms - 1);
inline constexpr double kLopsided = 0x1p12, kLopsidedInChecks = 0x1p18;

// A lifted sum (lift.h) runs between this and twice this many times too small. With less, it would
// drop larger terms. With more, a row of tiny terms would all be rounded alike, and add up their
// noise.
inline constexpr double kLeastLift = 0x1p28;

// Lifting takes one more operation for each use of a row, and screening the row takes about three.
// So rows are screened only if each has more uses than this, and if the matrix leaves them a spread
// that they may well keep to. Their first few lines are screened by themselves.
inline constexpr std::size_t kMostUsesOfUnscreenedRow = 3, kFirstScreenedLines = 32;
inline constexpr int kLeastRoomForRows = 14;

// A step of at least so many multiply-adds gets generated kernels. Each thread keeps them in this
// much memory.
inline constexpr double kLeastGeneratedMultiplyAdds = 1 << 15;
inline constexpr std::uint64_t kKernelBytesPerThread = 256 * 1024;

// From here on, leaving out half of a step's terms repays generating a kernel for it alone.
inline constexpr double kLeastSparseMultiplyAdds = 1 << 18;

// For amplification.h, in bits. One round of the kind that can shrink a sector has 45 or more.
// The gentle count takes what each step has beyond the usual, and falls where it has less: a ground
// state with D = 5 gains 0.7 bits a step on average, and up to 7 in one.
inline constexpr double kUsualGentleBits = 1.5, kSuspectGentleBits = 64;
// The steep count forgets slowly. One cancellation alone shrinks nothing, however deep it is.
inline constexpr double kLeastSteepBits = 8, kMostSteepBits = 48, kSuspectSteepBits = 64;
inline constexpr double kForgottenSteepBits = 1.0 / 32;
// Lanes know only the largest elements. They count what each step has beyond this, as steep.
inline constexpr double kUsualBitsInLanes = 2;

// A tensor is copied faster if it has at most so many parts, whose addresses are on the stack.
inline constexpr std::size_t kMostAddressedParts = 512;

// The cost model, in multiply-adds of complex doubles at zgemm's speed. Fitted to tensor_run_perf
// and to the phases of real plans, with AVX-512.
inline constexpr double kCostOfRowTerm = 2;    // A row times a real number; a complex one is two.
inline constexpr double kCostOfTileRow = 3;    // Reading or writing it in one step.
inline constexpr double kCostOfPanelRow = 30;  // Copying it into or out of a panel.
inline constexpr double kCostOfPassRow = 80;   // Writing it after a pass, and reading it again.
inline constexpr double kCostOfPackedElement = 14;  // Copying it from an operand.
inline constexpr double kCostOfDirectTerm = 20;     // One multiply-add without SIMD.
inline constexpr double kCostOfStep = 1000;         // Bookkeeping.

}  // namespace harrow
