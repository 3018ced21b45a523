#include "plan/check/sectors.h"

#include <ranges>

#include "plan/geometry.h"
#include "plan/liveness.h"
#include "tensor/sectors/slices.h"
#include "tensor/tunables.h"

namespace harrow::plan_check {

Modes SectorCheck::modes_of_legs(const auto& legs) const {
  Indices indices;
  for (const auto& leg : legs) {
    require(leg.index < network_.sizes.size() && leg.basis < program_.charges.bases.size() &&
                program_.charges.bases[leg.basis].size() == network_.sizes[leg.index] &&
                std::ranges::count(indices, leg.index) == 0,
            "a leg is unknown or repeated, or has the wrong charges");
    indices.push_back(leg.index);
  }
  return modes_on_(indices);
}

Modes SectorCheck::modes_of(ValueId packed) const {
  return modes_of_legs(packed_.at(packed).tensor.legs);
}

void SectorCheck::check_dense(const Value& value, const Modes& modes, const SectorLegs& legs,
                              const std::vector<std::uint32_t>& strides) const {
  require(!value.blocked() && std::ranges::is_permutation(value.modes, modes) &&
              strides == strides_of(legs, value.modes, program_.origins),
          "a dense value does not have its legs");
}

// The charges of a leg add up over the tensors that had it, and to zero once it is summed.
void SectorCheck::check_step(const SectorTensor& before, const SectorStep& step,
                             const Absorb& absorb) const {
  const ChargeTable& charges = program_.charges;
  const Modes modes = modes_of_legs(step.operand);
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
  require(absorb.summed == modes_on_(summed), "a step sums other legs than it has modes for");
  check_dense(program_.values[absorb.operand], modes, legs, strides);
}

void SectorCheck::check_cut(const Cut& cut, const SectorTensor& tensor) const {
  const ChargeTable& charges = program_.charges;
  for (const SectorLeg leg : cut.legs) {
    require(std::ranges::count(tensor.legs, leg) == 1 && std::ranges::count(cut.legs, leg) == 1,
            "a cut leg is not on its tensor");
  }
  if (!program_.is_mirrored() || cut.legs.empty()) return;
  require(charges.phases.empty() || (charges.phases.size() == network_.sizes.size() &&
                                     std::ranges::max(network_.sizes) <= 64),
          "the signs of the images are incomplete");
  require(charges.images.size() == network_.sizes.size() && program_.sliced.empty() &&
              is_own_image(charges, cut.legs) && is_own_image(charges, tensor.legs),
          "a tensor is halved, but is not its own image");
}

void SectorCheck::check_read(ValueId value, const Packed& expected) const {
  require(is_packed(value) && packed_.at(value) == expected,
          "a symmetric tensor is not read as it was written");
}

void SectorCheck::check_steps(const Phase& phase, const SectorRunShape& shape) const {
  const ChargeGroup& group = program_.charges.group;
  require(phase.summed_first.empty() && group.orders.size() <= ChargeGroup::kMostFactors &&
              program_.invariant_operations == 0 && program_.operations.front().period == 1,
          "sectors are out of place");
  for (const SectorLeg& leg : sliced_after(shape)) {
    require(without(modes_of_legs(std::span(&leg, 1)), program_.sliced).empty(),
            "a sliced leg is not wholly sliced");
  }
  SectorTensor tensor = shape.input;
  const Modes first = modes_of_legs(tensor.legs);
  check_cut(shape.block_cut, tensor);
  if (shape.dense_input) {
    check_dense(program_.values[phase.input], first, tensor.legs, *shape.dense_input);
  } else {
    check_read(phase.input, {tensor, shape.sliced, shape.input_cut, shape.block_cut});
  }
  std::span steps(phase.steps);
  for (const SectorPassShape& pass : shape.passes) {
    require(!pass.steps.empty() && pass.steps.size() <= std::min(steps.size(), kStepsPerPass),
            "a pass has the wrong steps");
    for (const SectorStep& step : pass.steps) {
      check_step(tensor, step, steps.front());
      tensor = after_step(group, std::move(tensor), step);
      steps = steps.subspan(1);
    }
    require(std::ranges::is_permutation(pass.order,
                                        tensor.legs | std::views::transform(&SectorLeg::index)),
            "a pass has the wrong legs");
  }
  require(steps.empty(), "a step is in no pass");
  check_cut(shape.block_cut, tensor);
  tensor.legs = without(tensor.legs, shape.block_cut.legs);
  if (shape.output_cut != shape.block_cut) check_cut(shape.output_cut, tensor);
  require(volume(phase.block_modes) == shape.block_cut.parts,
          "a symmetric tensor's blocks are not those of its cuts");
}

void SectorCheck::check(const Phase& phase) {
  const SectorRunShape& shape = program_.sector_phases.at(phase.result).shape;
  check_steps(phase, shape);
  const Value& result = program_.values[phase.result];
  SectorTensor output = output_of(program_.charges.group, shape);
  const std::uint64_t blocks = shape.block_cut.parts, next_blocks = shape.output_cut.parts;
  const std::uint64_t pieces = shape.output_cut == shape.block_cut ? 1 : blocks;
  require(result.blocked() == (blocks > 1 && next_blocks > 1) &&
              (!result.blocked() ||
               (volume(result.block_modes) == next_blocks && count_block_pieces(result) == pieces)),
          "a symmetric tensor's blocks are not those of its cuts");
  if (program_.environments.empty()) packed_.erase(phase.input);
  if (shape.dense_output)
    return check_dense(result, modes_of_legs(output.legs), output.legs, *shape.dense_output);
  packed_[phase.result] = {std::move(output), sliced_after(shape), shape.block_cut,
                           shape.output_cut};
}

void SectorCheck::check(const Gradient& gradient) {
  const Phase& phase = gradient.phase;
  const SectorPhase& sectors = *program_.sectors_of_gradient(phase);
  const SectorRunShape& shape = sectors.shape;
  check_steps(phase, shape);
  check_read(phase.result, {output_of(program_.charges.group, shape), sliced_after(shape),
                            shape.output_cut, shape.block_cut});
  require(gradient.input_adjoint && !program_.is_mirrored() &&
              gradient.operand_adjoints.size() == phase.steps.size() &&
              sectors.tape.size() == phase.steps.size() + 1 &&
              std::ranges::max(sectors.tape) <= UINT32_MAX,
          "a gradient in sectors has the wrong steps");
  packed_[*gradient.input_adjoint] = {shape.input, shape.sliced, {}, shape.block_cut};
}

void SectorCheck::check(const Copy& copy) {
  if (is_packed(copy.input)) packed_[copy.result] = packed_.at(copy.input);
}

}  // namespace harrow::plan_check
