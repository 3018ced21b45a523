#include "execute/accuracy/units.h"

#include <cmath>
#include <limits>

#include "execute/sum_file.h"

namespace harrow {
namespace {

// Beside a check that is so much larger the answer is nothing, and a margin could overflow.
constexpr double kMostLog2OfDistance = 900;

void enlarge_unit(Evidence& evidence, std::int64_t exp2) {
  RunningErrors& running = evidence.running;
  const auto convert = [&](double& figure) {
    figure = WideFactor{figure, running.exp2}.in_units_of(exp2);
  };
  for (double* figure :
       {&evidence.largest, &running.rounding, &running.underflow, &running.unmeasured})
    convert(*figure);
  for (double& distance : evidence.distances) convert(distance);
  if (evidence.enclosure) convert(*evidence.enclosure);
  if (evidence.loud) convert(*evidence.loud);
  // So the relative error becomes infinite, and not too small.
  if (evidence.largest == std::numeric_limits<double>::min()) evidence.largest = 0;
  running.exp2 = exp2;
}

}  // namespace

double in_unit_of(Evidence& evidence, std::int64_t answer_exp2, double distance, double log2_size) {
  WideFactor whole{distance, answer_exp2};
  if (std::isfinite(log2_size) &&
      log2_size - static_cast<double>(answer_exp2) > kMostLog2OfDistance) {
    whole = {1, static_cast<std::int64_t>(std::ceil(log2_size))};
    if (whole.exp2 > evidence.running.exp2) enlarge_unit(evidence, whole.exp2);
  } else if (evidence.running.exp2 == answer_exp2) {
    return distance;
  }
  return whole.in_units_of(evidence.running.exp2);
}

}  // namespace harrow
