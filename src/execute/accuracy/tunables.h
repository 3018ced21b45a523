// The tunables of the checks on rounding. journal/decisions/checked-by-default.md has the
// measurements.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace harrow {

// A perturbed run moves each number of a leaf by up to this share of itself: one or two units in
// the last place. Less would leave too many as they were, and more would overstate the error.
inline constexpr double kPerturbation = 0x1p-52;

// A bond's gauge has 2^9 levels to an octave, and draws among 2^7. So it changes a number by 7%,
// and at most by 19%. Much less would leave the noise of equal columns nearly on one grid.
inline constexpr int kGaugeLevelsLog2 = 9, kGaugeDrawBits = 7;

// After n perturbed runs, the error is taken to be kMargins[n - 1] times the root mean square of
// their distances from the answer. That is too low with a chance of at most 0.5 / margin^n: 1 in
// 2,000 for the first, and under 1 in 5,000 for the others. The first cannot be much wider, since
// sound networks of 4,000 tensors differ by 1e-14 and should pass a tolerance of 1e-10 at once.
inline constexpr std::array<double, 8> kMargins{1024, 64, 16, 8, 5, 4, 3.2, 2.7};

// The loud run's perturbation is 2^12 to 2^19 times the usual one, at random, so that no network
// can be tuned to it. At 2^-33 of each number, its effect on a sound result is still linear.
inline constexpr int kLeastLoudnessLog2 = 12, kLevelsOfLoudness = 8;
// Scaled back, its distance is one more draw of the usual noise. This share of it is a floor for
// the error: so far below the last margin that luck raises no alarm.
inline constexpr double kShareOfLoudDistance = 0.25;
// Beside kRunsToOverruleEstimate checks, it is scaled back by this power of the loudness.
inline constexpr int kHarmlessPowerOfLoudness = 3;
// So many tensors can shrink a sector in steps too gentle to count as amplification. Under so many
// flops they take longer to plan than to run, and so have their loud run in any case.
inline constexpr std::size_t kTensorsOfDeepNetwork = 1000;
inline constexpr double kFlopsOfFreeLoudRun = 1e9;

// Noise with a random phase is that small by luck only 0.4 / margin^2 of the time. So the first
// pair of turned, shifted runs needs only this margin, even if its noise is twenty times as wide as
// high.
inline constexpr double kMarginOfTurnedPair = 128;

// Smaller jobs take no time anyway, so their checks are not turned.
inline constexpr double kLeastFlopsToTurn = 1e7;

// From this size on, audits find the member that makes the runs of a measured job differ.
inline constexpr double kLeastFlopsToFindFaults = 1e10;
// A job of a few core-seconds is hardly ever hit by a faulty processor, and can be sent again.
inline constexpr double kLeastFlopsToAudit = 1e11;
// A run replaces the answer only if its estimate is so many halvings lower, which luck hardly does.
inline constexpr double kLeastGainOfReplacementLog2 = 8;

// Audits that take more than this share of the answer's work, and these flops, are not made.
inline constexpr double kMostWorkOfAudits = 0.35, kFlopsOfFreeAudits = 1e10;
inline constexpr std::uint64_t kMostRepeatedMultiplyAdds = 1 << 16;

// The running estimate can be thousands of times too high, so measurements overrule it, but only
// this many together. Where terms cancel to the last bit, one check in four gives the same zero
// again.
inline constexpr std::size_t kRunsToOverruleEstimate = 6;

// The chance that a batch's zeros seem to have digits, since their checks agree with them by luck.
inline constexpr double kChanceOfLuckyZeros = 0x1p-13;
// Rounded entries leave up to three digits in a zero. Where its terms are like those of the largest
// problem, they may leave five, as the phases of a long Fourier transform do. The second is that
// zero's noise over the largest problem.
inline constexpr double kLeastNoiseOfRoundedZero = 0x1p-10;
inline constexpr double kLeastNoiseOfOrdinaryTerms = 0x1p-63;
// The checks of true zeros differ from them by over half their size, in the geometric mean. So many
// of them are not below the second by luck.
inline constexpr std::uint64_t kLeastProblemsWithUsualDigits = 32;
inline constexpr double kMostRatioOfUsualDigits = 0x1p-2;

// A check without a gauge repeats a contrived loss up to once in 12 times, and so many do about
// once in 2,000.
inline constexpr std::size_t kChecksWithoutGauge = 3;

// A job's record names so many of its inexact problems. If there are more, clients doubt all that
// follow the last one named.
inline constexpr std::size_t kMostListedProblems = 2048;

// A job is accepted only with disk for this many further runs: the two that enclose an underflow,
// or two that narrow the margin 16 times or more.
inline constexpr std::uint32_t kLeastFurtherRuns = 2;

// A certified run's checksums are held to what a fault could do in all but one in so many places of
// a block. The margin is for a place's weight in the checksum, and for noise that hides a fault.
inline constexpr double kRarityOfExposedPlaces = 1000, kMarginOfFaults = 4;

}  // namespace harrow
