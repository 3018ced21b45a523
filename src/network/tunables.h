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

}  // namespace harrow
