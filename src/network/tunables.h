// What reading a network costs in memory at worst (journal/decisions/sanitizers-and-fuzzing.md). A
// growing vector counts three times, since it holds its old elements while it moves to twice the
// room.
#pragma once

#include "base/units.h"

namespace harrow {

// libzip's records. Measured: 6 for the shortest entries, and 8 for empty extra fields.
inline constexpr Bytes kBytesPerDirectoryByte = 9;

// The parser's error message spells out control characters, and is copied. Measured: 39.
inline constexpr Bytes kBytesPerTokenByte = 48;

// The list of its axes, and its entry in the leaf file's index.
inline constexpr Bytes kBytesPerTensor = 128;
inline constexpr Bytes kBytesPerAxis = 12;

// A label's entries in a hash table and in lists. Its text comes on top, twice.
inline constexpr Bytes kBytesPerLabel = 224;

// Their results alone then take 640 MiB.
inline constexpr std::uint64_t kMostSamples = 1 << 24;

// ---- Splitting tensors of low rank (journal/decisions/splitting.md)

// Gates on three qubits or two qutrits. Trying every way to part larger ones would take too long.
inline constexpr std::uint64_t kLargestSplitTensor = 81;
inline constexpr std::size_t kMostSplitAxes = 6;
// Splitting copies the leaf file, which must cost next to no time or disk.
inline constexpr Bytes kLargestSplitFile = 64 * MiB;
// It is given up once this share of the tensors with four axes or more has stayed whole. Joining
// diagonals is given up likewise.
inline constexpr double kMostWholeShare = 0.75;
// Or if none of so many random ones splits. A quarter that do would be missed once in 10^8 times.
inline constexpr std::size_t kSplitSample = 64;
// An entry's terms may be this much larger than it. Random gates seldom need more.
inline constexpr double kMostCancellation = 128;
// Halves are shifted only if their entries lie between this and its inverse, so that a product of
// two, and 1e-32 of that, is an ordinary double.
inline constexpr double kLargestShiftedEntry = 0x1p400;

// The noise in a product of two shifts, over the residual that it stands for. A pair then hides an
// error less than once in 2,000 times, whatever the number of gates that cause it together. Real
// noise is small by luck more often: see journal/decisions/checked-splits.md.
inline constexpr double kWidthOfRealShifts = 24, kWidthOfComplexShifts = 3;

// ---- The real form of a norm (journal/decisions/real-norms.md)

// A site of a square lattice with bonds of 13. Larger tensors are not even read.
inline constexpr std::uint64_t kLargestMirroredTensor = 1 << 16;
// The search for the mirror starts from each of so many tensors, with each of so many conjugates.
inline constexpr std::size_t kKetsTried = 3;
inline constexpr std::size_t kBrasTried = 8;
// A physical index may be on a ket, a bra and a diagonal operator or two.
inline constexpr std::size_t kMostNeighbourHolders = 4;
// The chain between sites that are not Hermitian widens every cut that it crosses.
inline constexpr std::ptrdiff_t kMostComplexSites = 16;
// Matrices on one ket. Each lengthens the numbers of exact arithmetic.
inline constexpr std::size_t kMostAbsorbed = 16;
// Two entries that the real basis mixes are unlike beyond this ratio. A ratio of 1e6 was seen to
// cost a digit or two. A site is uneven if so many of the entries that are drawn have such a
// partner. Three such sites keep no sectors apart, since every cut that is worth a real form has
// more. See journal/bugs/N1200-real-form-leaks-between-sectors.md.
inline constexpr double kMostMixedRatio = 1e4;
inline constexpr std::size_t kMixedPairsOfSite = 64, kUnlikePairsOfUnevenSite = 6;
inline constexpr std::size_t kMostUnevenSites = 3;
// By how much the product of a bond's largest entries, one from each end, may exceed the largest
// that have the same value there. At 100, a parted form's error was up to 50 times the usual.
inline constexpr double kMostImbalance = 16;
// In real multiply-adds: reading or writing an element in a step, and making and loading an entry
// of a merged site. They only choose which sites are parted.
inline constexpr double kMovedElementCost = 4;
inline constexpr double kMergedEntryCost = 10'000;
// Sites that a path multiplies together before the running tensor absorbs them.
inline constexpr std::size_t kLargestDissolvedSubtree = 4;
// Two rows of any lattice that can be contracted. It bounds the time of choosing stretches.
inline constexpr std::size_t kLongestStretch = 32;

// Larger tensors are not tested for being outer products. Two sites of 16 states make this many.
inline constexpr double kMostOuterProductElements = 1 << 16;
inline constexpr std::size_t kMostOuterProductAxes = 4;  // The sites of a plaquette.

// For bond_weights.h. Weights of fewer bits in all cannot make a run amplified.
inline constexpr int kLeastBitsOfAbsorbedWeights = 64;
// Schmidt values span 53 bits at most. A far steeper gauge may be what keeps a network in range.
inline constexpr int kSteepestWeightedBondBits = 128, kFarthestWeightedEntryLog2 = 400;
// These keep it to a fraction of a second, and to a few MiB.
inline constexpr double kMostElementsToAbsorbWeights = 1 << 22;
inline constexpr std::size_t kMostValuesOfWeights = 1 << 17;

}  // namespace harrow
