// The constants of the proof for norms. docs/proof-for-norms.md says which the theorem rests on,
// and journal/decisions/proof-for-norms.md has the measurements behind the others.
#pragma once

#include <cstddef>

namespace harrow::proof {

// The theorem rests on these.

inline constexpr double kUnitRoundoff = 0x1p-53;
// Every scalar that must be an upper bound is multiplied by this. That covers its own roundings,
// and the little by which the chain's bases can stretch.
inline constexpr double kSlack = 1 + 0x1p-12;
// It is added to every norm and error of numbers that are scaled to about 1, for their underflows.
inline constexpr double kFloor = 0x1p-400;
// Of a basis's Gram matrix from the identity, in the Frobenius norm.
inline constexpr double kMostSkew = 0x1p-30;
// A prepared site is within this share of its norm from the exact one.
inline constexpr double kErrorOfSite = 0x1p-40;
// Of one site, of the ket on one bond, and of one cut. With a gauge between 1 / kMostGauge and
// kMostGauge, they keep the four above true.
inline constexpr std::size_t kMostLegs = 6, kMostKetSize = 16, kMostOpenLegs = 256;
inline constexpr double kMostPhysicalStates = 64;  // Of a site whose layers are apart.
inline constexpr double kMostGauge = 0x1p40, kMostOpenKets = 0x1p50;
inline constexpr double kMostLog2 = 0x1p30;  // Beyond it a logarithm is too coarse for kSlack.

// An entry counts in a checksum with the product of its modes' weights, each from 0.75 to 1.25. A
// fault is seen if that product is at least the inverse of this margin.
inline constexpr double kLog2MarginOfChecksums = 5;

// These only decide how tight the bound is, and what it costs.

inline constexpr int kSweepsOfMessages = 12;
inline constexpr double kLeastMessage = 1e-30;  // Over the bond's largest.
inline constexpr double kLeastGuess = 1e-8;     // Likewise, in the vector of the next line.
inline constexpr int kPowerIterations = 6;      // For a site's operator norm.
// A direction that is so much weaker than the strongest is rounding, and joins no basis.
inline constexpr double kWeakestDirection = 1e-13;
inline constexpr int kFarthestNeighbour = 6;  // In bonds, for the order of a chain's legs.
// The chain's bond in the estimate, and in the first attempt. Each further one has half as much
// again.
inline constexpr std::size_t kFirstBond = 8, kMostBond = 512;
// No attempt is begun whose flops, which grow about so, would not be left.
inline constexpr double kPowerOfBondInFlops = 2.6;
// An attempt is given up if its norms exceed the estimate's by so many bits, plus their share of
// those that the tolerance leaves.
inline constexpr double kBitsOfPatience = 1;
inline constexpr double kMultiplyAddsPerTask = 1 << 20;

}  // namespace harrow::proof
