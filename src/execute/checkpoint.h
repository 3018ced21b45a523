// A checkpoint is one *capture* from each member of a gang, all taken at one position.
// The executor writes and reads them, and checks every byte; keeping them safe is the store's work.
#pragma once

#include <compare>
#include <cstdint>
#include <functional>
#include <span>

#include "base/checksum.h"
#include "base/file.h"
#include "base/ids.h"
#include "plan/block_map.h"
#include "plan/plan.h"

namespace harrow {

// How much of an operation is done, in blocks, or in products of two blocks: see execute/stages.h.
struct StageProgress {
  std::uint64_t done = 0;
  std::uint64_t total = 0;
  Weights begun_by;  // That gang's block map says which those are, for any later gang.

  bool begun() const { return done > 0; }
  double share() const { return begun() ? static_cast<double>(done) / total : 0; }

  auto operator<=>(const StageProgress&) const = default;
};

// The place before an operation, or within a long one. Positions only advance while a range is run:
// first through the invariant operations with `slice` empty, then through the others for each
// slice.
struct Position {
  std::optional<std::uint64_t> slice;
  std::uint32_t operation = 0;
  StageProgress within;

  // A checkpoint taken here holds only invariant values, and serves any range.
  bool invariant() const { return !slice; }

  auto operator<=>(const Position&) const = default;
};

struct Inheritance;

class Checkpoint {
 public:
  virtual ~Checkpoint() = default;

  virtual Position position() const = 0;
  virtual BlockMap block_map() const = 0;                             // Of the gang that took it.
  virtual const Inheritance* inheritance() const { return nullptr; }  // If another plan did.

  // Reads bytes of the capture that `rank` wrote. Throws Unavailable or Corrupt.
  using Reader = std::function<void(Rank rank, Bytes offset, std::span<std::byte> into)>;
  // Each is for one thread, and several may read at once. It may hold `read_ahead` bytes
  // besides its usual small buffers.
  virtual Reader open(Bytes read_ahead) = 0;
};

}  // namespace harrow
