#include "tensor/passes/tile_pass.h"

#include <atomic>
#include <boost/container/static_vector.hpp>
#include <optional>

#include "tensor/noise.h"

namespace harrow {
namespace {

// A step whose output has squares below this is close to underflow. The pass is then done again,
// with the tiles enlarged after that step.
constexpr double kFaintSquares = 0x1p-500;
constexpr std::int64_t kLargestBoostLog2 = 1000;

// An operand as the kernel reads it.
struct Matrix {
  Magnitude magnitude;
  Factor* elements = nullptr;
  double* weights = nullptr;  // For each batch and inner index, the squares of its columns.
  double squares = 0;
  std::int64_t boost_log2 = 0;
};
using Matrices = boost::container::static_vector<Matrix, kStepsPerPass>;

void pack(const TileStep& step, const Part& operand, Matrix& matrix) {
  const double scale = scale_for(operand.magnitude, matrix.magnitude.exp2);
  Odometer from(step.operand);
  Factor* to = matrix.elements;
  for (std::size_t batch = 0; batch < step.batch_rows.size(); ++batch) {
    const std::span weights(matrix.weights + batch * step.inner, step.inner);
    std::ranges::fill(weights, 0);
    for (std::size_t column = 0; column < step.column_rows.size(); ++column) {
      const Complex* column_start = operand.data + from[0];
      for (std::size_t k = 0; k < step.inner; ++k) {
        const Complex value = column_start[step.inner_offsets[k]] * scale;
        *to++ = Factor::of(value);
        weights[k] += square_of(value);
      }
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
                        .elements = reinterpret_cast<Factor*>(free + weights),
                        .weights = free});
    free += weights * (1 + 3 * steps[i].column_rows.size());
    pack(steps[i], operands[i], matrices.back());
  }
  return matrices;
}

void boost(std::span<Row> rows, std::int64_t log2) {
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

enum class Weigh { kHeavyTiles, kAllTiles };

// One thread's work on one tile after another.
//
// Weighing a tile at each step is too dear to do for all. The first is weighed, and then each one
// that is much heavier, coming or going, than those weighed so far.
class TileWorker {
 public:
  TileWorker(const TileTables& tables, const PassData& data, const Matrices& matrices,
             std::span<Row> scratch, Weigh weigh)
      : tables_(tables), data_(data), matrices_(matrices), scratch_(scratch), weigh_(weigh) {}

  void process(std::uint64_t first_spectator, std::size_t lanes) {
    Odometer spectator(tables_.spectators, first_spectator);
    lanes_ = lanes;
    for (std::size_t lane = 0; lane < lanes; ++lane, spectator.advance()) {
      input_lanes_[lane] = spectator[0];
      output_lanes_[lane] = spectator[1];
    }
    double& weighed_output = tally.before[matrices_.size()].squares;
    weighing_ = gather() > kHeavierTile * tally.before[0].squares || weigh_ == Weigh::kAllTiles;
    const Extent written = scatter(apply_steps());
    if (!weighing_ && written.squares > kHeavierTile * weighed_output) {
      weighing_ = true;
      gather();
      apply_steps();
    }
    if (weighing_) weighed_output += written.squares;
    tally.output.include(written);
  }

  Tally tally;

 private:
  double gather() {
    const RowPlaces& rows = tables_.input_rows;
    return simd_.gather(data_.input, {{input_lanes_.data(), lanes_}, rows.outer, rows.inner},
                        scratch_.data());
  }

  Extent scatter(const Row* tile) {
    const RowPlaces& rows = tables_.output_rows;
    return simd_.scatter(tile, {{output_lanes_.data(), lanes_}, rows.outer, rows.inner},
                         data_.output);
  }

  const Row* apply_steps() {
    Row *from = scratch_.data(), *to = from + scratch_.size() / 2;
    for (std::size_t i = 0; i < matrices_.size(); ++i) {
      apply_step(i, from, to);
      std::swap(from, to);
    }
    return from;
  }

  void apply_step(std::size_t index, const Row* from, Row* to) {
    const TileStep& step = tables_.steps[index];
    const Factor* matrix = matrices_[index].elements;
    const double* weights = matrices_[index].weights;
    for (const std::uint16_t batch_row : step.batch_rows) {
      if (weighing_) {
        const WeighedRows weighed =
            simd_.weigh(from, step.group_rows.size(), {weights, step.inner});
        tally.before[index].squares += weighed.squares;
        tally.before[index].weighted_squares += weighed.weighted_squares;
      }
      simd_.multiply({from, matrix, to + batch_row, step.inner, step.group_rows, step.column_rows});
      from += step.group_rows.size() * step.inner;
      matrix += step.column_rows.size() * step.inner;
      weights += step.inner;
    }
    if (matrices_[index].boost_log2 != 0) {
      const auto rows = step.batch_rows.size() * step.group_rows.size() * step.column_rows.size();
      boost({to, rows}, matrices_[index].boost_log2);
    }
  }

  const SimdKernels& simd_ = simd();
  const TileTables& tables_;
  const PassData& data_;
  const Matrices& matrices_;
  std::span<Row> scratch_;
  Weigh weigh_;
  std::array<Location, kLanes> input_lanes_, output_lanes_;
  std::size_t lanes_ = 0;
  bool weighing_ = false;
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
  // An element of an operand takes three numbers, and at most one more for a weight.
  return 2 * plan.tile_rows * plan.threads + divide_up(4 * operand_elements, 2 * kLanes);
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
  const std::uint64_t stretch = kLanes * divide_up(spectators, 16 * kLanes * threads_);
  Matrices matrices = pack_all(tables_.steps, data.operands, data.scratch + threads_ * thread_rows);

  const auto process_tiles = [&](Weigh weigh) {
    std::atomic<std::uint64_t> next = 0;
    return tally_tasks<Tally>(workers, threads_, [&](std::uint64_t task) {
      const std::span scratch(data.scratch + task * thread_rows, thread_rows);
      TileWorker worker(tables_, data, matrices, scratch, weigh);
      take_underflow_flag();
      for (std::uint64_t first; (first = next.fetch_add(stretch)) < spectators;) {
        for (const auto end = std::min(first + stretch, spectators); first < end; first += kLanes) {
          worker.process(first, std::min<std::uint64_t>(kLanes, end - first));
        }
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
