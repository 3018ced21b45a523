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
        chunks_{tiles_[1] + tables.tile_rows, tiles_[1] + tables.tile_rows + tables.chunk_rows},
        picked_(chunks_[1] + tables.chunk_rows),
        weigh_(weigh) {
    *tiles_[0] = *tiles_[1] = *chunks_[0] = *chunks_[1] = Row{};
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
    output_.scatter(lanes, tiles_[tables_.stages.size() % 2],
                    &tables_.output_rows[tables_.output_starts[lanes.sector]]);
  }

  TileTally tally;

 private:
  // The rows that one step takes at a time.
  struct Chunk {
    const Row* input;
    const RowNumber* sources;  // Null for the step's own.
    std::uint32_t kind;
    bool underflowed = false;  // Before the step.
  };

  void apply_steps(const Dither& dither) {
    read_squares_ = input_.gather(*lanes_, tiles_[0] + 1);
    written_ = {};
    for (std::size_t number = 0, step = 0; const Stage& stage : tables_.stages) {
      apply_stage(stage, step, tiles_[number % 2], tiles_[(number + 1) % 2] + 1, dither);
      step += stage.steps;
      ++number;
    }
  }

  void apply_stage(const Stage& stage, std::size_t first, const Row* input, Row* output,
                   const Dither& dither) {
    const std::uint32_t sector = lanes_->sector;
    if (stage.steps == 1) {
      apply_step(first, {input, nullptr, sector}, output, dither.at(first));
      return;
    }
    // What underflowed in gathering, or in the boost of the step before, may lie in any chunk.
    const bool underflowed = dither.checks() && take_underflow_flag();
    tally.underflowed |= underflowed;
    const std::size_t last = first + stage.steps - 1;
    const RowNumber* sources = stage.sources.data() + stage.starts[sector].source;
    const auto& starts = tables_.steps[first].starts;
    for (auto number = stage.starts[sector].chunk; number < stage.starts[sector + 1].chunk;
         ++number) {
      Chunk chunk{input, sources, stage.kinds[number], underflowed};
      sources += starts[chunk.kind + 1].source - starts[chunk.kind].source;
      const Dither own = dither.at(kStepsPerPass + number);
      for (std::size_t step = first; step < last; ++step) {
        apply_step(step, chunk, chunks_[step % 2] + 1, own.at(step));
        chunk = {chunks_[step % 2], nullptr, chunk.kind};
      }
      output = apply_step(last, chunk, output, own.at(last));
    }
  }

  // Returns the end of what it wrote.
  Row* apply_step(std::size_t index, const Chunk& chunk, Row* const output, const Dither& dither) {
    const StepTables& step = tables_.steps[index];
    const PackedOperand& operand = operands_[index];
    const StepTables::Start start = step.starts[chunk.kind];
    const RowNumber* sources = chunk.sources ? chunk.sources : step.sources.data() + start.source;
    const auto& short_products =
        (operand.type == data_.element ? moves_ : tile_moves(operand.type)).multiply;
    const bool is_lifted = operand.care.at_most() == Summation::kLifted;
    const std::size_t most_short_terms = takes_short_products(operand) ? short_products.size() : 0;
    Lift lift(dither);
    Row* end = output;
    for (auto number = start.product; number < step.starts[chunk.kind + 1].product; ++number) {
      const auto [which, groups] = step.products[number];
      const Matrix& matrix = step.matrices[which];
      const std::size_t terms = matrix.terms.size();
      if (is_lifted && terms <= most_short_terms)
        lift.prepare(is_real(operand.type) ? terms : 2 * terms);
      const ShortProduct product{
          .rows = chunk.input,
          .sources = sources,
          .matrix = operand.elements + matrix.first_element * size_of(operand.type),
          .output = end,
          .groups = groups,
          .columns = matrix.columns.size(),
          .is_screened = operand.care.at_most() == Summation::kCompensated,
          .lift = is_lifted ? &lift : nullptr};
      const std::size_t done =
          terms <= most_short_terms ? short_products[terms - 1](product, dither) : 0;
      if (done < groups) multiply_rest(index, matrix, product, done, dither.at(number));
      sources += groups * terms;
      end += groups * product.columns;
    }
    const std::span written = std::as_writable_bytes(std::span(output, end));
    if (dither.checks() && (take_underflow_flag() || operand.underflowed || chunk.underflowed)) {
      tally.underflowed = true;
      simd_.add_floor(written, range_of(data_.element).floor * power_of_two(operand.level_log2),
                      dither);
    }
    if (operand.boost_log2 != 0)
      multiply_by(data_.element, written, Scale<>::of_log2(operand.boost_log2));
    if (index + 1 == operands_.size()) written_.include(simd_.measure(written));
    return end;
  }

  bool takes_short_products(const PackedOperand& operand) const {
    return !weighing_ && operand.care.at_least() != Summation::kCompensated;
  }

  // From group `done` on. The general kernel takes a few, and then the short one goes on if it may.
  [[gnu::noinline]] void multiply_rest(std::size_t index, const Matrix& matrix, ShortProduct left,
                                       std::size_t done, const Dither& dither) {
    const PackedOperand& operand = operands_[index];
    const auto& short_products = tile_moves(operand.type).multiply;
    RowProduct call{
        .input = picked_, .batch_rows = std::span(kConsecutiveRows).first(1), .dither = dither};
    call.matrix = left.matrix;
    call.inner = matrix.terms.size();
    call.stretches = stretches_of(call.inner, dither.role);
    call.column_rows = std::span(kConsecutiveRows).first(left.columns);
    const auto pass_over = [&](std::size_t groups) {
      left.sources += groups * call.inner;
      left.output += groups * left.columns;
      left.groups -= groups;
    };
    for (pass_over(done); left.groups > 0;) {
      const std::size_t groups = std::min(left.groups, matrix.group_rows.size());
      moves_.pick(left.rows, {left.sources, groups * call.inner}, picked_);
      if (weighing_) {
        const WeighedRows weighed =
            simd_.weigh(picked_, groups, {operand.weights + matrix.first_term, call.inner});
        tally.before[index].squares += weighed.squares;
        tally.before[index].weighted_squares += weighed.weighted_squares;
      }
      call.output = left.output;
      call.group_rows = std::span(matrix.group_rows).first(groups);
      call.dither = call.dither.at(0);
      operand.care.multiply(call);
      pass_over(groups);
      if (takes_short_products(operand) && call.inner <= short_products.size())
        pass_over(short_products[call.inner - 1](left, dither));
    }
  }

  const PassTables& tables_;
  TileMover input_, output_;
  const PassData& data_;
  const PackedOperands& operands_;
  const SimdKernels& simd_ = simd(data_.element);
  const TileMoves& moves_ = tile_moves(data_.element);
  const Dither dither_ = thread_dither();
  std::array<Row*, 2> tiles_,
      chunks_;  // Stages write the first in turn, and their steps the second.
  Row* picked_;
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
  const Dither dither = thread_dither();
  packed.care = Care(packed.type);
  for (const Matrix& matrix : step.matrices) {
    if (packed.care.at_least() != Summation::kPlain) break;
    const std::size_t terms = matrix.terms.size();
    packed.care.include(
        Care(packed.type, packed.elements + matrix.first_element * size_of(packed.type),
             matrix.columns.size(), terms, stretches_of(terms, dither.role), dither));
  }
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
