// Figures that steer the layout stage. None of them affects a result. Sizes in elements were
// chosen for complex doubles, of 16 bytes.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/units.h"

namespace harrow::layout {

// Counts of elements and slices are 64-bit, with room for bytes and sums.
inline constexpr double kMostElements = 0x1p56;

// Blocks are not cut below this for parallelism alone: each costs microseconds to set up.
inline constexpr double kSmallBlockElements = 4096;
// Nor below this for memory, since their records would outweigh what is saved.
inline constexpr double kLeastBlockElements = 256;
// With this many blocks each, the busiest thread has at most an eighth more than the mean.
inline constexpr double kBlocksPerThread = 8;
// Threads that each take whole blocks may use this share of a node's pool for that.
inline constexpr double kThreadsShareOfPool = 0.25;
// A sliced job's caches get this share of the memory that a slice has. The least holds the whole
// program of 800 tensors, and no tensor needs more than about the last figure.
inline constexpr double kCachesShareOfPool = 1.0 / 64;
inline constexpr Bytes kLeastCacheBytes = 1 * MiB, kMostCacheBytesPerTensor = 8 * KiB;
// A gang of one has no exchanges to save, so larger blocks would only enlarge its workspace.
inline constexpr double kLoneBlockElementsPerThread = 0x1p18;
// A tensor too large for any machine is still planned, in at most about so many blocks.
inline constexpr double kMostBlocks = 0x1p20;
// In a gang, a replicated running tensor is at most this share of a block. Its input and its result
// have places of their own, which would otherwise take memory from the blocks for the whole job.
inline constexpr double kWholeShareOfBlock = 0.25;
// A piece of 8 KiB is 64 times its record, and still streams at memory speed.
inline constexpr double kSmallPieceElements = 512;
// However small the pieces get, a block may be cut in so many: a second exchange would cost more.
inline constexpr double kPiecesAlwaysAllowed = 16;
// The pool counts as full while it holds this share of the widest tensor. It then has no large
// holes, and no room for the three tensors of a multiply.
inline constexpr double kFullShare = 0.5;
// To fit those holes, a piece is cut only if it is over the first size, and not below the second:
// smaller pieces would cost more to keep track of than to copy.
inline constexpr double kUncutPieceElements = 1024, kLeastCutElements = 256;

// A replicated operand may be this many blocks large. Beyond it, each block would read more of the
// operand than of itself by too much, and a multiply is better.
inline constexpr double kOperandBlocks = 4;
// One of so many elements, or 1 MiB, is not worth a multiply to save its memory.
inline constexpr double kCheapOperandElements = 0x1p16;
// The search gives a multiply's window so many blocks at first, and halves it down to the least.
inline constexpr double kWindowBlocks = 8, kLeastWindowBlocks = 2;
// But each size means building the whole program again, so multiplies are not tuned if they are
// less than this share of the work, with so many multiply-adds for each element that they send.
inline constexpr double kMinorShareOfMultiplies = 0.1, kWorkOfSentElement = 80;
// Their blocks are then at most this share of the pool, or their window and workspace would make
// the whole job choose small blocks, and so more exchanges.
inline constexpr double kMinorProductShare = 1.0 / 64;
// Without a cluster the plan is made for one thread, however many then share a product. Each packs
// the whole right block, which only many rows repay. So blocks of products are so many times
// larger.
inline constexpr double kSharedProductBlocks = 16;
// Idle memory doubles a window so many times, while the job still fits this share of its gang.
inline constexpr int kWindowDoublings = 3;
inline constexpr double kWidenedShareOfGang = 0.5;
// Copies of a multiply's result, which save traffic, may take this share of the gang's memory.
inline constexpr double kSpareShareOfMemory = 0.5;
// Each round lists the operand blocks of its group, so a group has no more result blocks than this.
inline constexpr double kMostGroupBlocks = 1024;
// zgemm falls off below about this inner extent.
inline constexpr double kThinInnerExtent = 64;
// Splitting a multiply's inner extent costs a pass and an exchange of the result. So that extent
// must be kSplitRatio times as long as the others while there are fewer blocks than members, and
// kFineSplitRatio times after that.
inline constexpr double kSplitRatio = 2, kFineSplitRatio = 16;

// Bounds a run's tables, and the distance between places for a checkpoint.
inline constexpr std::size_t kMostPhaseSteps = 96;
// A phase's operands are all live at once. They may always have this many elements together.
inline constexpr double kPhaseOperandElements = 0x1p15;
// A phase that ends where the tensor does not fit counts as so many more passes over it.
inline constexpr double kPassesForOverflow = 1e4;
// Steps are ordered so that several in a row touch at most this much: a tile without its lanes.
inline constexpr double kTileElements = 0x1p12;
// Steps that widen a tensor are moved only with those that narrow it again, up to so many in all.
inline constexpr std::size_t kMostBundledSteps = 6;
// Each stretch of commuting steps is grown so many times, with prices raised by up to this factor,
// from among so many of the earliest steps that are ready.
inline constexpr int kStretchAttempts = 12;
inline constexpr double kStretchNoise = 4;
inline constexpr std::size_t kMostReadySteps = 32;

// Up to this size, which of two tensors absorbs the other matters less than a long stem.
inline constexpr double kTinyElements = 256;
// A subtree nests deeply if making operands last would take this many times the memory it needs.
inline constexpr double kDeepNesting = 4;
// A leaf this small is read in any order at no cost. A larger one is read in the file's order.
inline constexpr double kSmallLeafElements = 4096;
// Replicated values below this size have their own region, so that they fragment only that.
inline constexpr std::uint64_t kSmallValueElements = 1024;

// The largest gang that a refusal will suggest.
inline constexpr std::uint32_t kMostNodes = 1 << 24;

// For a first guess at a node's pool: the decoded plan of 4,000 tensors, and a floor.
inline constexpr Bytes kTypicalPlanBytes = 2 * MiB;
inline constexpr Bytes kLeastPoolBytes = 256 * KiB;
// A gang needs about this much more memory than its tensors: workspace, window, uneven shares.
inline constexpr double kMemorySlack = 1.2;
// A tensor this small stays in cache, so one node gains nothing by cutting it into blocks.
inline constexpr double kCacheElements = 0x1p15;
// A program that needs so many times a node's memory needs it for its tensors. Its workspace and
// windows, which smaller blocks would shrink, are a few blocks of at most a quarter of that memory.
inline constexpr double kFarShortfall = 6;
// The search for a block size ends after so many in a row that were not better by this factor.
inline constexpr int kBlockSizeFailures = 2;
inline constexpr double kWorthwhileGain = 1.002;
// Or after one that was worse by this factor.
inline constexpr double kClearLoss = 1.03;

// Building and scoring a program takes about so long. After so many, the search ends once it has
// taken this share of the job's time.
inline constexpr Seconds kBuildTimePerTensor{10e-6};
inline constexpr std::size_t kOrdinaryBuilds = 12;
inline constexpr double kBuildShareOfRun = 0.25;

// The best block size is tried once more, with a search for phases that remembers so many ways.
inline constexpr unsigned kThoroughWays = 8;
// The allocator makes a gang up to this much larger to align it: see schedule::kMostAlignment.
inline constexpr double kMostGrowthToAlign = 1.125;
// A program for an aligned gang alone must gain the first factor, and cannot gain the second. See
// journal/decisions/fewer-pieces.md.
inline constexpr double kLeastGainOfAligning = 1.02, kMostGainOfAligning = 1.1;

// A member is worth adding to a gang if it gets this much work; forming a gang takes about as long.
inline constexpr Seconds kWorkPerMember{0.1};
// The gang chosen is the smallest whose time is within this factor of the best.
inline constexpr double kGangSlack = 1.02;
// A layout that needs twice the nodes must be up to a fifth faster, since other jobs want them too.
// That counts for less and less as it needs less than this share of the cluster.
inline constexpr double kNodesExponent = 0.3, kNegligibleShare = 0.125;
// A multiply's memory buys less traffic, which other jobs gain from too. It is charged less for it.
inline constexpr double kMultiplyNodesExponent = 0.1;
// A layout should leave room for the two failures that the cluster promises to survive. Its time
// counts this many times over for each one that would pause the job.
inline constexpr std::uint32_t kSpareNodes = 2;
inline constexpr double kMissingSparePenalty = 1.5;
// A large cluster may have one node in so many away for repair. A job that asked for more nodes to
// resume sooner would then not resume at all.
inline constexpr std::uint32_t kNodesPerAbsentOne = 32;

// Reuse between slices counts work in multiply-adds: for an element that a step writes, for one
// that goes through memory because a phase is cut, and for setting up a step or a load.
inline constexpr double kWorkOfElement = 4, kWorkOfCutElement = 12, kWorkOfOperation = 4000;
// One more mode lengthens the periods if it spares this share of the work, up to so many slices.
inline constexpr double kWorthwhileReuse = 0.004;
inline constexpr std::uint64_t kMostPeriod = 256;

// If a full node takes this long to read its part back, checkpoints get places of their own, inside
// phases, where the tensor is at most this share of what it is at their ends. Each costs a pass.
inline constexpr Seconds kSlowRestore{5};
inline constexpr double kValleyShare = 0.5;
// Other large tensors get a few valleys, for when nodes fail often. Each adds 5% to its phase, so
// they are this many phases and this far apart, and only in a stem that lasts this long. See
// journal/decisions/preemption.md.
inline constexpr Bytes kLeastBytesForValleys = 128 * MiB;
inline constexpr unsigned kPhasesPerValley = 4;
inline constexpr Seconds kTimePerValley{2};
inline constexpr Seconds kLeastStemForValleys = 5 * kTimePerValley;

// A range is what a failure can cost, and each is a commit in the ledger.
inline constexpr Seconds kLongRange{2};
inline constexpr Seconds kShortRange{0.05};
inline constexpr double kRangesPerGang = 8;
inline constexpr double kRangesAlwaysAllowed = 16;
inline constexpr double kMostRanges = 4096;
// All the ranges' sums are stored three times and added up by one node. Beyond this size in all,
// there are only as many as it pays to have gangs.
inline constexpr Bytes kCheapSumBytes = 256 * MiB;

}  // namespace harrow::layout
