#include "tensor/sectors/sector_worker.h"

#include "tensor/noise.h"

namespace harrow::sectors {
namespace {

constexpr auto kConsecutiveRows = [] {
  std::array<RowOffset, kMostTileExtent> offsets{};
  for (std::size_t i = 0; i < offsets.size(); ++i) offsets[i] = i * sizeof(Row);
  return offsets;
}();

}  // namespace

SectorWorker::SectorWorker(const PassTables& tables, const BlockTables& block, const PassData& data,
                           const PackedOperands& operands, Row* scratch, Weigh weigh)
    : tables_(tables),
      block_(block),
      data_(data),
      operands_(operands),
      input_(tables, block, Storage::Side::kInput, data.element, data.input.parts, data.input.exp2),
      output_(tables, block, Storage::Side::kOutput, data.element, data.output),
      kernels_(step_kernels(data.element)),
      multiplier_(dither_.role, tables.output_elements >= kLeastGeneratedElements),
      tiles_{scratch, scratch + tables.tile_rows},
      chunks_{tiles_[1] + tables.tile_rows, tiles_[1] + tables.tile_rows + tables.chunk_rows},
      picked_(chunks_[1] + tables.chunk_rows),
      lines_(tables.most_requested_lines()),
      weigh_(weigh) {
  *tiles_[0] = *tiles_[1] = *chunks_[0] = *chunks_[1] = Row{};
  tally.before.resize(operands.size() + 1);
}

// A tile waits until the next is known, whose input it requests.
void SectorWorker::process(Share share) {
  for_each_tile(tables_, block_, data_.element, share, [&](const TileLanes& next) {
    lanes_.count == 0 ? input_.locate(next) : process_tile(&next);
    lanes_ = next;
  });
  if (lanes_.count > 0) process_tile(nullptr);
}

void SectorWorker::process_tile(const TileLanes* next) {
  const double read_squares = input_.gather(tiles_[0] + 1);
  lines_.clear();
  output_.locate(lanes_);
  output_.list_lines(lines_);
  if (next) {
    input_.locate(*next);
    input_.list_lines(lines_);
  }
  const std::size_t sides = tables_.input.rows(lanes_.sector) + tables_.output.rows(lanes_.sector);
  multiplier_.request(lines_.spread_over(sides * operands_.size() / 2));

  tile_dither_ = dither_.at(lanes_.sector).at(lanes_.first);
  const bool samples = weigh_ == Weigh::kHeavyTiles;
  weighing_ = weigh_ == Weigh::kAllTiles ||
              (samples && (weighed_input_ == 0 || read_squares > kHeavierTile * weighed_input_));
  apply_steps();
  double& weighed_output = tally.before.back().squares;
  if (samples && !weighing_ && written_.squares > kHeavierTile * weighed_output) {
    weighing_ = true;
    input_.locate(lanes_);
    input_.gather(tiles_[0] + 1);
    if (next) input_.locate(*next);
    apply_steps();
  }
  if (weighing_) {
    weighed_input_ += read_squares;
    weighed_output += written_.squares;
  }
  tally.output.include(written_);
  output_.scatter(tiles_[tables_.stages.size() % 2],
                  &tables_.output_rows[tables_.output_starts[lanes_.sector]]);
}

void SectorWorker::apply_steps() {
  written_ = {};
  const Row* end = tiles_[0] + 1 + tables_.input.rows(lanes_.sector);
  for (std::size_t number = 0, step = 0; const Stage& stage : tables_.stages) {
    end = apply_stage(stage, step, {tiles_[number % 2], end}, tiles_[(number + 1) % 2] + 1);
    step += stage.steps;
    ++number;
  }
}

Row* SectorWorker::apply_stage(const Stage& stage, std::size_t first, std::span<const Row> input,
                               Row* output) {
  const std::uint32_t sector = lanes_.sector;
  const Summation of_first = summation_for(first, input);
  if (stage.steps == 1)
    return apply_step(first, {input.data(), nullptr, sector, of_first}, output, first);
  // What underflowed in gathering, or in the boost of the step before, may lie in any chunk.
  const bool underflowed = dither_.checks() && take_underflow_flag();
  tally.underflowed |= underflowed;
  const std::size_t last = first + stage.steps - 1;
  const RowNumber* sources = stage.sources.data() + stage.starts[sector].source;
  const auto& starts = tables_.steps[first].starts;
  for (auto number = stage.starts[sector].chunk; number < stage.starts[sector + 1].chunk;
       ++number) {
    Chunk chunk{input.data(), sources, stage.kinds[number], of_first, underflowed};
    sources += starts[chunk.kind + 1].source - starts[chunk.kind].source;
    const std::uint64_t place = kStepsPerPass * (number + std::uint64_t{1});
    for (std::size_t step = first; step < last; ++step) {
      const Row* const rows = chunks_[step % 2];
      const Row* const end = apply_step(step, chunk, chunks_[step % 2] + 1, place + step);
      chunk = {rows, nullptr, chunk.kind, summation_for(step + 1, {rows, end})};
    }
    output = apply_step(last, chunk, output, place + last);
  }
  return output;
}

// All the rows together span at least as much as the terms of any sum. Sums that may have to be
// compensated are screened later, a few at a time.
Summation SectorWorker::summation_for(std::size_t step, std::span<const Row> rows) const {
  const Care& care = operands_[step].care;
  if (care.at_most() != Summation::kLifted) return care.at_most();
  const std::span one = std::span(kConsecutiveRows).first(1);
  return care.summation_for(
      {.input = rows.data(), .inner = rows.size(), .batch_rows = one, .group_rows = one});
}

// `place` tells it from the tile's other steps and chunks.
Row* SectorWorker::apply_step(std::size_t index, const Chunk& chunk, Row* const output,
                              std::uint64_t place) {
  const StepTables& step = tables_.steps[index];
  const PackedOperand& operand = operands_[index];
  const StepTables::Start start = step.starts[chunk.kind];
  StepCall call{.rows = chunk.input,
                .sources = chunk.sources ? chunk.sources : step.sources.data() + start.source,
                .products = {step.products.data() + start.product,
                             step.products.data() + step.starts[chunk.kind + 1].product},
                .elements = operand.elements,
                .output = output};
  if (weighing_) weigh(index, call);
  Row* end = nullptr;
  if (chunk.summation == Summation::kPlain) {
    end = multiplier_.multiply(call, operand.type, Sums::kPlain);
  } else if (chunk.summation == Summation::kLifted) {
    const bool each_part_alone = !is_real(operand.type) && !dither_.turned;
    Lift lift(tile_dither_.at(place), step.most_terms * (each_part_alone ? 2 : 1));
    call.lift = &lift;
    end = multiplier_.multiply(call, operand.type, dither_.turned ? Sums::kTurned : Sums::kLifted);
  } else {
    end = multiply_carefully(index, call, tile_dither_.at(place));
  }
  const std::span written = std::as_writable_bytes(std::span(output, end));
  if (dither_.checks() && (take_underflow_flag() || operand.underflowed || chunk.underflowed)) {
    tally.underflowed = true;
    const double floor = kRange.floor * power_of_two(operand.level_log2);
    simd(data_.element).add_floor(written, floor, tile_dither_.at(place));
  }
  if (operand.boost_log2 != 0)
    multiply_by(data_.element, written, Scale<>::of_log2(operand.boost_log2));
  if (index + 1 == operands_.size()) written_.include(kernels_.measure({output, end}));
  return end;
}

void SectorWorker::weigh(std::size_t step, const StepCall& call) {
  for (const RowNumber* sources = call.sources; const Product& product : call.products) {
    const double* const weights =
        operands_[step].weights + tables_.steps[step].matrices[product.matrix].first_term;
    const WeighedRows weighed =
        kernels_.weigh(call.rows, sources, product.groups, {weights, product.terms});
    tally.before[step].squares += weighed.squares;
    tally.before[step].weighted_squares += weighed.weighted_squares;
    sources += std::size_t{product.groups} * product.terms;
  }
}

// By the dense kernels, on copies of a few groups at a time.
Row* SectorWorker::multiply_carefully(std::size_t step, const StepCall& call, Dither dither) {
  const PackedOperand& operand = operands_[step];
  const RowNumber* sources = call.sources;
  RowProduct dense{.input = picked_,
                   .output = call.output,
                   .batch_rows = std::span(kConsecutiveRows).first(1),
                   .dither = dither};
  for (const Product& product : call.products) {
    const std::span group_rows = tables_.steps[step].matrices[product.matrix].group_rows;
    dense.matrix = call.elements + product.first_element * size_of(operand.type);
    dense.inner = product.terms;
    dense.stretches = stretches_of(product.terms, dither.role);
    dense.column_rows = std::span(kConsecutiveRows).first(product.columns);
    for (std::size_t left = product.groups, groups = 0; left > 0; left -= groups) {
      groups = std::min(left, group_rows.size());
      tile_moves(data_.element).pick(call.rows, {sources, groups * product.terms}, picked_);
      dense.group_rows = group_rows.first(groups);
      dense.dither = dense.dither.at(0);
      operand.care.multiply(dense);
      sources += groups * product.terms;
      dense.output += groups * product.columns;
    }
  }
  return dense.output;
}

}  // namespace harrow::sectors
