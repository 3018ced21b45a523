#include "plan/backward/differentiate.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "plan/backward/gradient_shape.h"
#include "plan/backward/replay.h"
#include "plan/backward/tunables.h"
#include "plan/liveness.h"
#include "plan/memory_bound.h"
#include "plan/multiply_geometry.h"
#include "plan/tunables.h"
#include "tensor/sectors/slices.h"
#include "tensor/simd/product.h"
#include "tensor/tunables.h"

namespace harrow::backward {
namespace {

Modes all_modes(const Value& value) {
  return followed_by(value.block_modes, value.modes);
}

class Differentiator {
 public:
  Differentiator(const Factored& factored, Replay replay)
      : factored_(factored),
        forward_(factored.program),
        program_{.origins = forward_.origins,
                 .modes = forward_.modes,
                 .sliced = forward_.sliced,
                 .element = forward_.element,
                 .threads = forward_.threads,
                 .cache_bytes = forward_.cache_bytes,
                 .charges = forward_.charges},
        replay_(std::move(replay)),
        copies_(forward_.values.size()),
        on_disk_(forward_.values.size()),
        adjoints_(forward_.values.size()) {}

  Program run() {
    obtain({forward_.result});
    program_.result = copies_[forward_.result];
    adjoints_[forward_.result] = add_ones({});
    for (std::size_t number = forward_.operations.size(); number-- > 0;) {
      const Operation& operation = forward_.operations[number];
      if (factored_.makes_factor[number]) {
        // Its leaves get their environments from the merged operand.
      } else if (const auto* phase = std::get_if<Phase>(&operation.action)) {
        const SectorPhase* sectors = forward_.sectors_of(phase->result);
        sectors ? reverse(*phase, *sectors) : reverse(*phase);
      } else if (const auto* multiply = std::get_if<Multiply>(&operation.action)) {
        reverse(*multiply);
      } else {
        reverse(std::get<Load>(operation.action));
      }
      replay_.let_go(inputs_of(operation));
    }
    program_.operations.shrink_to_fit();
    program_.values.shrink_to_fit();
    return std::move(program_);
  }

 private:
  void obtain(const ValueIds& values) {
    for (const auto [kind, id, saved] : replay_.obtain(values)) {
      Value value = forward_.values[id];
      if (kind == ReplayStep::Kind::kWrite) {
        value.keeping = Keeping::kOnDisk;
        on_disk_[id] = add_value(std::move(value));
        program_.operations.push_back({Copy{copies_[id], on_disk_[id]}});
        continue;
      }
      if (!saved) value.keeping = Keeping::kRemade;
      copies_[id] = add_value(std::move(value));
      if (const SectorPhase* sectors = forward_.sectors_of(id);
          sectors && kind == ReplayStep::Kind::kMake) {
        program_.sector_phases.emplace(copies_[id], *sectors);
      }
      program_.operations.push_back(kind == ReplayStep::Kind::kRead
                                        ? Operation{Copy{on_disk_[id], copies_[id]}}
                                        : on_copies(forward_.operations[replay_.maker(id)]));
    }
  }

  Operation on_copies(Operation operation) const {
    if (auto* load = std::get_if<Load>(&operation.action)) {
      load->result = copies_[load->result];
    } else if (auto* multiply = std::get_if<Multiply>(&operation.action)) {
      for (ValueId* id : {&multiply->left, &multiply->right, &multiply->result}) *id = copies_[*id];
    } else {
      Phase& phase = std::get<Phase>(operation.action);
      for (ValueId* id : {&phase.input, &phase.result}) *id = copies_[*id];
      for (Absorb& step : phase.steps) step.operand = copies_[step.operand];
    }
    return operation;
  }

  void reverse(const Load& load) {
    const Value& loaded = forward_.values[load.result];
    ValueId adjoint = adjoint_of(load.result, loaded.block_modes);
    if (program_.values[adjoint].piece_modes > 0) adjoint = repacked(adjoint, loaded.modes);
    program_.operations.push_back({Collect{adjoint, load.leaf}});
  }

  void reverse(const Phase& phase) {
    if (phase.steps.empty()) {
      adjoints_[phase.input] = adjoint_of(phase.result, phase.block_modes);
      return;
    }
    const ValueIds inputs = inputs_of({phase});
    obtain(inputs);
    Gradient gradient{.phase = phase};
    Phase& copy = gradient.phase;
    copy.result = adjoint_of(phase.result, phase.block_modes);
    copy.input = copies_[phase.input];
    for (Absorb& step : copy.steps) step.operand = copies_[step.operand];
    const bool input_is_operand =
        !phase.block_modes.empty() && !forward_.values[phase.input].blocked();
    if (input_is_operand) make_input_an_operand(copy);

    const GradientShape shape = gradient_shape(program_, copy, program_.element);
    std::vector<ValueId> made;  // In the order of `inputs`, with one for all factors of an operand.
    if (!input_is_operand) {
      gradient.input_adjoint = add_value({phase.block_modes, shape.steps.front().backward.output});
      made.push_back(*gradient.input_adjoint);
    }
    for (const GradientStep& step : shape.steps) {
      gradient.operand_adjoints.push_back(add_value({.modes = step.operand_adjoint}));
      made.push_back(gradient.operand_adjoints.back());
    }
    for (std::size_t i = 0, next = 0; next < made.size(); ++next) {
      const auto merged = factored_.merged.find(inputs[i]);
      const bool is_factor = merged != factored_.merged.end();
      adjoints_[is_factor ? merged->second.operand : inputs[i]] = made[next];
      i += is_factor ? merged->second.factors : 1;
    }
    const auto steps = static_cast<std::uint32_t>(copy.steps.size());
    program_.operations.push_back({std::move(gradient), steps});
  }

  // The adjoint goes back through the phase's exchange, and then through its steps.
  void reverse(const Phase& phase, const SectorPhase& sectors) {
    const SectorRunShape& shape = sectors.shape;
    ValueId adjoint = exchanged_back(phase, shape);
    pieces_of_adjoint_ = shape.output_cut;
    if (!phase.steps.empty()) {
      adjoint = add_gradient(phase, sectors, adjoint);
      pieces_of_adjoint_ = {};
    }
    if (shape.dense_input) {
      adjoint = add_phase({.input = adjoint}, {.modes = forward_.values[phase.input].modes});
      note_copy(adjoint, {.input = shape.input,
                          .input_cut = pieces_of_adjoint_,
                          .dense_output = shape.dense_input,
                          .sliced = shape.sliced});
    }
    adjoints_[phase.input] = adjoint;
  }

  ValueId exchanged_back(const Phase& phase, const SectorRunShape& shape) {
    const Value& result = forward_.values[phase.result];
    const Modes leaving = shape.output_cut.parts > 1 ? Modes{all_modes(result).front()} : Modes();
    const Mode piece =
        shape.dense_output ? piece_mode(forward_, kGrainElements) : result.modes.back();
    const ValueId id = add_phase({.input = adjoints_[phase.result], .block_modes = leaving},
                                 packed_value(leaving, phase.block_modes, piece));
    note_copy(id, {.input = output_of(forward_.charges.group, shape),
                   .input_cut = pieces_of_adjoint_,
                   .block_cut = shape.output_cut,
                   .output_cut = shape.block_cut,
                   .dense_input = shape.dense_output,
                   .sliced = sliced_after(shape)});
    return id;
  }

  // Says that the last operation is a phase in sectors with no steps.
  void note_copy(ValueId result, SectorRunShape shape) {
    const RunShape stored = run_shape(program_, std::get<Phase>(program_.operations.back().action));
    const std::uint64_t elements = volume(stored.input) + volume(stored.output);
    program_.sector_phases[result] = {
        std::move(shape), {.workspace_elements = elements, .elements_moved = 1.0 * elements}};
  }

  // Returns the input's adjoint. Each of its blocks is in one piece.
  ValueId add_gradient(const Phase& phase, SectorPhase sectors, ValueId adjoint) {
    obtain(inputs_of({phase}));
    const ValueId made = add_value({phase.block_modes, run_shape(forward_, phase).input});
    Gradient gradient{.phase = phase, .input_adjoint = made};
    gradient.phase.input = copies_[phase.input];
    gradient.phase.result = adjoint;
    for (Absorb& step : gradient.phase.steps) {
      adjoints_[step.operand] = add_value({.modes = forward_.values[step.operand].modes});
      gradient.operand_adjoints.push_back(adjoints_[step.operand]);
      step.operand = copies_[step.operand];
    }
    program_.operations.push_back(
        {std::move(gradient), static_cast<std::uint32_t>(phase.steps.size())});

    const double tape = std::reduce(sectors.tape.begin(), sectors.tape.end());
    RunCost& cost = sectors.cost;
    cost.weighted_multiply_adds = kSectorGradientGrowth * cost.weighted_multiply_adds +
                                  kCostOfTapeRow * tape * size_of(forward_.element) / kRowBytes;
    cost.multiply_adds *= kSectorGradientGrowth;
    cost.elements_moved += kTripsOfTape * tape;
    sectors.table_bytes *= kSectorGradientGrowth;
    program_.sector_gradients.emplace(adjoint, std::move(sectors));
    return made;
  }

  // Several blocks may read the same part of a replicated input, as they do of an operand. So it
  // becomes one, which the number 1 absorbs first.
  void make_input_an_operand(Phase& phase) {
    ValueId operand = phase.input;
    if (!phase.summed_first.empty()) {
      const Value summed{.modes = without(program_.values[operand].modes, phase.summed_first)};
      operand = add_phase({.input = operand, .summed_first = std::exchange(phase.summed_first, {})},
                          summed);
    }
    phase.steps.insert(phase.steps.begin(), {operand});
    phase.input = add_ones({});
  }

  void reverse(const Multiply& multiply) {
    const Value &left = forward_.values[multiply.left], &right = forward_.values[multiply.right],
                &result = forward_.values[multiply.result];
    const Modes batch = shared_with(shared_with(left.modes, right.modes), result.modes);
    const Modes rows = without(left.modes, right.modes), inner = without(left.modes, result.modes),
                columns = without(right.modes, left.modes);
    const ValueId adjoint = repacked(adjoint_of(multiply.result, result.block_modes), result.modes);
    const auto transposed = [&](ValueId operand, const Modes& first, const Modes& second) {
      obtain({operand});
      const ValueId value =
          repacked(copies_[operand], followed_by(followed_by(batch, first), second));
      replay_.let_go({operand});
      return value;
    };
    adjoints_[multiply.right] =
        add_multiply(multiply, transposed(multiply.left, inner, rows), adjoint, right);
    adjoints_[multiply.left] =
        add_multiply(multiply, adjoint, transposed(multiply.right, columns, inner), left);
  }

  // A forward value's adjoint, with these block modes or replicated if there are none.
  ValueId adjoint_of(ValueId value, const Modes& block_modes) {
    const ValueId adjoint = adjoints_[value];
    const Value& now = program_.values[adjoint];
    const Modes modes = all_modes(forward_.values[value]);
    // An adjoint is constant along the modes that were summed alone, and has lacked them so far.
    const Modes lacking = without(modes, all_modes(now));
    if (lacking.empty() && now.block_modes == block_modes) return adjoint;

    Phase phase{.input = adjoint, .block_modes = now.blocked() ? now.block_modes : block_modes};
    const Modes leaving = without(phase.block_modes, block_modes);
    const Modes staying = without(followed_by(now.modes, lacking), block_modes);
    const Value wanted{
        .block_modes = block_modes,
        .modes = followed_by(leaving, staying),
        .piece_modes = block_modes.empty() ? 0 : static_cast<std::uint32_t>(leaving.size())};
    if (!lacking.empty()) phase.steps.push_back({add_ones(lacking)});
    return add_phase(std::move(phase), wanted);
  }

  // The same blocks, each in one piece with this layout.
  ValueId repacked(ValueId id, const Modes& modes) {
    const Value& value = program_.values[id];
    if (value.modes == modes && value.piece_modes == 0) return id;
    return add_phase({.input = id, .block_modes = value.block_modes}, {value.block_modes, modes});
  }

  ValueId add_multiply(Multiply multiply, ValueId left, ValueId right, const Value& result) {
    multiply.left = left;
    multiply.right = right;
    multiply.result = add_value(result);
    multiply.window_elements =
        std::min(multiply.window_elements,
                 whole_elements(program_.values[left]) + whole_elements(program_.values[right]));
    program_.operations.push_back({multiply, 1});
    return multiply.result;
  }

  ValueId add_phase(Phase phase, Value result) {
    const ValueId id = phase.result = add_value(std::move(result));
    const auto steps = static_cast<std::uint32_t>(phase.steps.size());
    program_.operations.push_back({std::move(phase), steps});
    return id;
  }

  ValueId add_ones(const Modes& modes) {
    const ValueId id = add_value({.modes = modes});
    program_.operations.push_back({Ones{id}});
    return id;
  }

  ValueId add_value(Value value) {
    program_.values.push_back(std::move(value));
    return static_cast<ValueId>(program_.values.size() - 1);
  }

  const Factored& factored_;
  const Program& forward_;
  Program program_;
  Replay replay_;
  // By forward value: its latest copies, and its adjoint once its user has been reversed.
  std::vector<ValueId> copies_, on_disk_, adjoints_;
  Cut pieces_of_adjoint_;  // Of the symmetric tensor's latest.
};

// Asks of the replay what a Differentiator would, and builds nothing. Infinite if the program would
// be too long.
double seconds_of_replay(const Factored& factored, Replay replay) {
  const Program& forward = factored.program;
  std::size_t operations = forward.operations.size() + replay.obtain({forward.result}).size();
  for (std::size_t number = forward.operations.size(); number-- > 0;) {
    const Operation& operation = forward.operations[number];
    const ValueIds inputs = inputs_of(operation);
    if (std::holds_alternative<Multiply>(operation.action)) {
      for (ValueId operand : inputs) {
        operations += replay.obtain({operand}).size();
        replay.let_go({operand});
      }
    } else if (operation.steps > 0 && !factored.makes_factor[number]) {
      operations += replay.obtain(inputs).size();
    }
    replay.let_go(inputs);
    if (operations > kMostGrowth * forward.operations.size()) return INFINITY;
  }
  return replay.seconds();
}

// Tries each guess at how to space the snapshots.
SnapshotRoom best_use_of(SnapshotRoom room, const Factored& forward,
                         std::span<const ForwardValue> values) {
  for (; std::isfinite(room.memory); room.memory = kRoomGrowth * room.memory + kGrainElements) {
    std::optional<SnapshotRoom> best;
    double least = INFINITY;
    for (const double disk_share : kDiskShares) {
      if (disk_share > 0 && room.disk == 0) break;
      for (const double narrowness : kNarrownesses) {
        room.disk_share = disk_share;
        room.narrowness = narrowness;
        const double seconds = seconds_of_replay(forward, {values, room});
        if (seconds < std::exchange(least, std::min(least, seconds))) best = room;
      }
    }
    if (best) return *best;
  }
  return room;
}

// What each member needs besides snapshots, roughly: an adjoint beside each forward value, a tape,
// and a longer program.
double working_bytes(const Program& forward, Rank gang_size) {
  std::uint64_t workspace = forward.workspace_elements;
  for (const Operation& operation : forward.operations) {
    const auto* phase = std::get_if<Phase>(&operation.action);
    if (!phase || phase->steps.empty()) continue;
    const RunShape run = run_shape(forward, *phase);
    const SectorPhase* sectors = forward.sectors_of(phase->result);
    Modes running = run.input;
    std::uint64_t tape = sectors ? std::reduce(sectors->tape.begin(), sectors->tape.end()) : 0;
    std::uint64_t widest = sectors ? std::ranges::max(sectors->tape) : 0;
    for (std::size_t i = 0; !sectors && i < run.steps.size(); ++i) {
      const RunStep& step = run.steps[i];
      if (i == 0 || !phase->steps[i - 1].joins_next) tape += volume(running);
      running = without(followed_by(running, without(step.operand, running)), step.summed);
      widest = std::max(widest, volume(running));
    }
    workspace = std::max(workspace, phase->blocks_at_once * (tape + kBlocksBesideTape * widest));
  }
  const MemoryBound bound = bound_memory(forward, gang_size);
  return bound.total() + bound.blocked.worked + bound.blocked.waiting + bound.replicated +
         bound.piece_records + (kTypicalGrowth - 1) * bound.plan + kGradientTableBytes +
         forward.threads * kPackingBytesPerThread +
         (workspace - forward.workspace_elements) * size_of(forward.element);
}

}  // namespace

Program differentiate(const Factored& factored, const std::vector<Indices>& axes,
                      const Resources& resources) {
  const Program& forward = factored.program;
  const double size = size_of(forward.element);
  const double spare =
      resources.memory ? *resources.memory - working_bytes(forward, resources.gang_size) : INFINITY;
  const SnapshotRoom room{.memory = kSnapshotShare * std::max(spare, 0.0) / size,
                          .disk = resources.disk / size,
                          .disk_seconds = size / resources.disk_rate,
                          .remake_seconds = resources.remake_time.count()};
  const std::vector<ForwardValue> values = forward_values(forward, resources.gang_size);
  Program program = Differentiator(factored, {values, best_use_of(room, factored, values)}).run();
  program.environments = axes;
  return program;
}

double count_multiply_adds(const Program& program) {
  double total = 0;
  RunCosts runs;
  for (const Operation& operation : program.operations) {
    const double blocks = volume(worked_blocks(program, operation));
    if (const auto* phase = std::get_if<Phase>(&operation.action)) {
      total += blocks * runs.of(program, *phase, program.threads).multiply_adds;
    } else if (const auto* gradient = std::get_if<Gradient>(&operation.action)) {
      total += blocks * gradient_cost(program, gradient->phase).multiply_adds;
    } else if (const auto* observe = std::get_if<Observe>(&operation.action)) {
      total += blocks * multiply_adds_per_block(program, *observe);
    } else if (const auto* step = std::get_if<KrylovStep>(&operation.action)) {
      total += blocks * multiply_adds_per_block(program, *step);
    } else if (const auto* multiply = std::get_if<Multiply>(&operation.action)) {
      const MultiplyGeometry geometry(program, *multiply);
      total += blocks * geometry.terms() * geometry.product().multiply_adds();
    }
  }
  return total;
}

}  // namespace harrow::backward
