// The guards of a tile pass, applied to each chunk while it is in the L1 cache. Other passes need
// sweeps of their own through memory for the same figures (fold.h), which take three times as long.
#pragma once

#include <array>

#include "tensor/guards/fold.h"
#include "tensor/run.h"
#include "tensor/simd/sweeps.h"

namespace harrow {

// A signature's weights, by the places in a tile: each element has the product of its lane's, its
// chunk's and its row's.
struct TileWeights {
  struct Side {
    std::vector<double> chunks;
    std::vector<std::byte> rows;  // Real numbers in the run's precision.
  };

  TileWeights(ElementType element, const TileModes& modes);

  Bytes table_bytes() const;

  Side input, output;
  Modes slow_lanes;
  std::vector<double> fast_lanes;
};

// What was seen of one tensor.
struct Sighting {
  void include(const Sighting& other);

  std::complex<long double> weighted, shadowed;  // Its elements' sums with either, as stored.
  WordSum words;
};

struct PassCorrection;

// What the guards want of one execution of a pass, and what it has found.
struct PassWatch {
  struct Side {
    Signature signature(const Magnitude& magnitude, std::uint64_t elements) const;
    Seal seal() const { return seen.words.seal(exp2); }

    bool signs = false, seals = false;
    Sighting seen;
    std::int64_t exp2 = 0;  // Of the numbers in the chunks.
  };

  const TileWeights* weights = nullptr;  // With none, the pass does nothing for the guards.
  Side input, output;
  const std::byte* shadow = nullptr;  // Doubles for each row of each chunk of the input.
  Magnitude magnitude_of_input;
  PassCorrection* correction = nullptr;  // In a corrected run: see correction/pass_correction.h.
};

// One thread's share of that.
class ChunkWatcher {
 public:
  ChunkWatcher(const PassWatch& watch, ElementType element, RowForm form);

  // A tile may be begun again before it is ended.
  void begin_tile() { tile_ = {}; }
  void read(const Row* rows, std::size_t chunk);
  void write(const Row* rows, std::size_t chunk);
  void end_tile(std::uint64_t first_spectator, std::size_t lanes, std::array<Sighting, 2>& seen);

 private:
  WatchedChunk chunk_of(const PassWatch::Side& side, const TileWeights::Side& weights,
                        const Row* rows, std::size_t chunk) const;

  const PassWatch& watch_;
  const Sweeps& sweeps_;
  ElementType element_;
  RowForm form_;
  std::array<LaneSums, 2> tile_;  // Of the input, and of the output.
  std::uint64_t slow_digits_ = 0;
  double slow_weight_;
};

}  // namespace harrow
