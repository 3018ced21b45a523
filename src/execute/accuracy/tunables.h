// The tunables of the checks on rounding. journal/checked-by-default.md has the measurements.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace harrow {

// A perturbed run moves each number of a leaf by up to this share of itself: one or two units in
// the last place. Less would leave too many as they were, and more would overstate the error.
inline constexpr double kPerturbation = 0x1p-52;

// How much coarser the roundings of single precision are than those of doubles.
inline constexpr double kSingleRoundoffRatio = 0x1p29;

// The leaves of such a run are first rounded to this many bits, to imitate errors that add up in
// step. With single precision's own 24, uniform lattices and Trotter circuits of 4,000 tensors were
// at the edge of a doubt, though only products of leaves are rounded in the answer, and not leaves.
inline constexpr int kCoherentBits = 26;

// A run in single precision that is off by more than this share of the answer has seen only noise,
// which need not be in proportion to the answer's error.
inline constexpr double kMostSingleDistance = 0x1p-6;

// The noise that stands for an underflow is so much larger than the loss that, if it matters, it
// nearly always swamps the result. An alarm names underflow if a check is off by this share.
inline constexpr double kSwampedDistance = 0x1p-10;

// With so many leaves that may_round_alike() counts, the first check is in doubles. A large network
// may have one more for so many of its leaves, since random real ones have a tiny entry by chance.
inline constexpr std::size_t kLeastStructuredLeaves = 4, kLeavesPerChance = 256;

// A leaf counts if its tiny or repeated entries are this share of the others: a large random tensor
// has a few by chance. A large one counts as many, since a check's noise averages out over its
// entries and a bias does not.
inline constexpr double kLeastStructuredShare = 0.125;
inline constexpr std::uint64_t kEntriesAsOneLeaf = 16;

// An index on so many tensors spreads the terms of its sum too little for any to be dropped.
inline constexpr std::uint8_t kMostPlainEnds = 3;

// A large leaf is judged by so many windows of so many entries, and so costs at most 64 pages.
inline constexpr std::uint64_t kSampleWindows = 64, kSampleWindow = 64;

// The running estimate is this much higher if each step cancels by a factor of 2, as those of a
// random state do without harm: see tensor/noise.h.
inline constexpr double kUsualAmplification = 16;

// After n perturbed runs, the error is taken to be kMargins[n - 1] times the root mean square of
// their distances from the answer. That is too low with a chance of at most 0.5 / margin^n: 1 in
// 2,000 for the first, and under 1 in 5,000 for the others. The first cannot be much wider, since
// sound networks of 4,000 tensors differ by 1e-14 and should pass a tolerance of 1e-10 at once.
inline constexpr std::array<double, 8> kMargins{1024, 64, 16, 8, 5, 4, 3.2, 2.7};

// The running estimate can be thousands of times too high, so measurements overrule it, but only
// this many together. Where terms cancel to the last bit, one run in four gives the same zero
// again.
inline constexpr std::size_t kRunsToOverruleEstimate = 6;

// A job is accepted only with disk for this many further runs: the two that enclose an underflow,
// or two that narrow the margin 16 times or more.
inline constexpr std::uint32_t kLeastFurtherRuns = 2;

}  // namespace harrow
