// The limits on a submission's options, and the figures by which its forms are ranked.
#pragma once

#include "base/units.h"

namespace harrow {

// A node plans one job at a time, so nobody may hold it for ever.
inline constexpr Seconds kMaxPlanningTime{3600};
// Memory for each byte of a line of options, which becomes a tree.
inline constexpr Bytes kOptionsExpansion = 32;
// That holds only if no list has more plain values than this, and if the parser's own buffers,
// which grow with the longest string or gap, stay within the second.
inline constexpr std::size_t kMaxListedValues = 4096;
inline constexpr Bytes kOptionsTokenMemory = 1 * MiB;

// A network is split only if it would otherwise take over half a second of one core.
inline constexpr double kLeastFlopsToSplit = 2e10;
// What the leaves of a norm's real form add to a job: for each product in computing them, and for
// each element to be stored, sent and loaded.
inline constexpr Seconds kLeafProductTime{8e-9};
inline constexpr Seconds kLeafElementTime{60e-9};
// A form that is tied to its rough order loses what the full search would have gained, about 5%. It
// also does four real multiplications for a complex one, where the kernels often do three.
inline constexpr double kPartedFormPenalty = 1.15;
// Forms whose rough times are within this factor are laid out and compared again, if the job is so
// long that some tenths of a second do not matter.
inline constexpr double kDoubtOfRoughTimes = 2;
inline constexpr Seconds kLeastTimeToLayOutForms{5};
// Laying out a norm's mirror takes about a second, which a run of so many flops repays. The cost
// model errs by a third between the two engines, so the mirror is judged by the geometric mean of
// its gains in work and in flops. See journal/decisions/towards-the-roofline.md.
inline constexpr double kLeastFlopsToMirror = 2e11, kLeastGainOfMirror = 1.1;
// The leaves may take this share of a disk, since every member of the job holds them.
inline constexpr double kLeafShareOfDisk = 0.1;
// The snapshots of a backward sweep may take this share. The rest is for checkpoints and other
// jobs.
inline constexpr double kSnapshotShareOfDisk = 0.5;
// A split may change an entry by this share of its terms: a few roundings.
inline constexpr double kMostSplitChange = 0x1p-49;
// A checked job is split with rounding only if whole tensors would be this much more work than its
// first three runs, since it often needs five. Those runs' sums may take this share of the disks.
inline constexpr double kLeastGainOfRoundedSplit = 2;
inline constexpr double kRoundedSplitShareOfDisk = 0.1;

// Exchanges are narrowed if that makes the job this much faster, at this many bytes of doubles a
// second for a core. The gain must pay for the jobs that begin again, and for copying the leaves.
inline constexpr double kLeastGainOfNarrowing = 1.1, kNarrowingRate = 12e9;
inline constexpr double kLeastTrafficPerLeafByte = 100;
// The answer and two checks, of which the second is for a near miss of the first's wide margin.
inline constexpr std::uint32_t kNarrowRuns = 3;

// What planning holds. On lattices it was measured at 1.4 KiB for a tensor of four axes.
inline constexpr Bytes kPlanningBytesPerTensor = 1 * KiB;
inline constexpr Bytes kPlanningBytesPerAxis = 192;
// For each of an axis's modes beyond the second. Measured at about 65 on axes of 4,096.
inline constexpr Bytes kPlanningBytesPerFurtherMode = 96;
// Of names, owners and idempotency keys, which lie in the ledger.
inline constexpr std::size_t kMaxNameLength = 200;
inline constexpr std::size_t kMaxUserNameLength = 64;

// The proof for norms: see journal/decisions/proof-for-norms.md. A run of fewer flops, for each
// site and each of its entries, is done sooner than its proof. So is one of fewer tensors.
inline constexpr double kLeastFlopsPerSite = 2e7, kLeastFlopsPerEntryOfSite = 5e4;
inline constexpr std::size_t kLeastTensorsToProve = 100;
// All attempts together may take this share of a run's flops. The job is not accepted until they
// end, so at this rate they also take no longer than a run on the cluster, within these limits.
inline constexpr double kShareOfProof = 0.04, kRateOfProof = 1e10;
inline constexpr Seconds kLeastTimeOfProof{2}, kMostTimeOfProof{200};
// A job of so many flops can spare some seconds for an attempt that is likely to fail. A shorter
// one needs this Gauge::dominance.
inline constexpr double kFlopsOfPatientProof = 1e13, kLeastDominance = 0.8;
inline constexpr double kSlowestRateOfProof = 1e8;  // In flops a second, on a very busy core.
inline constexpr Seconds kMostTimeToProveAgain =
    kMostTimeOfProof * (kRateOfProof / kSlowestRateOfProof);
// How much longer than predicted they take: a run with its audits and its proof, and a run with its
// check, which takes more care with a state whose weights decay.
inline constexpr double kWorkOfProvedRun = 1.2, kWorkOfCheckedRuns = 1.25;
// A proof's rival is not searched if its rough plan takes so many times as long as the proof's.
inline constexpr double kMostRoughTimeOfRival = 2;
// Of the work, by taking in the sites one by one. Beyond it, two runs of the mirror may be cheaper.
inline constexpr double kMostGrowthByFlattening = 1.3;
inline constexpr double kMarginOfProof = 1.25;  // For the error of the value's estimate.

// For certified_circuits.h. With fewer flops, a second run costs less than exact operands do.
inline constexpr double kLeastFlopsPerTensorToCertify = 2e7;
// Each entry of a result takes its share of the odds.
inline constexpr double kMostCertifiedEntries = 4096;
// With its likely misses, a certified job must be predicted to take at most this share of two runs.
inline constexpr double kMostShareOfTwoRuns = 0.92;
// A plan with two halves, or no room for corrections, is laid out again if it takes some seconds of
// a core. The new layout may be so many times the work of the first.
inline constexpr double kLeastFlopsToLayOutAgain = 2e10, kMostWorkOfLayoutToCertify = 1.25;

}  // namespace harrow
