#include "plan/check/sweep.h"

#include <algorithm>

#include "base/checksum.h"
#include "plan/check/rules.h"
#include "plan/geometry.h"
#include "plan/sweep/readings.h"

namespace harrow::plan_check {
namespace {

// A set of leaves is known by the sum of their marks.
Checksum mark_of(std::uint32_t leaf) {
  return checksum(std::as_bytes(std::span(&leaf, 1)));
}

}  // namespace

void check_sweep(const Plan& plan) {
  const Program& program = plan.program;
  try {
    sweep::check_readings(plan.network, program.readings);
  } catch (const Refused& refusal) {
    require(false, refusal.what());
  }
  require(plan.slices == 1 && !plan.sampling && program.sector_phases.empty() &&
              plan.complex_result == ComplexResult::kNone,
          "a sweep has slices, samples, sectors or another form");
  require(program.environments == std::vector<Indices>(program.readings.size() - 1),
          "a sweep's outputs are not one number for each reading");

  const std::vector<Checksum> wanted = sweep::products_by_output(
      program.readings, Checksum(), [](Checksum& sum, auto leaf) { sum += mark_of(leaf); });
  std::vector<Checksum> leaves(program.values.size());
  const auto require_reading = [&](ValueId id, std::size_t output) {
    const Value& value = program.values[id];
    require(leaves[id] == wanted[output] && !value.blocked() && value.modes.empty(),
            "a reading is not the number that its leaves make");
  };
  for (const Operation& operation : program.operations) {
    const auto& action = operation.action;
    if (const auto* collect = std::get_if<Collect>(&action)) {
      require_reading(collect->adjoint, collect->leaf + 1);
    } else if (const auto* load = std::get_if<Load>(&action)) {
      require(load->scaled, "a leaf is never scaled");
      leaves[load->result] = mark_of(load->leaf);
    } else if (const auto* observe = std::get_if<Observe>(&action)) {
      for (const Observe::Term& term : observe->terms)
        leaves[term.result] = 2 * leaves[observe->input] + leaves[term.matrix];
    } else {
      require(std::holds_alternative<Phase>(action) || std::holds_alternative<Multiply>(action),
              "a sweep has an operation for environments");
      for (const ValueId input : inputs_of(operation))
        leaves[result_of(operation)] += leaves[input];
    }
  }
  require_reading(program.result, 0);
}

}  // namespace harrow::plan_check
