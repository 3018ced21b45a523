// The tunables of the checks on rounding. journal/thinly-spread-loss.md has the measurements.
#pragma once

#include <cstdint>

namespace harrow {

// A job within both takes under about half a second of one core, so it is always run twice.
inline constexpr double kCheapFlops = 2e10;
inline constexpr std::uint64_t kCheapSlices = 64;

// A second run moves each number of a leaf by up to this share of itself, and the complex step is
// read as if it did. Each is one random sample, so it is meant to be about seven times the error.
inline constexpr double kPerturbation = 0x1p-49;
// What that comes to for a whole leaf, whose entries' moves partly cancel.
inline constexpr double kPerturbationSeen = kPerturbation / 4;

// The complex step is up to this share of each number. It is too small to change a real part, and
// no smaller, because its square underflows before the real part's does.
inline constexpr double kComplexStep = 0x1p-80;

// A real part within this factor of its complex step is the step's own trace, and stands for zero.
inline constexpr double kTraceOfStep = 0x1p20;

// The probe and the rehearsal ask for a second run if errors grow by more than this. That is about
// 100 times less than breaks a tolerance of 1e-10, since each sees only part of the job.
inline constexpr double kSuspectAmplification = 3e3;

// The variance that the probe adds at each bond: far above its own roundings, and far below 1 even
// when multiplied by the square of kSuspectAmplification.
inline constexpr double kProbeVariance = 1e-13;

// The most multiply-adds for each of the three looks: about a tenth of a second, or 1% of the job's
// predicted time.
inline constexpr double kLeastProbeWork = 1e8;
inline constexpr double kProbeWorkPerSecond = 1e7;

// Memory, in elements. A few copies of one tensor exist at a time, and two of all that is held
// between steps: 5 MiB in all.
inline constexpr std::uint64_t kLargestSmallTensor = 1 << 15;
inline constexpr std::uint64_t kHeldElements = 1 << 15;
inline constexpr std::uint64_t kLargestProbedIndex = 64;

// Wide networks have many steps just above this, which would only use up time.
inline constexpr std::uint64_t kLargestRehearsedTensor = 1 << 12;

// How many junctions deep a bond's surroundings are summed. Isometries need three to show that they
// have no symmetry, and a tensor that breaks one hides it this far around.
inline constexpr int kSymmetryDepth = 3;

// Matrices on a bond do not count as depth, up to this many in a row.
inline constexpr std::size_t kLongestChain = 1024;

// Sectors that are coupled by less than this count as apart. A coupling of c lets errors grow about
// 1/c times, so this is a hundred times more than can break a tolerance of 1e-10.
inline constexpr double kWeakCoupling = 1e-3;

// A part of a bond with less than this share of its squared norm is not in use.
inline constexpr double kUnusedWeight = 1e-12;

// A symmetric region is suspect from this many tensors that are far from unitary. Each may let one
// sector outgrow another e times, and e^8 is kSuspectAmplification.
inline constexpr double kSuspectTensors = 8;

// So regions are looked for from one tensor in this many. A prime, not to keep step with a lattice.
inline constexpr std::size_t kSeedSpacing = 7;

// In skewed gauges, symmetries are looked for only in this many patches, each of this many tensors.
inline constexpr std::size_t kPatches = 3;
inline constexpr std::size_t kPatchTensors = 16;

// A patch is balanced when the ends of each bond are this near. What is left of its skew can be a
// hundred times as much, which is still below kWeakCoupling.
inline constexpr double kBalanced = 1e-6;

// Each step of balancing goes this many times as far as suits its own bond. It diverges from 2.
inline constexpr double kOverRelaxation = 1.85;

// Patches take 20 to 400 rounds. None is begun without the time for the fewest of those.
inline constexpr int kLeastBalancingRounds = 20;
inline constexpr int kMostBalancingRounds = 2000;

// Progress is judged only from this round on, since the first are slow in any patch.
inline constexpr int kRoundsOfGrace = 128;

// What allocating and finding one density matrix comes to, in multiply-adds.
inline constexpr double kWorkOfHandling = 500;

// Tensors with more axes are taken to be far from unitary, without trying each way to split them.
inline constexpr std::size_t kMostGateAxes = 8;

}  // namespace harrow
