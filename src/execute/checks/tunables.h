// The tunables of the checks on rounding. journal/error-estimates.md has the measurements.
#pragma once

#include <cstdint>

namespace harrow {

// A job within both takes under about half a second of one core, so it is always run twice.
inline constexpr double kCheapFlops = 2e10;
inline constexpr std::uint64_t kCheapSlices = 64;

// A second run moves each number of a leaf by up to this share of itself: two to four units in its
// last place.
inline constexpr double kPerturbation = 0x1p-51;

// The complex step is up to this share of each number. It is too small to change a real part, and
// no smaller, because its square underflows before the real part's does.
inline constexpr double kComplexStep = 0x1p-80;

// A real part within this factor of its complex step is the step's own trace, and stands for zero.
inline constexpr double kTraceOfStep = 0x1p20;

// The probe asks for a second run if errors grow by more than this. That is 300 times less than
// breaks a tolerance of 1e-10, since the probe is approximate.
inline constexpr double kSuspectAmplification = 3e3;

// The variance that the probe adds at each bond: far above its own roundings, and far below 1 even
// when multiplied by the square of kSuspectAmplification.
inline constexpr double kProbeVariance = 1e-13;

// Multiply-adds for the probe: about a tenth of a second, or 1% of the job's predicted time.
inline constexpr double kLeastProbeWork = 1e8;
inline constexpr double kProbeWorkPerSecond = 1e7;

// The probe's memory, in elements: three copies of a leaf, and two of all live bonds' states.
inline constexpr std::uint64_t kLargestProbedLeaf = 1 << 15;
inline constexpr std::uint64_t kProbeStateElements = 1 << 16;
inline constexpr std::uint64_t kLargestProbedIndex = 64;

}  // namespace harrow
