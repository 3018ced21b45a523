// Figures that steer the planning of environments. None of them affects a result.
#pragma once

#include <cstdint>

namespace harrow::backward {

// A snapshot may move by this share of its distance from the last one, to a narrower place.
inline constexpr double kSnapshotLeeway = 0.3;
// The guesses that are tried at how narrow that is. A circuit has no narrow places, and a lattice
// is narrower by a bond at the end of each row.
inline constexpr double kNarrownesses[] = {1, 0.5, 0.25};
// Those that are tried for the share of the free disk that one chain of snapshots may take.
inline constexpr double kDiskShares[] = {0, 0.6, 0.9};
// Snapshots on disk move apart by this factor until they fit.
inline constexpr double kStrideGrowth = 1.1;

// A program for environments has at most this many times the forward one's operations. Every member
// holds it, and with more repeats the job would take too long anyway. It asks for more nodes
// instead.
inline constexpr double kMostGrowth = 8;
// The room for snapshots then grows by this factor until the program is short enough.
inline constexpr double kRoomGrowth = 1.5;

// For a guess at the room that is left for snapshots: the usual such growth, the blocks that a
// Gradient holds beside its tape, and the share of the remainder that is safe to plan on.
inline constexpr double kTypicalGrowth = 5;
inline constexpr std::uint64_t kBlocksBesideTape = 4;
inline constexpr double kSnapshotShare = 0.9;

// A Gradient usually holds so many blocks, with its tape, for each that it runs at once.
inline constexpr double kBlocksInLane = 16;

// A Gradient in sectors against its phase: its arithmetic and its tables; and for each row of its
// tape, the work of moving it, in the units of tensor/tunables.h, and its trips through memory.
inline constexpr double kSectorGradientGrowth = 3, kCostOfTapeRow = 400, kTripsOfTape = 3;

// Its gang is first sized for so many of the widest tensor: the running one, its adjoint, the tape
// of a block, and a few snapshots.
inline constexpr double kWidestTensorsHeld = 6;

}  // namespace harrow::backward
