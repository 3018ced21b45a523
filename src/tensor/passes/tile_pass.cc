#include "tensor/passes/tile_pass.h"

#include <atomic>

#include "tensor/noise.h"
#include "tensor/simd/three.h"

namespace harrow {
namespace {

void describe(const PassData& data, const PackedOperands& operands, PassWatch& watch) {
  watch.magnitude_of_input = data.magnitude;
  watch.output.exp2 = watch.input.exp2 = data.input.exp2;
  for (const PackedOperand& operand : operands)
    watch.output.exp2 += operand.magnitude.exp2 - operand.boost_log2;
}

}  // namespace

ProductShape TilePass::shape_of(std::size_t step) const {
  const TileStep& own = tables_.steps[step];
  return {.batch = iterations(own.matrices), .inner = own.inner, .columns = own.column_rows.size()};
}

std::uint64_t TilePass::packed_elements(std::size_t step) const {
  const ProductShape shape = shape_of(step);
  return shape.batch * shape.inner * shape.columns;
}

std::uint64_t TilePass::rows_of_threads() const {
  return threads_ * TileWorker::scratch_rows(tile_rows_);
}

double TilePass::pack(ElementType type, std::size_t index, const Part& operand,
                      PackedOperand& packed) const {
  const TileStep& step = tables_.steps[index];
  const SimdKernels& kernels = simd(type);
  const UnderflowWatch watch;
  const std::uint64_t matrices = iterations(step.matrices);
  const Bytes matrix_bytes = step.inner * step.column_offsets.size() * size_of(type);
  double most_squares = 0;
  Odometer from(step.matrices);
  for (std::uint64_t matrix = 0; matrix < matrices; ++matrix, from.advance()) {
    const std::span weights(packed.weights + matrix * step.inner, step.inner);
    kernels.pack({{&operand, 1}, packed.magnitude.exp2},
                 {from[0], step.column_offsets, step.inner_offsets},
                 packed.elements + matrix * matrix_bytes, weights.data());
    double squares = 0;
    for (const double weight : weights) squares += weight;
    packed.squares += squares;
    most_squares = std::max(most_squares, squares);
  }
  packed.type = drop_zero_parts(type, packed.elements, matrices * matrix_bytes / size_of(type));
  const Dither dither = thread_dither();
  packed.care = Care(packed.type, packed.elements, matrices * step.column_offsets.size(),
                     step.inner, stretches_of(step, dither.role), dither);
  if (step.multiply_adds >= kLeastSparseMultiplyAdds) {
    packed.zeros =
        generated::zeros_of(packed.type, packed.elements, matrices, matrix_bytes / size_of(type));
  }
  if (step.seed_for_three && !packed.is_corrected && !is_real(packed.type) &&
      packed.care.at_least() != Summation::kLifted) {
    packed.shared = kernels.prepare_three(packed.elements, matrices * step.column_offsets.size(),
                                          step.inner, *step.seed_for_three);
  }
  packed.underflowed = watch.underflowed();
  return most_squares;
}

std::uint64_t TilePass::scratch_rows(const PassPlan& plan, std::uint64_t operand_elements) {
  // An element of an operand has at most one weight, and is aligned for it.
  const Bytes element =
      sizeof(double) + round_up(room_for_matrix(plan.first_shape.element, 1), sizeof(double));
  return TileWorker::scratch_rows(plan.tile_rows) * plan.threads +
         divide_up(operand_elements * element, sizeof(Row));
}

TilePass::TilePass(const PassPlan& plan, const Layout& input, const Layout& output)
    : FusedPass(plan.output_elements),
      tables_(TileTables::of(plan, input, output)),
      tile_rows_(plan.tile_rows),
      threads_(plan.threads) {}

TileTally TilePass::process_tiles(const PassData& data, const PackedOperands& operands, Weigh weigh,
                                  Workers& workers) const {
  const std::uint64_t spectators = iterations(tables_.spectators),
                      lanes = lanes_of(data.element) * tables_.form.lines;
  // Threads take neighbouring tiles several at a time, lest they write the same cache lines.
  const std::uint64_t stretch =
      threads_ == 1 ? spectators : lanes * divide_up(spectators, 16 * lanes * threads_);
  std::atomic<std::uint64_t> next = 0;
  if (data.watch) describe(data, operands, *data.watch);
  TileTally tally = tally_tasks<TileTally>(workers, threads_, [&](std::uint64_t task) {
    Row* const scratch = data.scratch + task * TileWorker::scratch_rows(tile_rows_);
    TileWorker worker(tables_, data, operands, tile_rows_, scratch, weigh);
    const UnderflowWatch watch;
    for (std::uint64_t first; (first = next.fetch_add(stretch)) < spectators;) {
      worker.process(first, std::min(first + stretch, spectators));
    }
    worker.tally.underflowed |= watch.underflowed();
    return worker.tally;
  });
  if (data.watch) {
    data.watch->input.seen = tally.seen[0];
    data.watch->output.seen = tally.seen[1];
  }
  return tally;
}

Bytes TilePass::table_bytes() const {
  return sizeof(*this) + tables_.table_bytes();
}

}  // namespace harrow
