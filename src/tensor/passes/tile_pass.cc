#include "tensor/passes/tile_pass.h"

#include <atomic>
#include <boost/container/static_vector.hpp>
#include <optional>

#include "tensor/noise.h"
#include "tensor/passes/tile_lanes.h"

namespace harrow {
namespace {

// A step whose output has squares below this is close to underflow. The pass is then done again,
// with the tiles enlarged after that step.
constexpr double kFaintSquares = 0x1p-500;
constexpr std::int64_t kLargestBoostLog2 = 1000;

// An operand as the kernel reads it.
struct Matrix {
  Magnitude magnitude;
  Complex* elements = nullptr;
  double* weights = nullptr;  // For each batch and inner index, the squares of its columns.
  double squares = 0;
  std::int64_t boost_log2 = 0;
};
using Matrices = boost::container::static_vector<Matrix, kStepsPerPass>;

void pack(const TileStep& step, const Part& operand, Matrix& matrix) {
  const double scale = scale_for(operand.magnitude, matrix.magnitude.exp2);
  const auto pack_column = simd().pack;
  Odometer from(step.operand);
  Complex* to = matrix.elements;
  for (std::size_t batch = 0; batch < step.batch_rows.size(); ++batch) {
    const std::span weights(matrix.weights + batch * step.inner, step.inner);
    std::ranges::fill(weights, 0);
    for (std::size_t column = 0; column < step.column_rows.size(); ++column) {
      pack_column({operand.data + from[0], step.inner_offsets, scale}, to, weights.data());
      to += step.inner;
      from.advance();
    }
    for (const double weight : weights) matrix.squares += weight;
  }
}

Matrices pack_all(const std::vector<TileStep>& steps, std::span<const Part> operands, Row* room) {
  Matrices matrices;
  double* free = reinterpret_cast<double*>(room);
  for (std::size_t i = 0; i < steps.size(); ++i) {
    const std::size_t weights = steps[i].batch_rows.size() * steps[i].inner;
    matrices.push_back({.magnitude = levelled(operands[i].magnitude),
                        .elements = reinterpret_cast<Complex*>(free + weights),
                        .weights = free});
    free += weights * (1 + 2 * steps[i].column_rows.size());
    pack(steps[i], operands[i], matrices.back());
  }
  return matrices;
}

void boost(std::span<Row> rows, std::int64_t log2) {
  if (log2 == 0) return;
  for (Row& row : rows) {
    for (double& number : row.real) number *= power_of_two(log2);
    for (double& number : row.imaginary) number *= power_of_two(log2);
  }
}

struct Tally {
  void include(const Tally& other) {
    for (std::size_t i = 0; i <= kStepsPerPass; ++i) {
      before[i].squares += other.before[i].squares;
      before[i].weighted_squares += other.before[i].weighted_squares;
    }
    output.include(other.output);
    underflowed |= other.underflowed;
  }

  // The weighed tiles before each step, and after the last.
  std::array<WeighedRows, kStepsPerPass + 1> before{};
  Extent output;
  bool underflowed = false;
};

TilePlaces places_of(const LaneLocations& lanes, const Chunks& chunks, std::size_t chunk) {
  return {{lanes.data(), lanes.size()}, chunks.starts[chunk], chunks.rows};
}

enum class Weigh { kHeavyTiles, kAllTiles };

// One thread's work on one tile after another.
//
// The first step gathers its input, and the last scatters its output, a chunk at a time. So neither
// goes through the L2 cache, and each chunk's lines can arrive during the arithmetic before it.
//
// Weighing a tile at each step is too dear to do for all. The first is weighed, and then each one
// that is much heavier, coming or going, than those weighed so far.
class TileWorker {
 public:
  TileWorker(const TileTables& tables, const PassData& data, const Matrices& matrices,
             std::span<Row> scratch, Weigh weigh)
      : tables_(tables), data_(data), matrices_(matrices), scratch_(scratch), weigh_(weigh) {}

  void process(std::uint64_t first_spectator, std::uint64_t end) {
    Odometer spectator(tables_.spectators, first_spectator);
    const auto tile_from = [&](std::uint64_t first) {
      return TileLanes(spectator, std::min(first + kLanes, end) - std::min(first, end));
    };
    TileLanes tile = tile_from(first_spectator);
    reading_.move_to(tile.input);
    for (std::uint64_t first = first_spectator; first < end; first += kLanes) {
      const TileLanes next = tile_from(first + kLanes);
      process(tile, next);
      tile = next;
    }
  }

  Tally tally;

 private:
  void process(const TileLanes& tile, const TileLanes& next) {
    double& weighed_output = tally.before[matrices_.size()].squares;
    apply_steps(tile, next);
    if (!weighing_ && (read_squares_ > kHeavierTile * tally.before[0].squares ||
                       written_.squares > kHeavierTile * weighed_output)) {
      weighing_ = true;
      apply_steps(tile, next);
    }
    if (weighing_) weighed_output += written_.squares;
    tally.output.include(written_);
    weighing_ = weigh_ == Weigh::kAllTiles;
  }

  void apply_steps(const TileLanes& tile, const TileLanes& next) {
    read_squares_ = 0;
    written_ = {};
    writing_.move_to(tile.output);
    Row *from = scratch_.data(), *to = from + scratch_.size() / 2;
    for (std::size_t i = 0; i < matrices_.size(); ++i) {
      apply_step(i, tile, next, from, to);
      std::swap(from, to);
    }
  }

  void apply_step(std::size_t index, const TileLanes& tile, const TileLanes& next, Row* from,
                  Row* to) {
    const TileStep& step = tables_.steps[index];
    const Matrix& matrix = matrices_[index];
    const bool first = index == 0, last = index + 1 == matrices_.size();
    const std::size_t groups = step.group_rows.size(), columns = step.column_rows.size();
    RowProduct product{.input = from, .inner = step.inner, .column_rows = step.column_rows};
    for (std::size_t batch = 0, chunk = 0; batch < step.batch_rows.size(); ++batch) {
      product.matrix = matrix.elements + batch * columns * step.inner;
      product.output = to + step.batch_rows[batch];
      for (std::size_t group = 0; group < groups; group += step.chunk_groups, ++chunk) {
        product.group_rows = std::span(step.group_rows).subspan(group, step.chunk_groups);
        if (first) gather(tile, chunk, from);
        if (first) product.to_read = lines_after(chunk, next);
        if (last) product.to_write = writing_.lines_of(chunk);
        if (weighing_) weigh(index, batch, product.input);
        simd_.multiply(product);
        if (last) scatter(tile, chunk, to);
        if (!first) product.input += step.chunk_groups * step.inner;
      }
    }
    if (!last) boost({to, step.batch_rows.size() * groups * columns}, matrix.boost_log2);
  }

  LinesAhead lines_after(std::size_t chunk, const TileLanes& next) {
    if (chunk + 1 < tables_.input_chunks.starts.size()) return reading_.lines_of(chunk + 1);
    reading_.move_to(next.input);
    return reading_.lines_of(0);
  }

  void gather(const TileLanes& tile, std::size_t chunk, Row* rows) {
    const TilePlaces places = places_of(tile.input, tables_.input_chunks, chunk);
    read_squares_ += simd_.gather(data_.input, places, rows);
  }

  void scatter(const TileLanes& tile, std::size_t chunk, Row* rows) {
    const TilePlaces places = places_of(tile.output, tables_.output_chunks, chunk);
    boost({rows, places.rows.size()}, matrices_.back().boost_log2);
    written_.include(simd_.scatter(rows, places, data_.output));
  }

  void weigh(std::size_t index, std::size_t batch, const Row* input) {
    const TileStep& step = tables_.steps[index];
    const std::span weights(matrices_[index].weights + batch * step.inner, step.inner);
    const WeighedRows weighed = simd_.weigh(input, step.chunk_groups, weights);
    tally.before[index].squares += weighed.squares;
    tally.before[index].weighted_squares += weighed.weighted_squares;
  }

  const SimdKernels& simd_ = simd();
  const TileTables& tables_;
  const PassData& data_;
  const Matrices& matrices_;
  std::span<Row> scratch_;
  Weigh weigh_;
  Lookahead reading_{data_.input.parts, tables_.input_chunks};
  Lookahead writing_{data_.output, tables_.output_chunks};
  bool weighing_ = true;
  double read_squares_ = 0;  // Of the current tile, as is the next.
  Extent written_;
};

// The first step that nearly underflowed, if a boost may still help it.
std::optional<std::size_t> faint_step(const Tally& tally, const Matrices& matrices) {
  for (std::size_t i = 0; tally.underflowed && i < matrices.size(); ++i) {
    if (tally.before[i + 1].squares >= kFaintSquares) continue;
    if (matrices[i].boost_log2 == kLargestBoostLog2) break;
    return i;
  }
  return std::nullopt;
}

Magnitude after_weighed_step(const Magnitude& input, const TileStep& step, const Matrix& matrix,
                             std::span<const WeighedRows, 2> weighed, bool underflowed) {
  const ProductShape shape{
      .batch = step.batch_rows.size(), .inner = step.inner, .columns = step.column_rows.size()};
  const StepGains::Norms norms{
      .input = std::sqrt(weighed[0].squares),
      .terms = std::sqrt(weighed[0].weighted_squares),
      .output = std::sqrt(weighed[1].squares) * power_of_two(-matrix.boost_log2),
      .operand = std::sqrt(matrix.squares)};
  const Magnitude result =
      after_step(input, matrix.magnitude, StepGains::from(shape, norms, underflowed));
  return with_exponent(result, result.exp2 - matrix.boost_log2);
}

Magnitude magnitude_after(Magnitude magnitude, const std::vector<TileStep>& steps,
                          const Matrices& matrices, const Tally& tally, std::uint64_t elements) {
  for (std::size_t i = 0; i < steps.size(); ++i) {
    magnitude =
        after_weighed_step(magnitude, steps[i], matrices[i],
                           std::span(tally.before).subspan(i).first<2>(), tally.underflowed);
  }
  // The weighed tiles gave the ratio of noise to signal, and all the tiles give the signal.
  const double sampled_rms = magnitude.rms;
  set_extent(magnitude, tally.output, elements);
  if (sampled_rms > 0) {
    magnitude.noise *= magnitude.rms / sampled_rms;
    magnitude.fresh_noise *= magnitude.rms / sampled_rms;
  }
  return magnitude;
}

}  // namespace

std::uint64_t TilePass::scratch_rows(const PassPlan& plan, std::uint64_t operand_elements) {
  // An element of an operand takes two numbers, and at most one more for a weight.
  return 2 * plan.tile_rows * plan.threads + divide_up(3 * operand_elements, 2 * kLanes);
}

TilePass::TilePass(const PassPlan& plan, Layout& layout, const Layout* output)
    : tables_(plan, layout, output),
      tile_rows_(plan.tile_rows),
      output_elements_(plan.output_elements),
      threads_(plan.threads) {}

Magnitude TilePass::execute(const PassData& data, Workers& workers) const {
  const std::uint64_t thread_rows = 2 * tile_rows_;
  const std::uint64_t spectators = iterations(tables_.spectators);
  // Threads take neighbouring tiles several at a time, lest they write the same cache lines.
  const std::uint64_t stretch =
      threads_ == 1 ? spectators : kLanes * divide_up(spectators, 16 * kLanes * threads_);
  Matrices matrices = pack_all(tables_.steps, data.operands, data.scratch + threads_ * thread_rows);

  const auto process_tiles = [&](Weigh weigh) {
    std::atomic<std::uint64_t> next = 0;
    return tally_tasks<Tally>(workers, threads_, [&](std::uint64_t task) {
      const std::span scratch(data.scratch + task * thread_rows, thread_rows);
      TileWorker worker(tables_, data, matrices, scratch, weigh);
      take_underflow_flag();
      for (std::uint64_t first; (first = next.fetch_add(stretch)) < spectators;) {
        worker.process(first, std::min(first + stretch, spectators));
      }
      worker.tally.underflowed = take_underflow_flag();
      return worker.tally;
    });
  };

  Tally tally = process_tiles(Weigh::kHeavyTiles);
  // A boost must rest on all the tiles, or one that was not weighed could overflow.
  if (faint_step(tally, matrices)) tally = process_tiles(Weigh::kAllTiles);
  while (const std::optional<std::size_t> faint = faint_step(tally, matrices)) {
    std::int64_t& boost_log2 = matrices[*faint].boost_log2;
    boost_log2 -= exponent_of(tally.before[*faint + 1].squares) / 2;
    boost_log2 = std::min(boost_log2, kLargestBoostLog2);
    tally = process_tiles(Weigh::kAllTiles);
  }
  return magnitude_after(data.magnitude, tables_.steps, matrices, tally, output_elements_);
}

Bytes TilePass::table_bytes() const {
  return sizeof(*this) + tables_.table_bytes();
}

}  // namespace harrow
