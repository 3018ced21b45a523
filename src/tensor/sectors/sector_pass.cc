#include "tensor/sectors/sector_pass.h"

#include <utility>

#include "tensor/noise.h"
#include "tensor/sectors/tile_mover.h"
#include "tensor/simd/three.h"

namespace harrow::sectors {
namespace {

// Of a real or an imaginary part, when a number is turned: a little over the root of 2.
constexpr double kGrowthByTwist = 1.5;

constexpr auto kConsecutiveRows = [] {
  std::array<RowOffset, kMostTileExtent> offsets{};
  for (std::size_t i = 0; i < offsets.size(); ++i) offsets[i] = i * sizeof(Row);
  return offsets;
}();

// One thread's work in a pass: one tile after another, each through all the steps.
class Worker {
 public:
  Worker(const PassTables& tables, const BlockTables& block, const PassData& data,
         const PackedOperands& operands, Row* scratch, Weigh weigh)
      : tables_(tables),
        input_(tables, block, Storage::Side::kInput, data.element, data.input.parts,
               data.input.exp2),
        output_(tables, block, Storage::Side::kOutput, data.element, data.output),
        data_(data),
        operands_(operands),
        tiles_{scratch, scratch + tables.tile_rows},
        chunk_(tiles_[1] + tables.tile_rows),
        weigh_(weigh) {
    *tiles_[0] = *tiles_[1] = Row{};
    tally.before.resize(operands.size() + 1);
  }

  void process(const TileLanes& lanes) {
    lanes_ = &lanes;
    const Dither dither = dither_.at(lanes.sector).at(lanes.first);
    weighing_ = weigh_ == Weigh::kAllTiles || (weigh_ == Weigh::kHeavyTiles && weighed_input_ == 0);
    apply_steps(dither);
    double& weighed_output = tally.before.back().squares;
    if (weigh_ == Weigh::kHeavyTiles && !weighing_ &&
        (read_squares_ > kHeavierTile * weighed_input_ ||
         written_.squares > kHeavierTile * weighed_output)) {
      weighing_ = true;
      apply_steps(dither);
    }
    if (weighing_) {
      weighed_input_ += read_squares_;
      weighed_output += written_.squares;
    }
    tally.output.include(written_);
    output_.scatter(lanes, tiles_[operands_.size() % 2],
                    &tables_.output_rows[tables_.output_starts[lanes.sector]]);
  }

  TileTally tally;

 private:
  void apply_steps(const Dither& dither) {
    std::size_t rows = tables_.input.rows(lanes_->sector);
    input_.gather(*lanes_, tiles_[0] + 1);
    if (weigh_ != Weigh::kNoTiles)
      read_squares_ = simd_.measure(std::as_bytes(std::span(tiles_[0] + 1, rows))).squares;
    for (std::size_t step = 0; step < operands_.size(); ++step) {
      Row* const output = tiles_[(step + 1) % 2] + 1;
      rows = apply_step(step, tiles_[step % 2], output, dither.at(step)) - output;
      const std::span written = std::as_writable_bytes(std::span(output, rows));
      if (const std::int64_t boost = operands_[step].boost_log2) {
        multiply_by(data_.element, written, Scale<>::of_log2(boost));
      }
      if (step + 1 == operands_.size()) written_ = simd_.measure(written);
    }
  }

  // Returns the end of what it wrote.
  Row* apply_step(std::size_t index, const Row* input, Row* const output, const Dither& dither) {
    const StepTables& step = tables_.steps[index];
    const PackedOperand& operand = operands_[index];
    const StepTables::Start start = step.starts[lanes_->sector];
    const RowNumber* sources = step.sources.data() + start.source;
    const auto& short_products = tile_moves(operand.type).multiply;
    RowProduct call{.input = chunk_,
                    .output = output,
                    .batch_rows = std::span(kConsecutiveRows).first(1),
                    .careful = operand.careful,
                    .dither = dither};
    for (std::uint32_t number = start.product; number < step.starts[lanes_->sector + 1].product;
         ++number) {
      const Product product = step.products[number];
      const Matrix& matrix = step.matrices[product.matrix];
      call.matrix = operand.elements + matrix.first_element * size_of(operand.type);
      call.inner = matrix.terms.size();
      call.column_rows = std::span(kConsecutiveRows).first(matrix.columns.size());
      for (std::size_t left = product.groups; left > 0;) {
        const auto pass_over = [&](std::size_t groups) {
          sources += groups * call.inner;
          call.output += groups * matrix.columns.size();
          left -= groups;
        };
        const bool is_short = !weighing_ && !operand.careful && call.inner <= short_products.size();
        if (is_short) {
          pass_over(short_products[call.inner - 1](
              {input, sources, call.matrix, call.output, left, matrix.columns.size()}, dither));
          if (left == 0) break;
        }
        const std::size_t groups = std::min(left, matrix.group_rows.size());
        moves_.pick(input, {sources, groups * call.inner}, chunk_);
        if (weighing_) {
          const WeighedRows weighed =
              simd_.weigh(chunk_, groups, {operand.weights + matrix.first_term, call.inner});
          tally.before[index].squares += weighed.squares;
          tally.before[index].weighted_squares += weighed.weighted_squares;
        }
        call.group_rows = std::span(matrix.group_rows).first(groups);
        call.dither = call.dither.at(0);
        operand.multiply(call);
        pass_over(groups);
      }
    }
    if (dither.checks() && (take_underflow_flag() || operand.underflowed)) {
      tally.underflowed = true;
      simd_.add_floor(std::as_writable_bytes(std::span(output, call.output)),
                      range_of(data_.element).floor * power_of_two(operand.level_log2), dither);
    }
    return call.output;
  }

  const PassTables& tables_;
  TileMover input_, output_;
  const PassData& data_;
  const PackedOperands& operands_;
  const SimdKernels& simd_ = simd(data_.element);
  const TileMoves& moves_ = tile_moves(data_.element);
  const Dither dither_ = thread_dither();
  std::array<Row*, 2> tiles_;  // Steps write them in turn.
  Row* chunk_;
  const TileLanes* lanes_ = nullptr;  // Of the current tile.
  Weigh weigh_;
  bool weighing_ = false;
  double weighed_input_ = 0;
  double read_squares_ = 0;  // Of the current tile, as is the next.
  Extent written_;
};

}  // namespace

SectorPass::SectorPass(PassTables tables, ElementType element, unsigned threads, Complex twist)
    : FusedPass(tables.output_elements),
      tables_(std::move(tables)),
      element_(element),
      threads_(threads),
      twist_(twist) {}

std::uint64_t SectorPass::rows_of_threads() const {
  return threads_ * tables_.thread_rows(element_);
}

std::uint64_t SectorPass::scratch_rows() const {
  Bytes bytes = 0;
  for (const StepTables& step : tables_.steps) {
    bytes += step.dense.batch * step.dense.inner * sizeof(double) +
             round_up(room_for_matrix(element_, step.packed_elements), sizeof(double));
  }
  return rows_of_threads() + divide_up(bytes, sizeof(Row));
}

double SectorPass::pack(ElementType type, std::size_t index, const Part& operand,
                        PackedOperand& packed) const {
  const StepTables& step = tables_.steps[index];
  const UnderflowWatch watch(type);
  for (const Matrix& matrix : step.matrices) {
    double* const weights = packed.weights + matrix.first_term;
    simd(type).pack({{&operand, 1}, packed.magnitude.exp2}, {0, matrix.columns, matrix.terms},
                    packed.elements + matrix.first_element * size_of(type), weights);
    for (const double weight : std::span(weights, matrix.terms.size())) packed.squares += weight;
  }
  packed.type = drop_zero_parts(type, packed.elements, step.packed_elements);
  const SimdKernels& kernels = simd(packed.type);
  packed.multiply = kernels.multiply;
  packed.careful = std::ranges::any_of(step.matrices, [&](const Matrix& matrix) {
    return kernels.needs_care(packed.elements + matrix.first_element * size_of(packed.type),
                              matrix.columns.size(), matrix.terms.size(), thread_dither());
  });
  packed.underflowed = watch.underflowed();
  return packed.squares;
}

TileTally SectorPass::process_tiles(const PassData& data, const PackedOperands& operands,
                                    Weigh weigh, Workers& workers) const {
  const BlockTables block = tables_.of_block(data.block);
  const auto scratch = [&](auto task) {
    return data.scratch + task * tables_.thread_rows(element_);
  };
  TileTally tally = tally_tasks<TileTally>(workers, threads_, [&](std::uint64_t task) {
    const UnderflowWatch watch(data.element);
    Worker worker(tables_, block, data, operands, scratch(task), weigh);
    for_each_tile(tables_, block, data.element, {task, threads_},
                  [&](const TileLanes& lanes) { worker.process(lanes); });
    worker.tally.underflowed |= watch.underflowed();
    return worker.tally;
  });
  workers.for_each(threads_, [&](std::uint64_t task) {
    tables_.stored_output.finish(data.block, data.output, element_, twist_, scratch(task)->bytes,
                                 {task, threads_});
  });
  if (twist_ != 1.0) tally.output.largest *= kGrowthByTwist;
  return tally;
}

}  // namespace harrow::sectors
