#include <ranges>

#include "plan/check/rules.h"
#include "plan/geometry.h"
#include "plan/liveness.h"
#include "tensor/tunables.h"

namespace harrow::plan_check {
namespace {

Modes modes_of_legs(const Network& network, const Program& program, const auto& legs,
                    const ModesOn& modes_on) {
  Indices indices;
  for (const auto& leg : legs) {
    require(leg.index < network.sizes.size() && leg.basis < program.charges.bases.size() &&
                program.charges.bases[leg.basis].size() == network.sizes[leg.index] &&
                std::ranges::count(indices, leg.index) == 0,
            "a leg is unknown or repeated, or has the wrong charges");
    indices.push_back(leg.index);
  }
  return modes_on(indices);
}

void check_dense(const Program& program, const Value& value, const Modes& modes,
                 const SectorLegs& legs, const std::vector<std::uint32_t>& strides) {
  require(!value.blocked() && std::ranges::is_permutation(value.modes, modes) &&
              strides == strides_of(legs, value.modes, program.origins),
          "a dense value does not have its legs");
}

// The charges of a leg add up over the tensors that had it, and to zero once it is summed.
void check_step(const Network& network, const Program& program, const SectorTensor& before,
                const SectorStep& step, const Absorb& absorb, const ModesOn& modes_on) {
  const ChargeTable& charges = program.charges;
  const Modes modes = modes_of_legs(network, program, step.operand, modes_on);
  SectorLegs legs;
  Indices summed;
  std::vector<std::uint32_t> strides;
  for (const OperandLeg& leg : step.operand) {
    legs.push_back({leg.index, leg.basis});
    strides.push_back(leg.stride);
    Basis sum = charges.bases[leg.basis];
    if (const auto own = std::ranges::find(before.legs, leg.index, &SectorLeg::index);
        own != before.legs.end()) {
      for (std::size_t i = 0; i < sum.size(); ++i)
        sum[i] = charges.group.add(sum[i], charges.bases[own->basis][i]);
    }
    if (leg.after == OperandLeg::kSummed) summed.push_back(leg.index);
    require(leg.after == OperandLeg::kSummed
                ? sum == Basis(sum.size())
                : leg.after < charges.bases.size() && sum == charges.bases[leg.after],
            "a leg's charges do not add up");
  }
  require(absorb.summed == modes_on(summed), "a step sums other legs than it has modes for");
  check_dense(program, program.values[absorb.operand], modes, legs, strides);
}

}  // namespace

void check_sector_phase(const Network& network, const Program& program, const Phase& phase,
                        const ModesOn& modes_on) {
  const ChargeGroup& group = program.charges.group;
  require(program.sliced.empty() && program.environments.empty() && phase.summed_first.empty() &&
              group.orders.size() <= ChargeGroup::kMostFactors,
          "sectors are out of place");
  const SectorRunShape& shape = program.sector_phases.at(phase.result).shape;
  const Value &input = program.values[phase.input], &result = program.values[phase.result];
  SectorTensor tensor = shape.input;
  const Modes first = modes_of_legs(network, program, tensor.legs, modes_on);
  if (shape.dense_input) {
    check_dense(program, input, first, tensor.legs, *shape.dense_input);
  } else {
    const SectorPhase* maker = program.sectors_of(phase.input);
    require(maker && !maker->shape.dense_output && output_of(group, maker->shape) == tensor &&
                maker->shape.block_cut == shape.input_cut &&
                maker->shape.output_cut == shape.block_cut,
            "a symmetric tensor is not read as it was written");
  }
  std::span steps(phase.steps);
  for (const SectorPassShape& pass : shape.passes) {
    require(!pass.steps.empty() && pass.steps.size() <= std::min(steps.size(), kStepsPerPass),
            "a pass has the wrong steps");
    for (const SectorStep& step : pass.steps) {
      check_step(network, program, tensor, step, steps.front(), modes_on);
      tensor = after_step(group, std::move(tensor), step);
      steps = steps.subspan(1);
    }
    require(std::ranges::is_permutation(pass.order,
                                        tensor.legs | std::views::transform(&SectorLeg::index)),
            "a pass has the wrong legs");
  }
  if (shape.dense_output) {
    const SectorLegs legs = output_of(group, shape).legs;
    check_dense(program, result, modes_of_legs(network, program, legs, modes_on), legs,
                *shape.dense_output);
  }
  const std::uint64_t blocks = shape.block_cut.parts, next_blocks = shape.output_cut.parts;
  require(volume(phase.block_modes) == blocks &&
              result.blocked() == (blocks > 1 && next_blocks > 1) &&
              (!result.blocked() ||
               (volume(result.block_modes) == next_blocks && count_block_pieces(result) == blocks)),
          "a symmetric tensor's blocks are not those of its cuts");
}

}  // namespace harrow::plan_check
