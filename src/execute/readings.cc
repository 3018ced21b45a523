#include "execute/readings.h"

#include <cmath>

#include "base/error.h"
#include "execute/accuracy/perturbation.h"
#include "plan/sweep/readings.h"

namespace harrow {

std::vector<WideFactor> inverse_factors_of_readings(const Plan& plan, std::uint32_t run) {
  const Program& program = plan.program;
  const std::size_t outputs = program.environments.size() + 1;
  if (!is_perturbed(plan.checks.runs[run])) return std::vector<WideFactor>(outputs);
  HARROW_CHECK(!plan.checks.turned);
  const auto undo = [&](WideFactor& inverse, auto leaf) {
    int shift = 0;
    inverse.mantissa =
        std::frexp(inverse.mantissa / leaf_factor(plan.checks.seed_of(run), leaf), &shift);
    inverse.exp2 += shift;
  };
  if (!program.krylov) return sweep::products_by_output(program.readings, WideFactor(), undo);
  WideFactor of_row;
  for (std::size_t leaf = 0; leaf < plan.network.inputs.size(); ++leaf) undo(of_row, leaf);
  std::vector factors(1 + program.krylov->eigenvalues, of_row);
  factors.resize(outputs);
  return factors;
}

}  // namespace harrow
