// Figures that steer the planning of environments. None of them affects a result.
#pragma once

namespace harrow::backward {

// A snapshot may move by this share of its distance from the last one, to a narrower place.
inline constexpr double kSnapshotLeeway = 0.3;

// A program for environments has at most this many times the forward one's operations. Every member
// holds it, and with more repeats the job would take too long anyway. It asks for more nodes instead.
inline constexpr double kMostGrowth = 8;

// Its gang is first sized for so many of the widest tensor: the running one, its adjoint, the tape
// of a block, and a few snapshots.
inline constexpr double kWidestTensorsHeld = 6;

}  // namespace harrow::backward
