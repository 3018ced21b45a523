// One thread's work in a tile pass: one tile after another, each through all the steps.
#pragma once

#include <array>
#include <boost/container/static_vector.hpp>
#include <optional>

#include "tensor/correction/pass_correction.h"
#include "tensor/generated/generated_product.h"
#include "tensor/guards/pass_watch.h"
#include "tensor/passes/care.h"
#include "tensor/passes/lookahead.h"
#include "tensor/passes/part_addresses.h"

namespace harrow {

// A step's operand as the kernel reads it: [matrix, column, term].
struct PackedOperand {
  Magnitude magnitude;
  // The run's type, or the real one of its precision if the operand has no imaginary part. A real
  // number does the same to both parts of an element, so the real kernel serves, in half the time.
  ElementType type = ElementType::kComplex128;
  std::byte* elements = nullptr;
  const std::byte* shared = nullptr;  // As in RowProduct.
  double* weights = nullptr;          // For each matrix and term, the squares of its columns.
  double squares = 0;
  bool underflowed = false;
  Care care;
  std::int64_t level_log2 = 0;  // It was packed so much larger than the tile's growth asks.
  std::int64_t boost_log2 = 0;  // The step's output is enlarged by this power of two.
  generated::Zeros zeros;
  // Its worst error with three multiplications would take five times as many samples to correct.
  bool is_corrected = false;
};
using PackedOperands = boost::container::static_vector<PackedOperand, kStepsPerPass>;

// Only a large step has any.
std::size_t stretches_of(const TileStep& step, Role role);

// Weighing a tile at each step, for the error estimate, is too slow to do for all. With
// kHeavyTiles the first is weighed, and then each one that is much heavier, coming or going, than
// those weighed so far.
enum class Weigh { kHeavyTiles, kAllTiles };

struct TileTally {
  void include(const TileTally& other);

  // The weighed tiles before each step, and after the last.
  boost::container::static_vector<WeighedRows, kStepsPerPass + 1> before;
  Extent output;
  std::array<Sighting, 2> seen;  // Of the input and the output, if they are watched.
  bool underflowed = false;
};

class TileWorker {
 public:
  static std::uint64_t scratch_rows(std::uint64_t tile_rows);

  TileWorker(const TileTables& tables, const PassData& data, const PackedOperands& operands,
             std::uint64_t tile_rows, Row* scratch, Weigh weigh);

  void process(std::uint64_t first_spectator, std::uint64_t end);

  TileTally tally;

 private:
  // Where a tile's lanes are in one tensor.
  struct Lanes {
    void find_lines(ElementType type, RowForm form, const Chunks& chunks);

    boost::container::static_vector<Location, kMostLanes> all;
    boost::container::static_vector<Location, kMostLanes> lines;  // One for each cache line.
    bool whole_lines = false;                                     // As in ChunkPlaces.
  };

  struct Tile {
    Lanes input, output;
  };

  struct Step {
    RowProduct product;  // Of the current chunk.
    std::optional<generated::GeneratedProduct> generated;
    float requested = 0;  // The share of its stage's lines, by the time that it ends.
  };

  void prepare_step(std::size_t index);
  void process(const Tile& tile, const Tile& next);
  bool must_be_weighed() const;
  void apply_stages(const Tile& tile, const Tile& next);
  void look_ahead(std::size_t stage, std::size_t chunk, const Tile& tile, const Tile& next);
  void apply_stage(std::size_t stage, std::size_t chunk, const Tile& tile);
  void apply_step(std::size_t step, std::size_t chunk);
  const Row* read(const Lanes& lanes, std::size_t chunk);
  Row* room_to_read() const;
  ChunkPlaces places_of(const Lanes& lanes, const Chunks& chunks, std::size_t chunk,
                        const PartAddresses& parts) const;
  void weigh(const RowProduct& product, const double* weights, WeighedRows& total) const;

  const ChunkKernels& copies_;
  const SimdKernels& simd_;
  const TileTables& tables_;
  const PassData& data_;
  const PackedOperands& operands_;
  // Stages write the two tiles in turn, and the steps within a stage the two chunks.
  std::array<Row*, 2> tiles_, chunks_;
  Lookahead lookahead_{data_.element};
  const PartAddresses sources_{data_.element, data_.input}, targets_{data_.element, data_.output};
  boost::container::static_vector<Step, kStepsPerPass> steps_;
  std::optional<ChunkWatcher> watcher_;
  std::optional<ChunkCorrector> corrector_;
  const Dither dither_ = thread_dither();
  Weigh weigh_;
  bool weighing_ = true, streams_;
  double read_squares_ = 0;  // Of the current tile, as is the next.
  Extent written_;
};

}  // namespace harrow
