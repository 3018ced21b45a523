// The tunables of the proof for circuits. None can make a limit too low. The measurements behind
// them are in journal/decisions/proof-for-circuits.md.
#pragma once

#include <cstddef>

namespace harrow::proof {

// A gate on up to four qubits. Each division of its ends is tried.
inline constexpr double kMostGateElements = 256;
inline constexpr std::size_t kMostGateEnds = 8;

// Limits on the search for the tensors that only read an index. A Toffoli gate has four such ends.
inline constexpr std::size_t kMostEndsOfHiddenReader = 5, kMostRoundsOfReaders = 1024;

// A division of a gate's ends counts as unitary if its gain is within this factor of the least.
inline constexpr double kAsGoodGain = 1 + 1e-6;

// Beside the order in which two lines meet, which is at least the inverse square of their length.
inline constexpr double kWeightOfOneMeeting = 1e-9;

// Doing a multiply-add again takes so many times as long, with all that goes with it. A job that
// misses its certificate takes so many further runs.
inline constexpr double kCostOfCorrection = 14, kCostOfMiss = 1.2;

// The limit that sampling aims at, as a share b of what a typical amplitude is allowed. Squared
// amplitudes are exponential, so about b^2 of them miss. If the roundings bring that above the
// second figure, no certificate is tried. A miss wastes a quarter of the job's time.
inline constexpr double kMostShareOfTolerance = 0.35, kMostMisses = 0.18;

// The limit is about this many standard deviations, with the odds and the jumps of the theorem.
inline constexpr double kUsualDeviations = 7;

// A step's worst error is about so many times 2^-53 for each term, if its operand is unitary.
inline constexpr double kUsualRoundingsPerTerm = 7;

// The largest of a tensor's numbers, over their root mean square. Among 2^30 Gaussian ones it
// is 4.6.
inline constexpr double kLargestOverUsual = 8;
// A step's random roundings are allowed at least this share of its noise.
inline constexpr double kRoundingBesideNoise = 0.25;

// What the noise of a pass's checksum looks like as a fault, with its margin, over a last place of
// the usual numbers. If that is more than a share of the allowed error, the phase is done twice.
inline constexpr double kUsualFaultOverLastPlace = 2500, kMostShareOfFault = 0.12;

// Each member makes the head's tensors on one thread, in some tenths of a second for the largest.
inline constexpr double kMostHeadElements = 1 << 23;
inline constexpr std::size_t kMostHeadsTried = 256;
// The first tensors of a circuit with small angles have far larger entries than the usual ones. So
// a head that ends at tensors this small is taken to cost so many runs.
inline constexpr double kElementsOfShortHead = 1 << 11, kCostOfShortHead = 0.02;

// The heap. A step has its input, its output and a twin. An operand has its records, and a step its
// allowance and its share of the tables of leaves and values.
inline constexpr double kBytesPerWideElement = 32, kWideTensorsAtOnce = 3;
inline constexpr double kBytesPerExactOperand = 1024, kBytesPerCertifiedStep = 256;
// For a wide product's panel, and the samples that are done again together.
inline constexpr std::size_t kCorrectionBytesPerThread = 160 << 10;
// All that may take this share of a node's memory, or else so many bytes.
inline constexpr double kMostShareOfNode = 1.0 / 16, kHarmlessBytes = 4 << 20;

// A corrected run computes for so many times as long as a plain one if it draws no sample, and
// is not tried above the second figure.
inline constexpr double kLeastPace = 1.3, kMostPace = 2.5;
// A further run of any circuit takes longer than doing so many again.
inline constexpr double kFreeMultiplyAdds = 1 << 20;

// Logarithms up to this size keep 30 bits after the point.
inline constexpr double kMostLog2 = 0x1p20;

}  // namespace harrow::proof
