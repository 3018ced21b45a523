// One member's part of a Phase: each of its blocks goes through the run, and on to the exchange.
#pragma once

#include <map>
#include <vector>

#include "execute/accuracy/guarding.h"
#include "execute/context.h"
#include "execute/operations/block_threads.h"
#include "plan/geometry.h"
#include "tensor/dither.h"
#include "tensor/run.h"

namespace harrow {

class Exchange;

class CompiledPhase {
 public:
  CompiledPhase(Context& context, const Phase& phase);

  void execute();
  // Like execute_multiply_stage(). The phase has blocks.
  double execute_stage(StageProgress& progress, double share);
  // Executes this phase and the next, one block at a time: see runs_with_next().
  void execute_with(CompiledPhase& next, Dither own_dither, Dither next_dither);

  // False if it was compiled for the slice or the run in hand.
  bool serves_every_slice() const;
  Bytes heap_bytes() const;

 private:
  CompiledPhase(Context& context, const Phase& phase, const RunShape& shape);
  CompiledPhase(Context& context, const Phase& phase, const RunShape& shape, const RunCost& cost,
                std::vector<Run::Stop> stops = {});

  void execute_replicated();
  void execute_and_gather();
  void execute_and_exchange();
  void compute_and_hold(std::uint64_t block, BlockScratch& scratch, BlockThreads& threads);
  void take_over_held_output();
  std::vector<Piece> take_held(std::uint64_t block);
  void compute_pieces(std::uint64_t block, BlockScratch& scratch, BlockThreads& threads,
                      Exchange& exchange, std::vector<Piece>& pieces);

  void run_block(std::uint64_t block, BlockScratch& scratch, std::span<Part> output,
                 const std::function<void()>& before_writing = {}) const;
  // Run::execute(), with its guards.
  void execute_run(std::span<const Part> input, std::span<const Part> operands,
                   std::span<Part> output, std::span<std::byte> workspace, Workers& workers,
                   const std::function<void()>& before_writing = {}, std::uint64_t block = 0) const;
  Magnitude rehearse(std::uint64_t block, BlockScratch& scratch, std::size_t parts) const;
  void find_input(std::uint64_t block, BlockScratch& scratch) const;
  void end_block(std::uint64_t block);
  void release_input(std::uint64_t block);
  bool consumes_input() const;
  Bytes freed_per_block() const;

  Context& context_;
  const Phase& phase_;
  std::function<std::uint64_t(std::uint64_t, std::uint64_t)> entries_of_piece_;  // See Exchange.
  Run run_;
  std::unique_ptr<PhaseGuard> guard_;
  double flops_per_block_;
  Seconds allowance_per_block_;
  std::uint64_t input_elements_, output_elements_;  // Of one block.

  // From a block's number to where its part of a replicated value starts.
  Projection input_start_;
  std::vector<Projection> operand_starts_;
  Projection input_elements_at_;  // From an element of that part of the input to its offset.

  std::vector<Part> operands_;  // Of a replicated phase, which allocates nothing.

  // The output of earlier stages, during the last. Its records are as small as those of unsent
  // pieces, which is what the memory bound allows for.
  struct Held {
    Magnitude magnitude;
    std::vector<Allocation> pieces;
  };
  std::map<std::uint64_t, Held> held_;  // By block.
};

}  // namespace harrow
