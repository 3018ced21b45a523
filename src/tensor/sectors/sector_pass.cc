#include "tensor/sectors/sector_pass.h"

#include <utility>

#include "tensor/noise.h"
#include "tensor/sectors/sector_worker.h"
#include "tensor/simd/three.h"

namespace harrow::sectors {
namespace {

// Of a real or an imaginary part, when a number is turned: a little over the root of 2.
constexpr double kGrowthByTwist = 1.5;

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
  const UnderflowWatch watch;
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
    const UnderflowWatch watch;
    SectorWorker worker(tables_, block, data, operands, scratch(task), weigh);
    worker.process({task, threads_});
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
