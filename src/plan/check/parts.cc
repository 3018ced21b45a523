#include "plan/check/parts.h"

#include <algorithm>

#include "plan/check/rules.h"
#include "plan/geometry.h"
#include "plan/liveness.h"

namespace harrow::plan_check {

PartsCheck::PartsCheck(const Program& program)
    : program_(program), records_(program.values.size()) {}

PartsCheck::Effect PartsCheck::follow(const Operation& operation) {
  if (const auto* take = std::get_if<Take>(&operation.action)) {
    follow(*take);
  } else if (const auto* join = std::get_if<Join>(&operation.action)) {
    follow(*join);
  } else {
    return follow_steps(operation);
  }
  return {};
}

void PartsCheck::finish() const {
  require(records_[program_.result].fixed.empty(), "the result is only a part");
  const Lifetimes lifetimes(program_);
  for (std::size_t number = 0; number < program_.operations.size(); ++number) {
    const auto* join = std::get_if<Join>(&program_.operations[number].action);
    if (!join) continue;
    for (const ValueId part : join->parts)
      require(!lifetimes.outlives(part, number), "a part is needed after it has been joined");
  }
}

PartsCheck::Record& PartsCheck::record(ValueId id) {
  require(id < records_.size(), "a value is made or used out of turn");
  return records_[id];
}

PartsCheck::Digits PartsCheck::with_digits(Digits digits, const Modes& modes,
                                           std::uint64_t part) const {
  check_modes(program_, modes);
  require(part < volume(modes), "a part's number is too large");
  for (auto mode = modes.rbegin(); mode != modes.rend(); part /= mode++->size)
    digits.push_back({*mode, static_cast<std::uint32_t>(part % mode->size)});
  std::ranges::sort(digits);
  return digits;
}

void PartsCheck::follow(const Take& take) {
  const Record& whole = record(take.input);
  record(take.result) = {whole.tensor, with_digits(whole.fixed, take.fixed, take.part)};
}

void PartsCheck::follow(const Join& join) {
  check_modes(program_, join.fixed);
  require(join.parts.size() == volume(join.fixed), "a value has too few parts, or too many");
  const Record& first = record(join.parts.front());
  Record whole{first.tensor, first.fixed};
  std::erase_if(whole.fixed, [&](const Digit& digit) { return contains(join.fixed, digit.mode); });
  for (std::size_t number = 0; number < join.parts.size(); ++number) {
    const Record& part = record(join.parts[number]);
    require(
        part.tensor == whole.tensor && part.fixed == with_digits(whole.fixed, join.fixed, number),
        "a part is of another tensor, or in another's place");
  }
  record(join.result) = std::move(whole);
}

PartsCheck::Effect PartsCheck::follow_steps(const Operation& operation) {
  const ValueIds inputs = inputs_of(operation), results = results_of(operation);
  require(results.size() == 1, "a program in parts has an operation for environments");
  Record made{.tensor = results[0], .maker = &operation};
  Effect effect;
  if (!inputs.empty()) {
    if (const std::optional<ValueId> parent = record(record(inputs[0]).tensor).parent) {
      require(is_repetition(operation, *record(*parent).maker), "two parts take different steps");
      effect.repeats = true;
      made.tensor = *parent;
    }
  }
  for (const ValueId input : inputs) {
    for (const Digit& digit : record(input).fixed) {
      const auto known = std::ranges::find(made.fixed, digit.mode, &Digit::mode);
      if (known == made.fixed.end()) {
        made.fixed.push_back(digit);
        continue;
      }
      require(*known == digit, "different parts meet");
      if (!effect.repeats) effect.met.push_back(digit.mode);
    }
    std::optional<ValueId>& parent = record(record(input).tensor).parent;
    require(effect.repeats || !parent, "a tensor goes into two others");
    parent = made.tensor;
  }
  for (const ValueId input : inputs) {
    const Value& value = program_.values[input];
    for (const Digit& digit : made.fixed) {
      require(!contains(value.modes, digit.mode) && !contains(value.block_modes, digit.mode),
              "a mode is fixed on only some of the tensors that meet");
    }
  }
  std::ranges::sort(made.fixed);
  record(results[0]) = std::move(made);
  return effect;
}

bool PartsCheck::is_repetition(const Operation& operation, const Operation& first) {
  const auto* phase = std::get_if<Phase>(&operation.action);
  const auto* model = std::get_if<Phase>(&first.action);
  const auto tensor = [&](ValueId id) { return record(id).tensor; };
  return phase && model && phase->summed_first == model->summed_first &&
         std::ranges::equal(inputs_of(operation), inputs_of(first), {}, tensor, tensor) &&
         std::ranges::equal(phase->steps, model->steps, {}, &Absorb::summed, &Absorb::summed);
}

}  // namespace harrow::plan_check
