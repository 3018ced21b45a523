#include "execute/readings.h"

#include <cmath>

#include "base/error.h"
#include "execute/accuracy/perturbation.h"
#include "plan/sweep/readings.h"

namespace harrow {

std::vector<WideFactor> inverse_factors_of_readings(const Plan& plan, std::uint32_t run) {
  const std::vector<Reading>& readings = plan.program.readings;
  if (readings.empty() || !is_perturbed(plan.checks.runs[run]))
    return std::vector<WideFactor>(readings.size());
  HARROW_CHECK(!plan.checks.turned);
  return sweep::products_by_output(readings, WideFactor(), [&](WideFactor& inverse, auto leaf) {
    int shift = 0;
    inverse.mantissa =
        std::frexp(inverse.mantissa / leaf_factor(plan.checks.seed_of(run), leaf), &shift);
    inverse.exp2 += shift;
  });
}

}  // namespace harrow
