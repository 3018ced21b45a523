#include "plan/backward/gradient_shape.h"

#include <algorithm>
#include <span>

#include "plan/cost/cost_model.h"
#include "plan/geometry.h"

namespace harrow {
namespace {

// The modes of one step, by the tensors that have them.
struct StepModes {
  Modes batch;       // All three.
  Modes summed;      // The operand, and the running tensor before the step.
  Modes spectators;  // The running tensor, before and after.
  Modes brought;     // The operand, and the running tensor after the step.

  StepModes(const Modes& running, const RunStep& step)
      : batch(without(shared_with(step.operand, running), step.summed)),
        summed(shared_with(step.operand, step.summed)),
        spectators(without(running, step.operand)),
        brought(without(step.operand, running)) {}

  Modes before() const { return followed_by(followed_by(batch, summed), spectators); }
  Modes after() const { return followed_by(followed_by(batch, spectators), brought); }
  Modes operand() const { return followed_by(followed_by(batch, summed), brought); }
};

// The steps of one GradientStep, on one block.
struct Stretch {
  std::vector<RunStep> forward, backward;
  RunStep merged;  // What they come to. It has no strides.
  Modes operand_blocks;

  Stretch(const Program& program, const Phase& phase, std::span<const Absorb> steps,
          const Modes& before) {
    Modes running = before, all;
    for (const Absorb& absorb : steps) {
      const Modes& whole = program.values[absorb.operand].modes;
      const Modes view = without(whole, phase.block_modes), brought = without(view, running);
      forward.push_back({view, strides_in(view, whole), absorb.summed});
      backward.insert(backward.begin(), {view, forward.back().strides, brought});
      running = without(followed_by(running, brought), absorb.summed);
      all = followed_by(all, without(whole, all));
    }
    merged.operand = shared_with(all, followed_by(before, running));
    merged.summed = without(before, running);
    operand_blocks = shared_with(phase.block_modes, all);
  }
};

// Each place starts on a cache line, in any element type.
std::uint64_t room_for(const Modes& modes) {
  return round_up(volume(modes), 2 * kGrainElements);
}

GradientShape with_places(GradientShape shape, const Phase& phase, std::uint64_t tape,
                          std::uint64_t widest) {
  shape.adjoint_offsets[0] = tape;
  shape.adjoint_offsets[1] = tape + widest;
  shape.runs_offset = tape + 2 * widest;
  if (phase.blocks_at_once == 1) return shape;
  for (GradientStep& step : shape.steps) {
    step.sum_offset = shape.runs_offset;
    shape.runs_offset += room_for(step.operand_adjoint);
  }
  return shape;
}

GradientShape shape_in_sectors(const Program& program, const Phase& phase,
                               const SectorPhase& sectors) {
  GradientShape shape{};
  std::uint64_t tape = 0;
  for (std::size_t i = 0; i < phase.steps.size(); ++i) {
    shape.steps.push_back({.first = i,
                           .operand_adjoint = program.values[phase.steps[i].operand].modes,
                           .tape_offset = tape});
    tape += round_up(sectors.tape[i], 2 * kGrainElements);
  }
  return with_places(std::move(shape), phase, tape,
                     round_up(std::ranges::max(sectors.tape), 2 * kGrainElements));
}

}  // namespace

RunShape stored_for_gradient(const Program& program, const Phase& phase, ElementType element) {
  const Value& adjoint = program.values[phase.result];
  RunShape stored = run_shape(program, phase);
  stored.output = without(adjoint.modes, phase.block_modes);
  stored.output_part_modes = adjoint.piece_modes;
  stored.element = element;
  return stored;
}

GradientShape gradient_shape(const Program& program, const Phase& phase, ElementType element) {
  if (const SectorPhase* sectors = program.sectors_of_gradient(phase))
    return shape_in_sectors(program, phase, *sectors);
  const Value& input = program.values[phase.input];
  const Value& adjoint = program.values[phase.result];
  RunShape forward{.input = input.modes,
                   .input_part_modes = input.piece_modes,
                   .summed_first = phase.summed_first,
                   .element = element};
  Modes running = without(input.modes, phase.summed_first);
  std::uint64_t tape = 0, widest = room_for(running);
  GradientShape shape{};
  for (std::size_t first = 0, count; first < phase.steps.size(); first += count) {
    for (count = 1; phase.steps[first + count - 1].joins_next;) ++count;
    const Stretch stretch(program, phase, std::span(phase.steps).subspan(first, count), running);
    const StepModes modes(running, stretch.merged);
    const Modes& blocks = stretch.operand_blocks;
    forward.output = modes.before();
    shape.steps.push_back({.first = first,
                           .count = count,
                           .forward = forward,
                           .backward = {.input = modes.after(),
                                        .steps = stretch.backward,
                                        .output = running,
                                        .element = element},
                           .product = {volume(modes.batch), volume(modes.summed),
                                       volume(modes.spectators), volume(modes.brought), element},
                           .operand_blocks = blocks,
                           .operand_adjoint = followed_by(blocks, modes.operand()),
                           .tape_offset = tape});
    tape += room_for(running);
    running = modes.after();
    widest = std::max(widest, room_for(running));
    forward = {.input = modes.before(), .steps = stretch.forward, .element = element};
  }
  shape.last_adjoint = {.input = adjoint.modes,
                        .input_part_modes = adjoint.piece_modes,
                        .output = running,
                        .element = element};
  return with_places(std::move(shape), phase, tape, widest);
}

RunCost gradient_cost(const Program& program, const Phase& phase) {
  const GradientShape shape = gradient_shape(program, phase, program.element);
  const SectorPhase* sectors = program.sectors_of_gradient(phase);
  RunCost total;
  if (sectors) {
    total = sectors->cost;
    total.workspace_elements += (program.threads_per_run(phase) - 1) * sectors->thread_elements;
  }
  const auto count = [&](const RunShape& run) {
    const RunCost cost = run_cost(run, program.threads_per_run(phase));
    total.workspace_elements = std::max(total.workspace_elements, cost.workspace_elements);
    total.multiply_adds += cost.multiply_adds;
    total.weighted_multiply_adds += cost.weighted_multiply_adds;
    total.elements_moved += cost.elements_moved;
  };
  if (!sectors) count(shape.last_adjoint);
  std::uint64_t operand_adjoints = 0;
  for (const GradientStep& step : shape.steps) {
    operand_adjoints += room_for(step.operand_adjoint);
    if (sectors) continue;
    count(step.forward);
    count(step.backward);
    total.multiply_adds += step.product.multiply_adds();
    total.weighted_multiply_adds += weighted_multiply_adds(step.product);
  }
  // Afterwards the workspace receives another member's share of the operands' adjoints.
  total.workspace_elements = round_up(
      std::max(shape.runs_offset + total.workspace_elements, operand_adjoints), 2 * kGrainElements);
  return total;
}

}  // namespace harrow
