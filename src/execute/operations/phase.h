// One member's part of a Phase: each of its blocks goes through the run, and on to the exchange.
#pragma once

#include <vector>

#include "execute/context.h"
#include "execute/operations/block_threads.h"
#include "plan/geometry.h"
#include "tensor/dither.h"
#include "tensor/run.h"

namespace harrow {

class Exchange;

// Compiled once, and then good for every slice.
class CompiledPhase {
 public:
  CompiledPhase(Context& context, const Phase& phase);

  void execute();
  // Executes this phase and the next, one block at a time: see runs_with_next().
  void execute_with(CompiledPhase& next, Dither own_dither, Dither next_dither);

  Bytes heap_bytes() const;

 private:
  CompiledPhase(Context& context, const Phase& phase, const RunShape& shape);
  CompiledPhase(Context& context, const Phase& phase, const RunShape& shape, const RunCost& cost);

  void execute_replicated();
  void execute_and_gather();
  void execute_and_exchange();
  void compute_pieces(std::uint64_t block, BlockScratch& scratch, BlockThreads& threads,
                      Exchange& exchange, std::vector<Piece>& pieces);

  void run_block(std::uint64_t block, BlockScratch& scratch, std::span<Part> output,
                 const std::function<void()>& before_writing = {}) const;
  void find_input(std::uint64_t block, BlockScratch& scratch) const;
  void end_block(std::uint64_t block);
  void release_input(std::uint64_t block);
  bool consumes_input() const;
  Bytes freed_per_block() const;

  Context& context_;
  const Phase& phase_;
  Run run_;
  double flops_per_block_;
  Seconds allowance_per_block_;
  std::uint64_t input_elements_;  // Of one block.

  // From a block's number to where its part of a replicated value starts.
  Projection input_start_;
  std::vector<Projection> operand_starts_;
  Projection input_elements_at_;  // From an element of that part of the input to its offset.

  std::vector<Part> operands_;  // Of a replicated phase, which allocates nothing.
};

}  // namespace harrow
