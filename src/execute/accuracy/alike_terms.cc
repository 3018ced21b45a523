#include "execute/accuracy/alike_terms.h"

#include <algorithm>

#include "execute/range_sum.h"
#include "plan/multiply_geometry.h"
#include "tensor/tunables.h"

namespace harrow {
namespace {

// A step with too few rows and columns for the lanes is compensated: see passes/direct_pass.h.
double longest_plain_sum(const Program& program, const Phase& phase) {
  const RunShape shape = run_shape(program, phase);
  Modes modes = without(shape.input, shape.summed_first);
  double longest = 1;
  for (const RunStep& step : shape.steps) {
    const Modes rows = without(modes, step.operand), columns = without(step.operand, modes);
    if (std::max(volume(rows), volume(columns)) >= kLeastLanes)
      longest = std::max<double>(longest, volume(step.summed));
    modes = followed_by(without(modes, step.summed), columns);
  }
  return longest;
}

}  // namespace

double most_alike_terms(const Plan& plan) {
  const Program& program = plan.program;
  // By value: the longest sum of the operation that made it. The next may finish that over blocks.
  std::vector<double> longest(program.values.size(), 1);
  for (const Operation& operation : program.operations) {
    if (const auto* phase = std::get_if<Phase>(&operation.action)) {
      const double finished =
          phase->summed_first.empty() ? 1 : longest[phase->input] * volume(phase->summed_first);
      longest[phase->result] = std::max(finished, longest_plain_sum(program, *phase));
    } else if (const auto* multiply = std::get_if<Multiply>(&operation.action)) {
      const MultiplyGeometry geometry(program, *multiply);
      if (geometry.product().columns > 1)
        longest[multiply->result] = 1.0 * geometry.product().inner * geometry.terms();
    }
  }
  return std::ranges::max(longest) * SumLayout(plan).slices_per_section;
}

}  // namespace harrow
