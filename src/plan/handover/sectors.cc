#include "plan/handover/sectors.h"

#include <algorithm>

namespace harrow::handover {
namespace {

using namespace sectors;

// As if the number 1 absorbed it.
SectorStep first_step(const SectorTensor& tensor) {
  SectorStep step{.total = tensor.total};
  for (const auto& [index, basis] : tensor.legs)
    step.operand.push_back({.index = index, .basis = basis, .after = basis});
  return step;
}

}  // namespace

std::optional<Schedule> schedule_of(const Plan& plan, const Lineage& lineage,
                                    std::span<const ValueId> pinned) {
  const Program& program = plan.program;
  Stem stem{.charges = program.charges, .keeps_images = true};
  std::vector<PlannedPass> passes;
  const auto add_step = [&](ValueId operand, SectorStep step) {
    passes.back().steps.push_back(stem.steps.size());
    stem.operands.push_back(lineage.values[operand].node);
    stem.steps.push_back(std::move(step));
    stem.may_end.push_back(false);
  };
  for (const Operation& operation : program.operations) {
    const auto* phase = std::get_if<Phase>(&operation.action);
    if (!phase || !program.sectors_of(phase->result)) continue;
    const SectorRunShape& shape = program.sectors_of(phase->result)->shape;
    if (passes.empty()) {
      passes.emplace_back();
      add_step(phase->input, first_step(shape.input));
      stem.may_end.back() = shape.passes.empty() || !program.is_mirrored();
    }
    for (auto absorb = phase->steps.begin(); const SectorPassShape& pass : shape.passes) {
      passes.emplace_back();
      for (const SectorStep& step : pass.steps) add_step(absorb++->operand, step);
      stem.may_end.back() = true;
    }
    if (std::ranges::count(pinned, phase->result) > 0) {
      passes.back().pin = {output_of(program.charges.group, shape).legs, shape.block_cut,
                           shape.output_cut};
    }
  }
  std::optional counted = count_passes(plan.network, stem, std::move(passes));
  if (!counted) return std::nullopt;
  return Schedule{{lineage.path}, {}, std::move(stem), std::move(*counted)};
}

}  // namespace harrow::handover
