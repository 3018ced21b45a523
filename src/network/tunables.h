// What reading a network costs in memory at worst (journal/sanitizers-and-fuzzing.md). A growing
// vector counts three times, since it holds its old elements while it moves to twice the room.
#pragma once

#include "base/units.h"

namespace harrow {

// libzip's records. Measured: 6 for the shortest entries, and 8 for empty extra fields.
inline constexpr Bytes kBytesPerDirectoryByte = 9;

// The parser's error message spells out control characters, and is copied. Measured: 39.
inline constexpr Bytes kBytesPerTokenByte = 48;

// The list of its axes, and its entry in the leaf file's index.
inline constexpr Bytes kBytesPerTensor = 128;
inline constexpr Bytes kBytesPerAxis = 12;

// A label's entries in a hash table and in lists. Its text comes on top, twice.
inline constexpr Bytes kBytesPerLabel = 224;

// ---- Splitting tensors of low rank (journal/splitting.md)

// Gates on three qubits or two qutrits. Trying every way to part larger ones would take too long.
inline constexpr std::uint64_t kLargestSplitTensor = 81;
inline constexpr std::size_t kMostSplitAxes = 6;
// Splitting copies the leaf file, which must cost next to no time or disk.
inline constexpr Bytes kLargestSplitFile = 64 * MiB;
// It is given up once this share of the tensors with four axes or more has stayed whole.
inline constexpr double kMostWholeShare = 0.75;
// An entry's terms may be this much larger than it. Random gates seldom need more.
inline constexpr double kMostCancellation = 128;

}  // namespace harrow
