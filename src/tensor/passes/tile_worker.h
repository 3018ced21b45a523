// One thread's work in a tile pass: one tile after another, each through all the steps.
#pragma once

#include <array>
#include <boost/container/static_vector.hpp>

#include "tensor/generated/fused_product.h"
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
  const std::byte* shared = nullptr;              // As in RowProduct.
  void (*multiply)(const RowProduct&) = nullptr;  // The kernel for that type.
  double* weights = nullptr;  // For each matrix and term, the squares of its columns.
  double squares = 0;
  bool underflowed = false;
  bool careful = false;         // As in RowProduct.
  std::int64_t level_log2 = 0;  // It was packed so much larger than the tile's growth asks.
  std::int64_t boost_log2 = 0;  // The step's output is enlarged by this power of two.
  generated::Zeros zeros;
  int spread_log2 = 0;  // In a check: its numbers, but for zeros, lie within this power of two.
};
using PackedOperands = boost::container::static_vector<PackedOperand, kStepsPerPass>;

// Weighing a tile at each step, for the error estimate, is too slow to do for all. With
// kHeavyTiles the first is weighed, and then each one that is much heavier, coming or going, than
// those weighed so far.
enum class Weigh { kNoTiles, kHeavyTiles, kAllTiles };

struct TileTally {
  void include(const TileTally& other);

  // The weighed tiles before each step, and after the last.
  boost::container::static_vector<WeighedRows, kStepsPerPass + 1> before;
  Extent output;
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
  // Where a tile's lanes are in the input and in the output.
  struct Tile {
    LaneLocations input, output;
  };

  void process(const Tile& tile, const Tile& next);
  void apply_stages(const Tile& tile, const Tile& next);
  void apply_stage(std::size_t stage, std::size_t chunk, const Tile& tile, const Tile& next);
  RowProduct product_of(std::size_t step, std::size_t chunk) const;
  void apply_step(std::size_t step, const Tile& tile, std::size_t chunk, RowProduct& product);
  generated::FusedProduct* generated_for(std::size_t step, const RowProduct& product);
  generated::TensorRows find_input(const Tile& tile, std::size_t chunk, bool can_fetch,
                                   RowProduct& product);
  WeighedRows weigh(const RowProduct& product, const double* weights) const;

  const SimdKernels& simd_;
  const TileTables& tables_;
  const PassData& data_;
  const PackedOperands& operands_;
  // Stages write the two tiles in turn, and the steps within a stage the two chunks.
  std::array<Row*, 2> tiles_, chunks_;
  Lookahead reading_{data_.element, data_.input.parts, tables_.input_chunks};
  Lookahead writing_{data_.element, data_.output, tables_.output_chunks};
  const PartAddresses sources_{data_.element, data_.input}, targets_{data_.element, data_.output};
  boost::container::static_vector<std::optional<generated::FusedProduct>, kStepsPerPass> generated_;
  const Dither dither_ = thread_dither();
  Weigh weigh_;
  bool weighing_;
  double read_squares_ = 0;  // Of the current tile, as is the next.
  Extent written_;
};

}  // namespace harrow
