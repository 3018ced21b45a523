#include "plan/geometry.h"

#include <algorithm>

#include "base/error.h"
#include "tensor/sectors/slices.h"

namespace harrow {

std::vector<std::uint64_t> strides_in(const Modes& modes, const Modes& layout) {
  std::vector<std::uint64_t> strides(modes.size());
  std::uint64_t stride = 1;
  for (auto mode = layout.rbegin(); mode != layout.rend(); ++mode) {
    const auto found = std::ranges::find(modes, *mode);
    if (found != modes.end()) strides[found - modes.begin()] = stride;
    stride *= mode->size;
  }
  return strides;
}

std::vector<std::pair<IndexId, std::uint32_t>> index_strides(const Modes& layout,
                                                             std::span<const ModeOrigin> origins) {
  std::vector<std::pair<IndexId, std::uint32_t>> strides;
  std::uint64_t stride = volume(layout);
  for (const Mode mode : layout) {
    stride /= mode.size;
    if (origins[mode.id].stride == 1) strides.emplace_back(origins[mode.id].index, stride);
  }
  return strides;
}

std::vector<std::uint32_t> strides_of(const SectorLegs& legs, const Modes& layout,
                                      std::span<const ModeOrigin> origins) {
  std::vector<std::uint32_t> strides(legs.size());
  for (const auto& [index, stride] : index_strides(layout, origins)) {
    strides.at(std::ranges::find(legs, index, &SectorLeg::index) - legs.begin()) = stride;
  }
  return strides;
}

Projection::Projection(const Modes& from, const std::vector<std::uint64_t>& strides) {
  for (std::size_t i = from.size(); i-- > 0;) {
    if (!digits_.empty() && digits_.back().size * digits_.back().stride == strides[i]) {
      digits_.back().size *= from[i].size;
    } else {
      digits_.push_back({from[i].size, strides[i]});
    }
  }
}

std::uint64_t Projection::operator()(std::uint64_t number) const {
  std::uint64_t image = 0;
  for (const Digit& digit : digits_) {
    image += number % digit.size * digit.stride;
    number /= digit.size;
  }
  return image;
}

std::uint64_t Projection::contiguous() const {
  return !digits_.empty() && digits_.front().stride == 1 ? digits_.front().size : 1;
}

static ValueIds held_by(const KrylovStep& step) {
  ValueIds held(step.basis.begin(), step.basis.end());
  held.push_back(step.state);
  return held;
}

ValueIds inputs_of(const Operation& operation) {
  ValueIds inputs;
  if (const auto* phase = std::get_if<Phase>(&operation.action)) {
    inputs.push_back(phase->input);
    for (const Absorb& step : phase->steps) inputs.push_back(step.operand);
  } else if (const auto* multiply = std::get_if<Multiply>(&operation.action)) {
    inputs = {multiply->left, multiply->right};
  } else if (const auto* gradient = std::get_if<Gradient>(&operation.action)) {
    inputs = {gradient->phase.input, gradient->phase.result};
    for (const Absorb& step : gradient->phase.steps) inputs.push_back(step.operand);
  } else if (const auto* collect = std::get_if<Collect>(&operation.action)) {
    inputs = {collect->adjoint};
  } else if (const auto* copy = std::get_if<Copy>(&operation.action)) {
    inputs = {copy->input};
  } else if (const auto* observe = std::get_if<Observe>(&operation.action)) {
    inputs.push_back(observe->input);
    for (const Observe::Term& term : observe->terms) inputs.push_back(term.matrix);
  } else if (const auto* take = std::get_if<Take>(&operation.action)) {
    inputs = {take->input};
  } else if (const auto* join = std::get_if<Join>(&operation.action)) {
    for (const ValueId part : join->parts) inputs.push_back(part);
  } else if (const auto* step = std::get_if<KrylovStep>(&operation.action)) {
    if (step->stage != KrylovStep::Stage::kBegin) inputs = held_by(*step);
    if (step->stage == KrylovStep::Stage::kTake) inputs.push_back(step->vector);
  }
  return inputs;
}

ValueIds results_of(const Operation& operation) {
  if (std::holds_alternative<Collect>(operation.action)) return {};
  if (const auto* observe = std::get_if<Observe>(&operation.action)) {
    ValueIds numbers;
    for (const Observe::Term& term : observe->terms) numbers.push_back(term.result);
    return numbers;
  }
  if (const auto* step = std::get_if<KrylovStep>(&operation.action)) {
    if (step->stage == KrylovStep::Stage::kBegin) return held_by(*step);
    return {step->stage == KrylovStep::Stage::kGive ? step->vector : step->finished};
  }
  const auto* gradient = std::get_if<Gradient>(&operation.action);
  if (!gradient) return {result_of(operation)};
  ValueIds results(gradient->operand_adjoints.begin(), gradient->operand_adjoints.end());
  if (gradient->input_adjoint) results.push_back(*gradient->input_adjoint);
  return results;
}

ValueId result_of(const Operation& operation) {
  const auto only_result = [](const auto& action) -> ValueId {
    if constexpr (requires { action.result; }) return action.result;
    throw Bug("an operation has no single result");
  };
  return std::visit(only_result, operation.action);
}

bool makes_blocks(const Program& program, const Operation& operation) {
  return std::ranges::any_of(results_of(operation),
                             [&](ValueId id) { return program.values[id].blocked(); });
}

const Modes& worked_blocks(const Program& program, const Operation& operation) {
  const auto& action = operation.action;
  if (const auto* phase = std::get_if<Phase>(&action)) return phase->block_modes;
  if (const auto* gradient = std::get_if<Gradient>(&action)) return gradient->phase.block_modes;
  if (const auto* observe = std::get_if<Observe>(&action))
    return program.values[observe->input].block_modes;
  if (const auto* step = std::get_if<KrylovStep>(&action))
    return program.values[step->vector].block_modes;
  const auto* collect = std::get_if<Collect>(&action);
  return program.values[collect ? collect->adjoint : result_of(operation)].block_modes;
}

// An overlap serves two entries of a matrix, and a complex square takes half a multiply-add.
double multiply_adds_per_block(const Program& program, const Observe& observe) {
  const double square = is_real(program.element) ? 1 : 0.5;
  double per_element = square;
  for (const Observe::Term& term : observe.terms)
    per_element += square + (volume(without(term.columns, term.rows)) - 1) / 2.0;
  return per_element * volume(program.values[observe.input].modes);
}

// The basis is usually three quarters full, and serves four times.
double multiply_adds_per_block(const Program& program, const KrylovStep& step) {
  if (step.stage != KrylovStep::Stage::kTake) return 0;
  return 3.0 * step.basis.size() * volume(program.values[step.vector].modes);
}

bool has_multiply(const Program& program) {
  return std::ranges::any_of(program.operations, [](const Operation& operation) {
    return std::holds_alternative<Multiply>(operation.action);
  });
}

bool has_parts(const Program& program) {
  return std::ranges::any_of(program.operations, [](const Operation& operation) {
    return std::holds_alternative<Join>(operation.action);
  });
}

ExchangeShape exchange_shape(const Program& program, const Phase& phase) {
  const Value& result = program.values[phase.result];
  const auto first_inner = result.modes.begin() + result.piece_modes;
  Modes outer = result.block_modes;
  outer.insert(outer.end(), result.modes.begin(), first_inner);
  return {.cutting = without(outer, phase.block_modes),
          .piece = without({first_inner, result.modes.end()}, phase.block_modes)};
}

RunShape run_shape(const Program& program, const Phase& phase) {
  const Value& input = program.values[phase.input];
  const ExchangeShape exchange = exchange_shape(program, phase);
  RunShape shape{.input = without(input.modes, phase.block_modes),
                 .input_part_modes = input.piece_modes,
                 .summed_first = phase.summed_first,
                 .output = followed_by(exchange.cutting, exchange.piece),
                 .output_part_modes = exchange.cutting.size(),
                 .element = program.element,
                 .cut_for_one_thread = program.cut_for_one_thread};
  shape.steps.reserve(phase.steps.size());
  for (const Absorb& step : phase.steps) {
    const Modes& whole = program.values[step.operand].modes;
    const Modes view = without(whole, phase.block_modes);
    shape.steps.push_back({view, strides_in(view, whole), step.summed});
  }
  return shape;
}

SectorRunShape shape_in_slice(const Program& program, const SectorRunShape& shape,
                              std::uint64_t slice) {
  return in_slice(program.charges, shape, [&](IndexId index) {
    std::vector<std::uint64_t> strides;
    for (const Mode mode : program.sliced) {
      const ModeOrigin origin = program.origins[mode.id];
      strides.push_back(origin.index == index ? origin.stride : 0);
    }
    return Projection(program.sliced, strides)(slice);
  });
}

Mode piece_mode(const Program& program, std::uint64_t elements) {
  return {static_cast<std::uint32_t>(program.modes.size()), static_cast<std::uint32_t>(elements)};
}

Value packed_value(const Modes& leaving, const Modes& arriving, Mode piece) {
  if (leaving.empty() || arriving.empty())
    return {.modes = followed_by(followed_by(leaving, arriving), {piece})};
  if (leaving == arriving) return {.block_modes = arriving, .modes = {piece}};
  return {.block_modes = arriving, .modes = followed_by(leaving, {piece}), .piece_modes = 1};
}

}  // namespace harrow
