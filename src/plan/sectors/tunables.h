// The tunables of plans for symmetric networks. See journal/decisions/sector-tiles.md.
#pragma once

#include <cstdint>

#include "base/units.h"

namespace harrow::sectors {

// A job of fewer dense flops is left dense.
inline constexpr double kLeastDenseFlops = 1e9;
// A plan in sectors that beats the rough estimate of the dense one by this factor is taken at once.
// So is one that is no slower, and has so many times fewer flops.
inline constexpr double kClearGain = 1.5, kClearGainInFlops = 3;
// A sliced one needs this ratio, since a full search may find ten times fewer flops than a rough
// one.
inline constexpr double kClearGainOfSlices = 10 * kClearGainInFlops;

// A shorter job keeps the orders that a rough search gave it, even if they are uneven.
inline constexpr Seconds kLeastTimeToSearch{0.3};

// A refusal says how many nodes sectors would need, up to this multiple of the cluster's.
inline constexpr std::uint32_t kMostAdvisedGrowth = 64;

// A norm with only Z2 is left to its real form, unless a ket is larger than this.
inline constexpr double kMostElementsOfMergedKet = 128;

// Besides the dense order, so many sweeps are tried, each with up to so many rounds of repairs.
inline constexpr std::size_t kSweeps = 2, kRepairsOfSweep = 2;
// A schedule is even if its tensors add up to so many of the widest, and are on average this share
// of it. A further sweep then gains a few percent at most, which repays its search only in a job of
// this much work, or about three minutes of a core.
inline constexpr double kEvenTensors = 8, kEvenShare = 0.25, kWorkToTryAllSweeps = 5e11;
// A norm of this much work, or about ten seconds of a core, draws up to so many sweeps of its
// sites, until one beats the orders that have no mirror.
inline constexpr double kWorkToSeekMirror = 3e10;
inline constexpr std::uint64_t kMostSweepsOfSites = 4;

// An operand is dense. These bound its elements, the memory and the work of making it, and its
// leaves.
inline constexpr double kOperandElements = 1 << 16, kOperandPeak = 1 << 18,
                        kWorkPerOperandElement = 16;
inline constexpr std::uint32_t kMostLeavesOfOperand = 256;
// So a ket and its bra can each take in this many matrices. Any others are steps of the stem.
inline constexpr std::size_t kMostMatricesOfKet = kMostLeavesOfOperand / 2 - 1;
// The greedy order chooses among so many sites, and must beat the tree's own by this factor.
inline constexpr std::size_t kSitesInView = 128;
inline constexpr double kClearlyCheaper = 1.05;
// For a backward sweep, which stores the tensor after each step, all orders of so many are tried.
inline constexpr std::size_t kReorderedOperands = 4;
// The result is dense too, and every member holds it.
inline constexpr double kMostResultElements = 1 << 20;
// Sizes are counted in 64 bits, and offsets within a block in 32.
inline constexpr double kMostDenseElements = 0x1p60, kMostBlockElements = 0x1p30;

// The dense states of the legs that one pass touches, and those that one step may have at worst.
inline constexpr double kTileStates = 1 << 14, kMostTileStates = 1 << 19;
// A job of so much work, or about a second of a core, tries other tiles too.
inline constexpr double kWorkToTryTiles = 3e9;
// Large ones may have so many rows, if they have no more than kTileRows on average.
inline constexpr double kLargeTileStates[] = {1 << 16, 1 << 18}, kMostRowsOfLargeTile = 24576;
// Small ones are laid out if they multiply the work by at most this, or if nothing else fits.
inline constexpr double kSmallTileStates = 1 << 12, kMostWorkOfSmallTiles = 1.2;
// A smaller tensor has smaller tiles, so that so many states are left for their lanes.
inline constexpr double kSpectatorStates = 512;
// A tile takes in spectators while an average entry's has at most so many rows.
inline constexpr double kFilledRows = 128;
// The sum of a tile's states over the steps of a phase, whose tables take two bytes for each.
inline constexpr double kPhaseStates = 1 << 19;
// The elements of a phase's operands, which are all held at once.
inline constexpr double kPhaseOperandElements = 1 << 19;
// For a backward sweep: the tensors before a phase's steps, in units of the widest one, and by how
// many times the phase's own tables those of its Gradient are larger.
inline constexpr double kTapeTensors = 16, kTablesOfGradient = 2;
// A pass looks for further steps among so many that are ready.
inline constexpr std::size_t kStepsInView = 64;
// It looks so many steps ahead for the legs to spare.
inline constexpr std::size_t kStepsInCone = 512;

// Legs leave the order of their next use if that saves this ratio of stretches and runs, unless
// there are already so few for each entry. See journal/decisions/sector-passes.md.
inline constexpr double kClearlyBetterOrder = 1.1, kFewPiecesPerEntry = 1.0 / 64;

// Slices that only make a job fit may multiply its work by so much. They take the index that is on
// the largest tensors, going by this power of their sizes.
inline constexpr double kMostSlicingOverhead = 32, kSlicingPower = 8;

// A tensor is not cut into blocks smaller than this to keep a gang busy.
inline constexpr double kSmallBlockElements = 1 << 13;
// Programs are ranked by their time, times this power of their memory.
inline constexpr double kMemoryExponent = 0.25;
// On a busy cluster a gang is about so many times the smallest.
inline constexpr double kUsualGangOverFewest = 1.5;
// Once that is worse by this ratio than with fewer blocks, more will not help.
inline constexpr double kClearlyTooManyBlocks = 1.1;
// Out of patience, a job that does not fit with so many times the fewest blocks is given up.
inline constexpr double kLateGrowthOfBlocks = 8;
// Light cones differ little in time, and are also ranked by this power of what they send.
inline constexpr double kTrafficExponent = 0.25;
// An exchange has the square of so many pieces.
inline constexpr std::uint32_t kMostBlocks = 1 << 14;
// The legs of a cut have at most so many states for each block, or in all if that is more. They
// may always have the third number for each block.
inline constexpr double kCutStatesPerBlock = 32, kCutStates = 1024, kLeastCutStatesPerBlock = 8;

// A norm that stores half of its entries has about this share of the work. A ket, its bra and what
// lies between them may be so many steps.
inline constexpr double kWorkOfHalf = 0.6;
inline constexpr std::ptrdiff_t kMostStepsOfSite = 4;

// The cost model, in the units of tensor/tunables.h: for each row that a step reads or writes, and
// that a pass moves; for each state of a step in each block, which stands for building the tables
// and for the lanes that are left over; and for each slab of a piece.
inline constexpr double kCostOfStepRow = 3, kCostOfPassRow = 60, kCostOfState = 20;
// A sum of more than kPlainTerms is made in stretches, and its tile has fewer steps in a chunk.
inline constexpr double kCostOfLongSum = 10;
inline constexpr double kCostOfSlab = 150;

// Processor time for the phases of a job that waits to go on from its checkpoint.
inline constexpr Seconds kPatienceOfOneSchedule{20};

}  // namespace harrow::sectors
