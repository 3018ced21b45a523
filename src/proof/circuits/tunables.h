// The tunables of the proof for circuits. None can make a limit too low. The measurements behind
// them are in journal/decisions/proof-for-circuits.md.
#pragma once

#include <cstddef>

namespace harrow::proof {

// A gate on up to four qubits. Each division of its ends is tried.
inline constexpr double kMostGateElements = 256;
inline constexpr std::size_t kMostGateEnds = 8;

// A division of a gate's ends counts as unitary if its gain is within this factor of the least.
inline constexpr double kAsGoodGain = 1 + 1e-6;

// Beside the order in which two lines meet, which is at least the inverse square of their length.
inline constexpr double kWeightOfOneMeeting = 1e-9;

// Doing a multiply-add again takes so many times as long, with all that goes with it. A job that
// misses its certificate takes so many further runs.
inline constexpr double kCostOfCorrection = 14, kCostOfMiss = 1.2;

// The limit that sampling aims at, as a share b of what a typical amplitude is allowed. Squared
// amplitudes are exponential, so about b^2 of them miss. With more, no certificate is tried.
inline constexpr double kMostShareOfTolerance = 0.4;

// The limit is about this many standard deviations, with the odds and the jumps of the theorem.
inline constexpr double kUsualDeviations = 7;

// A step's worst error is about so many times 2^-53 for each term, if its operand is unitary.
inline constexpr double kUsualRoundingsPerTerm = 7;

// The share of the multiply-adds that may be done again.
inline constexpr double kMostCorrectedShare = 1.0 / 24;
// A further run of any circuit takes longer than doing so many again.
inline constexpr double kFreeMultiplyAdds = 1 << 20;

// Logarithms up to this size keep 30 bits after the point.
inline constexpr double kMostLog2 = 0x1p20;

}  // namespace harrow::proof
