#include "plan/memory_bound.h"

#include <algorithm>

#include "base/confinement.h"
#include "plan/backward/gradient_shape.h"
#include "plan/geometry.h"
#include "plan/liveness.h"
#include "plan/multiply_geometry.h"
#include "plan/tunables.h"
#include "tensor/simd/product.h"
#include "tensor/tunables.h"

namespace harrow {
namespace {

// The most that the member holds.
struct Holding {
  std::uint64_t elements = 0;
  std::uint64_t pieces = 0;

  Holding operator+(Holding other) const {
    return {elements + other.elements, pieces + other.pieces};
  }
  Holding operator-(Holding other) const {
    return {elements - other.elements, pieces - other.pieces};
  }
  Holding operator*(std::uint64_t count) const { return {elements * count, pieces * count}; }
};

Holding larger(Holding first, Holding second) {
  return {std::max(first.elements, second.elements), std::max(first.pieces, second.pieces)};
}

// The causes of BlockedBytes.
struct Holdings {
  Holding worked;
  Holding in_transit;
  Holding waiting;

  std::uint64_t pieces() const { return (worked + in_transit + waiting).pieces; }
  BlockedBytes bytes(ElementType type) const {
    return {.worked = worked.elements * size_of(type),
            .waiting = waiting.elements * size_of(type),
            .in_transit = in_transit.elements * size_of(type)};
  }
};

class BlockedMemory {
 public:
  BlockedMemory(const Program& program, BlockShare block_share)
      : program_(program), block_share_(block_share), lifetimes_(program) {}

  // Calls `visit(number, holdings)` for each operation in turn.
  template <typename Visit>
  void walk(Visit visit) {
    Holding live;
    for (number_ = 0; number_ < program_.operations.size(); ++number_) {
      const Operation& operation = program_.operations[number_];
      for (ValueId input : inputs_of(operation)) live = live - consumed(input);
      Holdings holdings =
          std::visit([this](const auto& action) { return during(action); }, operation.action);
      holdings.waiting = live;
      if (number_ > 0 && runs_with_next(program_, number_ - 1, lifetimes_)) {
        const ValueId first_input = std::get<Phase>(program_.operations[number_ - 1].action).input;
        holdings.worked.pieces += share(first_input).pieces + kRunTableBytes / kPieceRecordBytes;
      }
      visit(number_, holdings);
      for (ValueId result : results_of(operation)) live = live + share(result);
    }
  }

 private:
  std::uint64_t most_blocks(const Modes& block_modes) const {
    return block_share_.most_blocks(volume(block_modes));
  }

  Holding block(ValueId id) const {
    const Value& value = program_.values[id];
    if (!value.blocked() || value.on_disk()) return {};
    return {stored_elements(value), count_block_pieces(value)};
  }

  Holding share(ValueId id) const {
    return block(id) * most_blocks(program_.values[id].block_modes);
  }
  bool stays(ValueId id) const { return lifetimes_.outlives(id, number_); }
  Holding consumed(ValueId id) const { return stays(id) ? Holding{} : share(id); }

  Holdings during(const Load& load) const { return {.worked = share(load.result)}; }

  Holdings during(const Ones&) const { return {}; }
  Holdings during(const Collect& collect) const { return {.worked = consumed(collect.adjoint)}; }
  Holdings during(const Observe& observe) const {
    const Holding lists{0, block(observe.input).pieces + 2 * observe.terms.size()};
    return {.worked = consumed(observe.input) + lists};
  }
  Holdings during(const Take&) const { return {}; }
  Holdings during(const Join& join) const {
    const Holding whole = share(join.result);
    return {.worked = whole + Holding{0, whole.pieces}};  // Its parts have records too.
  }
  Holdings during(const KrylovStep& step) const {
    const bool begins = step.stage == KrylovStep::Stage::kBegin;
    return {.worked = share(step.vector) * (begins ? step.basis.size() : 1)};
  }
  Holdings during(const Copy& copy) const {
    heed_confinement();
    // It also lists the magnitudes of one block.
    const Holding list{0, count_block_pieces(program_.values[copy.result])};
    return {.worked = consumed(copy.input) + share(copy.result) + list};
  }

  Holdings during(const Gradient& gradient) const {
    const Holding read = consumed(gradient.phase.input) + consumed(gradient.phase.result);
    const Holding made = gradient.input_adjoint ? share(*gradient.input_adjoint) : Holding{};
    Holding worked{std::max(read.elements, made.elements), read.pieces + made.pieces};
    // A lane lists the parts of its block. For each operand it has a few records, and one for each
    // choice of the block modes that the operand has.
    std::uint64_t in_lane = (block(gradient.phase.input) + block(gradient.phase.result)).pieces;
    for (ValueId id : gradient.operand_adjoints) {
      in_lane += 3 + volume(shared_with(gradient.phase.block_modes, program_.values[id].modes));
    }
    worked.pieces += gradient.phase.blocks_at_once * in_lane;
    return {.worked = worked};
  }

  Holdings during(const Phase& phase) const {
    if (phase.block_modes.empty()) return {};
    const ExchangeShape exchange = exchange_shape(program_, phase);
    const Holding in = stays(phase.input) ? Holding{} : block(phase.input);
    const Holding out =
        Holding{round_up(volume(exchange.piece), kGrainElements), 1} * volume(exchange.cutting);
    const Value& result = program_.values[phase.result];
    const bool has_window = result.blocked() && result.block_modes != phase.block_modes;

    Holding needed = larger(larger(in, out) * most_blocks(phase.block_modes), share(phase.result));
    // The result's records exist from the start, beside the input's and those of unsent pieces.
    needed.pieces += result.blocked() ? share(phase.result).pieces : volume(phase.block_modes);
    // Each further thread lists the parts of its own block.
    needed.pieces += (phase.blocks_at_once - 1) * (block(phase.input) + out).pieces;
    return {.worked = needed, .in_transit = has_window ? out * phase.blocks_at_once : Holding{}};
  }

  Holdings during(const Multiply& multiply) const {
    const Modes& grid = program_.values[multiply.result].block_modes;
    const std::uint64_t group =
        std::min<std::uint64_t>(multiply.blocks_per_group, most_blocks(grid));
    const auto panel = [&](ValueId operand) {
      return Panel{most_operand_blocks(grid, program_.values[operand].block_modes, group),
                   block(operand).elements};
    };
    const std::uint64_t least = least_window(panel(multiply.left), panel(multiply.right));
    Holding window{std::max(least, multiply.window_elements),
                   kRecordsPerProduct * most_blocks(grid) + kRecordsPerSend * kMostBlocksAhead};
    Holding worked = share(multiply.result);
    for (ValueId operand : {multiply.left, multiply.right}) {
      const Modes& block_modes = program_.values[operand].block_modes;
      worked = worked + consumed(operand);
      // All sends are posted at once: each block, to at most every result block that needs it.
      const std::uint64_t users = volume(without(grid, block_modes));
      window.pieces += kRecordsPerSend * most_blocks(block_modes) * users;
    }
    return {.worked = worked, .in_transit = window};
  }

  const Program& program_;
  BlockShare block_share_;
  Lifetimes lifetimes_;
  std::size_t number_ = 0;  // Of the operation in hand.
};

template <typename T>
Bytes heap_bytes(const std::vector<T>& vector) {
  constexpr Bytes kHeader = 8, kAlignment = 16, kLeast = 32;  // Of glibc's allocator.
  if (vector.empty()) return 0;
  return std::max(kLeast, round_up(vector.size() * sizeof(T) + kHeader, kAlignment));
}

Bytes heap_bytes(const Phase& phase) {
  Bytes bytes = heap_bytes(phase.block_modes) + heap_bytes(phase.steps);
  for (const Absorb& step : phase.steps) bytes += heap_bytes(step.summed);
  return bytes;
}

Bytes heap_bytes(const SectorPhase& phase) {
  Bytes bytes = 2 * sizeof phase + heap_bytes(phase.shape.input.legs) +
                heap_bytes(phase.shape.passes) + heap_bytes(phase.shape.sliced) +
                heap_bytes(phase.tape);
  for (const SectorPassShape& pass : phase.shape.passes) {
    bytes += heap_bytes(pass.steps) + heap_bytes(pass.order);
    for (const SectorStep& step : pass.steps) bytes += heap_bytes(step.operand);
  }
  return bytes;
}

// The decoded plan, and the executor's record of each value. A leaf's axes take no more than its
// modes do, and the path no more than the loads.
Bytes plan_bytes(const Program& program) {
  Bytes bytes = heap_bytes(program.origins) + 2 * heap_bytes(program.modes) +
                2 * heap_bytes(program.values) + heap_bytes(program.operations);
  for (const Value& value : program.values) {
    bytes += heap_bytes(value.block_modes) + heap_bytes(value.modes);
  }
  for (const Operation& operation : program.operations) {
    if (const auto* load = std::get_if<Load>(&operation.action)) {
      bytes += sizeof(Indices) + sizeof(Load) + heap_bytes(program.values[load->result].modes);
    } else if (const auto* phase = std::get_if<Phase>(&operation.action)) {
      bytes += heap_bytes(*phase);
    } else if (const auto* gradient = std::get_if<Gradient>(&operation.action)) {
      bytes += heap_bytes(gradient->phase) + heap_bytes(gradient->operand_adjoints);
    } else if (const auto* observe = std::get_if<Observe>(&operation.action)) {
      bytes += heap_bytes(observe->terms);
      for (const Observe::Term& term : observe->terms) bytes += 2 * heap_bytes(term.rows);
    } else if (const auto* take = std::get_if<Take>(&operation.action)) {
      bytes += heap_bytes(take->fixed);
    } else if (const auto* join = std::get_if<Join>(&operation.action)) {
      bytes += heap_bytes(join->parts) + heap_bytes(join->fixed);
    } else if (std::holds_alternative<Copy>(operation.action)) {
      bytes += 4 * sizeof(Bytes);  // Its place in the file.
    }
  }
  bytes += heap_bytes(program.legend);
  for (const Indices& axes : program.environments) bytes += 2 * sizeof axes + heap_bytes(axes);
  for (const Basis& basis : program.charges.bases) bytes += sizeof(Basis) + heap_bytes(basis);
  Bytes tables = 0;
  for (const auto* phases : {&program.sector_phases, &program.sector_gradients}) {
    for (const auto& [value, phase] : *phases) {
      bytes += heap_bytes(phase);
      tables = std::max(tables, phase.table_bytes + program.threads * phase.block_bytes);
    }
  }
  bytes += heap_bytes(program.charges.images) + heap_bytes(program.charges.phases);
  return bytes + tables;
}

}  // namespace

MemoryBound bound_memory(const Program& program, BlockShare block_share) {
  // A search for eigenvalues counts too: its small matrices need no more.
  const bool has_gradients = !program.environments.empty() && program.readings.empty();
  MemoryBound bound{.replicated = program.replicated_elements * size_of(program.element),
                    .workspace = program.workspace_elements * size_of(program.element),
                    .plan = plan_bytes(program),
                    .packing = has_multiply(program) || has_gradients
                                   ? program.threads * kPackingBytesPerThread
                                   : 0,
                    .process = fixed_overhead(program.threads)};
  if (has_gradients) {
    bound.process +=
        kGradientTableBytes + kGradientShapeBytes + (program.threads - 1) * kRunTableBytes;
  }
  bound.process += program.cache_bytes + program.correction_bytes.shared +
                   program.threads * program.correction_bytes.per_block;
  BlockedMemory(program, block_share).walk([&](std::size_t number, const Holdings& holdings) {
    bound.piece_records = std::max(bound.piece_records, holdings.pieces() * kPieceRecordBytes);
    if (holdings.bytes(program.element).total() <= bound.blocked.total()) return;
    bound.blocked = holdings.bytes(program.element);
    bound.worst_operation = number;
  });
  bound.large_streams = count_large_streams(bound.blocked.total(), program.threads);
  bound.pinned_pieces = std::min(divide_up(bound.blocked.total(), kBlockBytesPerPin),
                                 bound.piece_records / kPieceRecordBytes);
  bound.process += bound.large_streams * kStreamBytes + bound.pinned_pieces * kPinRecordBytes;
  if (block_share.weight == block_share.total && program.slices_at_once > 1) {
    bound.further_slices = (program.slices_at_once - 1) * (bound.total() - kProcessBytes) +
                           program.slices_at_once * kHeldResultBytes;
  }
  // Any member may add the runs up afterwards, with the plan but no pool.
  const Bytes adding_up =
      fixed_overhead(1) + bound.plan + program.environments.size() * kAddedOutputBytes;
  bound.process += adding_up - std::min(adding_up, bound.total());
  return bound;
}

std::vector<BlockedBytes> blocked_memory_over_time(const Program& program, Rank gang_size) {
  std::vector<BlockedBytes> by_operation;
  BlockedMemory(program, BlockShare{1, gang_size}).walk([&](std::size_t, const Holdings& holdings) {
    by_operation.push_back(holdings.bytes(program.element));
  });
  return by_operation;
}

Bytes fixed_overhead(unsigned threads) {
  static_assert(kThreadBytes > kKernelBytesPerThread);
  return kProcessBytes + kRunTableBytes + kFileBufferBytes + threads * kThreadBytes;
}

unsigned count_large_streams(Bytes blocks, unsigned threads) {
  return std::min<Bytes>({blocks / kBlockBytesPerStream, divide_up(threads, 2), kMostStreams});
}

std::uint64_t needed_workspace(const Program& program) {
  RunCosts runs;
  return needed_workspace(program, runs);
}

std::uint64_t needed_workspace(const Program& program, RunCosts& runs) {
  const auto block = [&](ValueId id) { return stored_elements(program.values[id]); };
  std::uint64_t elements = 2 * block(program.result);
  for (const Operation& operation : program.operations) {
    std::uint64_t needed = 0;
    if (const auto* phase = std::get_if<Phase>(&operation.action)) {
      const RunCost cost = runs.of(program, *phase, program.threads_per_run(*phase));
      needed = phase->blocks_at_once * round_up(cost.workspace_elements, kGrainElements);
    } else if (const auto* multiply = std::get_if<Multiply>(&operation.action)) {
      needed = block(multiply->left) + block(multiply->right) + block(multiply->result);
    } else if (const auto* gradient = std::get_if<Gradient>(&operation.action)) {
      const Phase& reversed = gradient->phase;
      needed = reversed.blocks_at_once * gradient_cost(program, reversed).workspace_elements;
    } else if (const auto* collect = std::get_if<Collect>(&operation.action)) {
      if (program.values[collect->adjoint].blocked()) needed = block(collect->adjoint);
    } else if (const auto* copy = std::get_if<Copy>(&operation.action)) {
      needed = block(copy->result);
    } else if (const auto* observe = std::get_if<Observe>(&operation.action)) {
      if (program.values[observe->input].blocked())
        needed = std::max<std::uint64_t>(block(observe->input), observe->terms.size());
    } else if (const auto* step = std::get_if<KrylovStep>(&operation.action)) {
      if (program.values[step->vector].blocked()) needed = block(step->vector);
    } else if (std::holds_alternative<Load>(operation.action)) {
      // A Load brings a scattered block together. The half is what format 8 asks of a plan.
      const ValueId loaded = result_of(operation);
      needed = (program.values[loaded].blocked() ? block(loaded) : 0) + block(loaded) / 2;
    }
    elements = std::max(elements, needed);
  }
  return round_up(elements, kGrainElements);
}

Bytes gang_allowance(Bytes cap) {
  return cap - std::clamp(kPlanningReserve, cap / 64, cap / 4);
}

}  // namespace harrow
