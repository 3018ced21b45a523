#include "plan/sectors/build_program.h"

#include "plan/geometry.h"
#include "plan/layout/build_program.h"

namespace harrow::sectors {
namespace {

// An exchange must change the block mode, so two take turns. Their ids follow that of piece_mode().
Value result_of_phase(const Program& program, const PlannedPhase& planned, const Modes& blocks) {
  const Mode piece = piece_mode(program, planned.piece_elements);
  const SectorRunShape& shape = planned.phase.shape;
  if (shape.output_cut == shape.block_cut) return packed_value(blocks, blocks, piece);
  if (shape.output_cut.parts == 1) return packed_value(blocks, {}, piece);
  const bool first_is_taken = !blocks.empty() && blocks.front().id == piece.id + 1;
  return packed_value(blocks, {{piece.id + 1 + first_is_taken, shape.output_cut.parts}}, piece);
}

Modes summed_modes(const layout::ModeTable& table, const SectorStep& step) {
  Indices summed;
  for (const OperandLeg& leg : step.operand) {
    if (leg.after == OperandLeg::kSummed) summed.push_back(leg.index);
  }
  return table.modes_on(summed);
}

}  // namespace

Program build_program(const layout::Problem& problem, const Stem& stem,
                      std::vector<PlannedPhase> phases, const GangRates& rates) {
  std::vector<layout::TreeId> operands{stem.operands.front()};
  for (const PlannedPhase& planned : phases) {
    for (const std::uint32_t step : planned.steps) operands.push_back(stem.operands[step]);
  }
  Program program = layout::build_small_values(problem.table, problem.tree, operands, rates);
  program.element = problem.network.element;
  program.charges = stem.charges;
  const auto is_whole = [](const PlannedPhase& one) {
    return one.phase.shape.block_cut.legs.empty();
  };
  if (!stem.keeps_images && std::ranges::all_of(phases, is_whole)) program.charges.images = {};
  std::vector<Operation>& operations = program.operations;

  ValueId running = 0, operand = 0;
  std::ptrdiff_t place = 0;
  for (std::size_t number = 0; number < phases.size(); ++number) {
    PlannedPhase& planned = phases[number];
    SectorRunShape& shape = planned.phase.shape;
    Phase phase{.input = running, .result = static_cast<ValueId>(program.values.size())};
    const Value& input = program.values[running];
    if (shape.block_cut.parts > 1)
      phase.block_modes = {(input.blocked() ? input.block_modes : input.modes).front()};
    if (number == 0) shape.dense_input = strides_of(shape.input.legs, input.modes, program.origins);
    if (number + 1 < phases.size()) {
      program.values.push_back(result_of_phase(program, planned, phase.block_modes));
    } else {
      program.values.push_back({.modes = problem.table.modes_on(problem.network.output)});
      shape.dense_output = strides_of(output_of(stem.charges.group, shape).legs,
                                      program.values.back().modes, program.origins);
    }
    phase.steps.reserve(planned.steps.size());
    for (const std::uint32_t step : planned.steps)
      phase.steps.push_back({++operand, summed_modes(problem.table, stem.steps[step])});
    if (number == 0 || !planned.steps.empty()) {
      while (result_of(operations[place]) != operand) ++place;
    }
    running = phase.result;
    program.sector_phases.emplace(running, std::move(planned.phase));
    operations.insert(operations.begin() + ++place,
                      {std::move(phase), static_cast<std::uint32_t>(planned.steps.size())});
  }
  program.result = running;
  return program;
}

}  // namespace harrow::sectors
