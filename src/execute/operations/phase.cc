#include "execute/operations/phase.h"

#include <algorithm>
#include <map>

#include "base/hang_detection/tick.h"
#include "base/hang_detection/watched_thread.h"
#include "execute/accuracy/perturbation.h"
#include "execute/allowance.h"
#include "execute/operations/exchange.h"
#include "execute/stages.h"
#include "execute/transfers.h"
#include "tensor/guards/fold.h"
#include "tensor/sectors/sector_run.h"
#include "tensor/sectors/slices.h"

namespace harrow {
namespace {

RunCost cost_of(const Program& program, const Phase& phase, const RunShape& shape) {
  const SectorPhase* sectors = program.sectors_of(phase.result);
  return sectors ? sectors->cost : run_cost(shape, program.threads_per_run(phase));
}

// See sector_run(). A phase in sectors has absorbed all the leaves that were loaded before it.
Complex twist_after(const Context& context, const Phase& phase) {
  const Checks& checks = context.plan.checks;
  if (!context.program.is_mirrored() || !checks.turned || !is_perturbed(checks.runs[context.run]))
    return 1;
  std::complex<long double> product = 1;
  for (const Operation& operation : context.program.operations) {
    if (std::get_if<Phase>(&operation.action) == &phase) break;
    if (const auto* load = std::get_if<Load>(&operation.action))
      product *= leaf_phase(checks.seed_of(context.run), load->leaf);
  }
  return Complex(product / std::conj(product));
}

Run compile(const Context& context, const Phase& phase, const RunShape& shape,
            std::vector<Run::Stop>* stops, EntriesOfPiece& entries_of_piece) {
  const Program& program = context.program;
  const unsigned threads = program.threads_per_run(phase);
  const SectorPhase* sectors = program.sectors_of(phase.result);
  if (!sectors) return Run(shape, threads, stops);
  const SectorRunShape own = shape_in_slice(program, sectors->shape, context.slice);
  std::function<void()> on_miscalculation;
  if (context.auditing == Auditing::kStrict) on_miscalculation = fail_repetition;
  const Complex twist = twist_after(context, phase);
  SectorRun compiled = sector_run(program.charges, own, shape, threads, twist, on_miscalculation);
  entries_of_piece = std::move(compiled.entries_of_piece);
  return std::move(compiled.run);
}

}  // namespace

CompiledPhase::CompiledPhase(Context& context, const Phase& phase)
    : CompiledPhase(context, phase, run_shape(context.program, phase)) {}

// Runs are compiled for the plan's threads, since that is what the workspace was sized for.
CompiledPhase::CompiledPhase(Context& context, const Phase& phase, const RunShape& shape)
    : CompiledPhase(context, phase, shape, cost_of(context.program, phase, shape)) {}

CompiledPhase::CompiledPhase(Context& context, const Phase& phase, const RunShape& shape,
                             const RunCost& cost, std::vector<Run::Stop> stops)
    : context_(context),
      phase_(phase),
      run_(compile(context, phase, shape, is_guarded(context) ? &stops : nullptr,
                   entries_of_piece_)),
      flops_per_block_(flops_per_multiply_add(shape.element) * cost.multiply_adds),
      allowance_per_block_(
          allowance_for(cost.weighted_multiply_adds, cost.elements_moved + volume(shape.input))),
      input_elements_(volume(shape.input)),
      output_elements_(volume(shape.output)),
      operands_(phase.steps.size()) {
  if (is_guarded(context) && !context.program.sectors_of(phase.result))
    guard_ = std::make_unique<PhaseGuard>(context, phase, shape, run_, stops);
  if (phase.block_modes.empty()) return;
  const std::vector<Value>& values = context.program.values;
  input_start_ = Projection(phase.block_modes, values[phase.input].modes);
  input_elements_at_ = Projection(shape.input, values[phase.input].modes);
  for (const Absorb& step : phase.steps) {
    operand_starts_.emplace_back(phase.block_modes, values[step.operand].modes);
  }
}

bool CompiledPhase::serves_every_slice() const {
  const SectorPhase* sectors = context_.program.sectors_of(phase_.result);
  return !sectors || !(varies_by_slice(sectors->shape) || context_.program.is_mirrored());
}

Bytes CompiledPhase::heap_bytes() const {
  constexpr Bytes kPerOperand = sizeof(Part) + 2 * sizeof(Projection);
  return sizeof(*this) + run_.table_bytes() + (guard_ ? guard_->table_bytes() : 0) +
         operands_.size() * kPerOperand;
}

void CompiledPhase::execute() {
  if (phase_.block_modes.empty()) {
    execute_replicated();
  } else if (context_.program.values[phase_.result].blocked()) {
    execute_and_exchange();
  } else {
    execute_and_gather();
  }
  if (guard_) guard_->finish();
  context_.values.release(phase_.input);
}

double CompiledPhase::execute_stage(StageProgress& progress, double share) {
  const BlockStage stage(context_, phase_, progress, share);
  if (stage.first) context_.values.start_share(kHeldOutput, held_output(context_.program, phase_));
  if (stage.last) {
    take_over_held_output();
    context_.counted_share = stage.share;
    execute();
    context_.counted_share = 1;
    return stage.share;
  }
  BlockThreads threads(context_, phase_);
  threads.for_each_block([&](std::uint64_t block, BlockScratch& scratch) {
    if (std::ranges::binary_search(stage.blocks, block)) compute_and_hold(block, scratch, threads);
  });
  return stage.share;
}

void CompiledPhase::compute_and_hold(std::uint64_t block, BlockScratch& scratch,
                                     BlockThreads& threads) {
  Values& values = context_.values;
  Share& held = values.share(kHeldOutput);
  std::byte* staging = scratch.workspace.data() + values.bytes(run_.output_staging());
  const std::span<Piece> pieces = held.block(block);
  std::vector<Part> output(pieces.size());
  for (std::size_t i = 0; i < pieces.size(); ++i) output[i].data = staging + i * held.piece_bytes;
  run_block(block, scratch, output);
  threads.exclusively([&] {
    end_block(block);
    for (Piece& piece : pieces) piece.elements = values.pool().allocate(held.piece_bytes);
    context_.count_done(1.0 / held.blocks.size());
  });
  for (std::size_t i = 0; i < pieces.size(); ++i) pieces[i].update(output[i]);
}

void CompiledPhase::take_over_held_output() {
  Share& share = context_.values.share(kHeldOutput);
  for (std::uint64_t block = share.blocks.begin; block < share.blocks.end; ++block) {
    const std::span<Piece> pieces = share.block(block);
    if (pieces.front().elements.stretches().empty()) continue;
    Held& held = held_[block] = {pieces.front().magnitude, std::vector<Allocation>(pieces.size())};
    for (std::size_t i = 0; i < pieces.size(); ++i) held.pieces[i] = std::move(pieces[i].elements);
  }
  context_.values.drop_share(kHeldOutput);
}

// None, unless an earlier stage has computed the block. For one thread at a time.
std::vector<Piece> CompiledPhase::take_held(std::uint64_t block) {
  std::vector<Piece> pieces;
  if (const auto held = held_.extract(block)) {
    for (Allocation& elements : held.mapped().pieces) {
      pieces.push_back({std::move(elements), held.mapped().magnitude});
    }
  }
  return pieces;
}

void CompiledPhase::execute_with(CompiledPhase& next, Dither own_dither, Dither next_dither) {
  Exchange at_home(context_, phase_, freed_per_block());
  at_home.count_no_progress();
  const DitherScope of_exchange(next_dither);
  Exchange exchange(context_, next.phase_, freed_per_block(), 0, next.entries_of_piece_);
  BlockThreads threads(context_, phase_);
  threads.for_each_block([&](std::uint64_t block, BlockScratch& scratch) {
    std::vector<Piece> between, pieces;
    const DitherScope of_own(own_dither);
    compute_pieces(block, scratch, threads, at_home, between);
    at_home.deliver(block, std::move(between));
    const DitherScope of_next(next_dither);
    next.compute_pieces(block, scratch, threads, exchange, pieces);
    exchange.narrow_if_planned(block, pieces);
    exchange.deliver(block, std::move(pieces));
  });
  exchange.finish();
  context_.values.release(phase_.input);
  context_.values.release(next.phase_.input);
}

void CompiledPhase::execute_replicated() {
  const hang_detection::Allowance allowance(allowance_per_block_);
  Values& values = context_.values;
  for (std::size_t i = 0; i < operands_.size(); ++i) {
    operands_[i] = values.replicated(phase_.steps[i].operand);
  }
  Part& result = values.replicated(phase_.result);
  const auto execute_once = [&] {
    execute_run({&values.replicated(phase_.input), 1}, operands_, {&result, 1}, values.workspace(),
                context_.workers);
    return result.magnitude;
  };
  const Magnitude first = execute_once();
  if (guard_ && guard_->repeats_blocks()) {
    execute_once();
    guard_->compare(first, result.magnitude);
  }
  if (context_.rank == 0) context_.stats.flops += flops_per_block_;
}

// Each block is computed straight into its place in the result, and sent from there to all: in a
// wide gang through rank 0, so that no link is made for this alone.
void CompiledPhase::execute_and_gather() {
  const Rank size = context_.gang_size;
  const std::uint64_t blocks = volume(phase_.block_modes);
  const std::uint64_t elements = volume(context_.program.values[phase_.result].modes) / blocks;
  const Bytes bytes = context_.values.bytes(elements);
  Part& result = context_.values.replicated(phase_.result);
  std::vector<Magnitude> magnitudes(blocks);
  const auto buffers_of = [&](BlockRange range) -> Transport::Buffers {
    return {std::as_writable_bytes(std::span(magnitudes).subspan(range.begin, range.size())),
            std::span(result.data + range.begin * bytes, range.size() * bytes)};
  };

  // Members that finish early need not wait for this one to take their blocks.
  Transfers transfers(context_);
  const bool through_rank_0 = is_wide(size);
  for (Rank peer = 0; peer < size && (!through_rank_0 || context_.rank == 0); ++peer) {
    const BlockRange theirs = context_.block_map.owned(peer, blocks);
    if (peer != context_.rank && theirs.size() > 0) transfers.receive(peer, buffers_of(theirs));
  }

  const BlockRange mine = context_.block_map.owned(context_.rank, blocks);
  BlockThreads threads(context_, phase_);
  threads.for_each_block([&](std::uint64_t block, BlockScratch& scratch) {
    Part output{result.data + block * bytes};
    bool was_held = false;
    threads.exclusively([&] {
      for (const Piece& whole : take_held(block)) {
        whole.elements.copy_to(output.data);
        output.magnitude = whole.magnitude;
        was_held = true;
      }
    });
    if (!was_held) run_block(block, scratch, {&output, 1});
    magnitudes[block] = output.magnitude;
    threads.exclusively([&] {
      if (!was_held) end_block(block);
      context_.count_done(1.0 / mine.size());
    });
  });

  for (Rank distance = 1; distance < size && mine.size() > 0; ++distance) {
    const Rank peer = (context_.rank + distance) % size;
    if (!through_rank_0 || peer == 0) transfers.send(peer, buffers_of(mine));
  }
  transfers.finish();
  if (through_rank_0) broadcast(context_, buffers_of({0, blocks}));

  std::vector<Part> parts(blocks);
  for (std::uint64_t block = 0; block < blocks; ++block) {
    parts[block] = {result.data + block * bytes, magnitudes[block]};
  }
  result.magnitude = unify_sealed(context_, parts, elements);
}

// Peers expect the blocks' messages in order. So the output of a block that ends early waits in the
// pool, while its thread goes on to the next block.
void CompiledPhase::execute_and_exchange() {
  struct Undelivered {
    std::vector<Piece> pieces;
    bool computed = false;
  };
  // It outlives the threads, so that one that throws frees nothing while another uses the pool.
  std::map<std::uint64_t, Undelivered> undelivered;
  std::uint64_t next = context_.block_map.owned(context_.rank, volume(phase_.block_modes)).begin;
  Exchange exchange(context_, phase_, freed_per_block(), held_.size(), entries_of_piece_);
  BlockThreads threads(context_, phase_);
  threads.for_each_block([&](std::uint64_t block, BlockScratch& scratch) {
    Undelivered* own = nullptr;
    threads.exclusively([&] { own = &(undelivered[block] = {take_held(block)}); });
    if (own->pieces.empty()) compute_pieces(block, scratch, threads, exchange, own->pieces);
    exchange.narrow_if_planned(block, own->pieces);
    threads.exclusively([&] {
      own->computed = true;
      for (; undelivered.contains(next) && undelivered[next].computed; ++next) {
        exchange.deliver(next, std::move(undelivered.extract(next).mapped().pieces));
      }
    });
  });
  exchange.finish();
}

// The run writes straight into the pieces if there is room for them, which there is once it has
// finished with its input. Otherwise, and for any piece that is scattered, it writes to its staging
// area. An input is freed and its output allocated in one turn, lest another thread take the room.
void CompiledPhase::compute_pieces(std::uint64_t block, BlockScratch& scratch,
                                   BlockThreads& threads, Exchange& exchange,
                                   std::vector<Piece>& pieces) {
  std::byte* staging = scratch.workspace.data() + context_.values.bytes(run_.output_staging());
  pieces.resize(exchange.pieces_per_block());
  std::vector<Part> output(pieces.size());
  bool allocate_first = false;
  const auto place_output = [&] {
    threads.exclusively([&] {
      if (run_.frees_input_early()) release_input(block);
      allocate_first = run_.frees_input_early() || exchange.has_room_for_block();
      if (allocate_first) exchange.allocate_block(pieces);
    });
    for (std::size_t i = 0; i < pieces.size(); ++i) {
      Allocation& allocation = pieces[i].elements;
      output[i].data = allocation.contiguous() ? allocation.writable_data()
                                               : staging + i * exchange.piece_bytes();
    }
  };
  run_block(block, scratch, output, std::cref(place_output));
  threads.exclusively([&] {
    end_block(block);
    if (!allocate_first) exchange.allocate_block(pieces);
  });
  for (std::size_t i = 0; i < pieces.size(); ++i) pieces[i].update(output[i]);
}

void CompiledPhase::run_block(std::uint64_t block, BlockScratch& scratch, std::span<Part> output,
                              const std::function<void()>& before_writing) const {
  const hang_detection::Allowance allowance(allowance_per_block_);
  Values& values = context_.values;
  const DitherScope of_block(block);
  find_input(block, scratch);
  scratch.operands.clear();
  for (std::size_t i = 0; i < phase_.steps.size(); ++i) {
    scratch.operands.push_back(values.replicated(phase_.steps[i].operand));
    scratch.operands[i].data += values.bytes(operand_starts_[i](block));
  }
  std::optional<Magnitude> first;
  if (guard_ && guard_->repeats_blocks()) first = rehearse(block, scratch, output.size());
  execute_run(scratch.input, scratch.operands, output, scratch.workspace, scratch.workers,
              before_writing, block);
  if (first) guard_->compare(*first, output.front().magnitude);
}

// Runs the block into the staging area, and leaves it ready to be run again.
Magnitude CompiledPhase::rehearse(std::uint64_t block, BlockScratch& scratch,
                                  std::size_t parts) const {
  const Values& values = context_.values;
  std::byte* staging = scratch.workspace.data() + values.bytes(run_.output_staging());
  std::vector<Part> output(parts);
  for (std::size_t i = 0; i < parts; ++i)
    output[i].data = staging + i * values.bytes(output_elements_ / parts);
  execute_run(scratch.input, scratch.operands, output, scratch.workspace, scratch.workers, {},
              block);
  find_input(block, scratch);
  return output.front().magnitude;
}

void CompiledPhase::execute_run(std::span<const Part> input, std::span<const Part> operands,
                                std::span<Part> output, std::span<std::byte> workspace,
                                Workers& workers, const std::function<void()>& before_writing,
                                std::uint64_t block) const {
  if (guard_)
    return guard_->execute(run_, input, operands, output, workspace, workers, before_writing,
                           block);
  run_.execute(input, operands, output, workspace, workers, before_writing, block);
}

void CompiledPhase::find_input(std::uint64_t block, BlockScratch& scratch) const {
  Values& values = context_.values;
  std::byte* staging = scratch.workspace.data() + values.bytes(run_.input_staging());
  std::vector<Part>& input = scratch.input;
  input.clear();
  if (context_.program.values[phase_.input].blocked()) {
    Share& share = values.share(phase_.input);
    for (const Piece& piece : share.block(block)) {
      input.push_back(piece.contiguous(staging + input.size() * share.piece_bytes));
    }
    return;
  }
  const Part& whole = values.replicated(phase_.input);
  std::byte* const start = whole.data + values.bytes(input_start_(block));
  const std::uint64_t row = input_elements_at_.contiguous();
  Seal seal;  // Of the source, since the copy may change before the run has read it.
  for (std::uint64_t element = 0; element < input_elements_; element += row) {
    std::byte* const source = start + values.bytes(input_elements_at_(element));
    hang_detection::copy_ticking(source, values.bytes(row), staging + values.bytes(element));
    if (guard_) seal += seal_of({source, whole.magnitude}, values.bytes(row));
  }
  input.push_back({staging, whole.magnitude});
  if (guard_) input.back().magnitude.seal = seal;
}

void CompiledPhase::end_block(std::uint64_t block) {
  release_input(block);
  context_.stats.flops += flops_per_block_;
  context_.supervisor.check_alive();
}

void CompiledPhase::release_input(std::uint64_t block) {
  if (!consumes_input()) return;
  context_.values.pool().free_each(elements_of(context_.values.share(phase_.input).block(block)));
}

Bytes CompiledPhase::freed_per_block() const {
  if (!consumes_input()) return 0;
  const Share& input = context_.values.share(phase_.input);
  return input.pieces_per_block * round_up(input.piece_bytes, Pool::kGrain);
}

bool CompiledPhase::consumes_input() const {
  return context_.program.values[phase_.input].blocked() && !context_.values.kept(phase_.input);
}

}  // namespace harrow
