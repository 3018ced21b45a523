// One thread's work in a pass: one tile after another, each through all the steps. See tables.h.
#pragma once

#include "tensor/passes/tile_worker.h"
#include "tensor/sectors/step_multiplier.h"
#include "tensor/sectors/tile_mover.h"

namespace harrow::sectors {

class SectorWorker {
 public:
  // `scratch` has the tables' thread_rows().
  SectorWorker(const PassTables& tables, const BlockTables& block, const PassData& data,
               const PackedOperands& operands, Row* scratch, Weigh weigh);

  void process(Share share);

  TileTally tally;

 private:
  // The rows that one step takes at a time.
  struct Chunk {
    const Row* input;
    const RowNumber* sources;  // Null for the step's own.
    std::uint32_t kind;
    Summation summation;
    bool underflowed = false;  // Before the step.
  };

  // `next` is null for the last.
  void process_tile(const TileLanes* next);
  void apply_steps();
  // These two return the end of what they wrote.
  Row* apply_stage(const Stage& stage, std::size_t first, std::span<const Row> input, Row* output);
  Row* apply_step(std::size_t index, const Chunk& chunk, Row* output, std::uint64_t place);
  Summation summation_for(std::size_t step, std::span<const Row> rows) const;
  void weigh(std::size_t step, const StepCall& call);
  Row* multiply_carefully(std::size_t step, const StepCall& call, Dither dither);

  const PassTables& tables_;
  const BlockTables& block_;
  const PassData& data_;
  const PackedOperands& operands_;
  TileMover input_, output_;
  const StepKernels& kernels_;
  const Dither dither_ = thread_dither();
  StepMultiplier multiplier_;
  std::array<Row*, 2> tiles_, chunks_;  // Stages write the first in turn, and steps the second.
  Row* picked_;
  LineList lines_;
  Weigh weigh_;
  double weighed_input_ = 0;

  // Of the current tile:
  TileLanes lanes_;
  Dither tile_dither_;
  bool weighing_ = false;
  Extent written_;
};

}  // namespace harrow::sectors
