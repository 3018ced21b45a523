#include "tensor/magnitude.h"

#include <cmath>
#include <type_traits>

#include "tensor/noise.h"
#include "tensor/scaling.h"
#include "tensor/simd/simd.h"

namespace harrow {

static_assert(std::is_trivially_copyable_v<Magnitude> && sizeof(Magnitude) == 48);

Magnitude normalize(std::span<Complex> values) {
  const double largest = simd().measure(values).largest;
  if (largest == 0) return {};
  Magnitude magnitude{.exp2 = std::ilogb(largest)};
  // The whole factor may be beyond the doubles; its halves are not.
  const double first = power_of_two(-magnitude.exp2 / 2);
  const double second = power_of_two(-magnitude.exp2 - -magnitude.exp2 / 2);
  take_underflow_flag();
  for (Complex& value : values) value = value * first * second;
  if (take_underflow_flag()) note_underflow(magnitude);
  set_extent(magnitude, simd().measure(values), values.size());
  return magnitude;
}

Magnitude joined(const Magnitude& first, const Magnitude& second) {
  Magnitude major = levelled(first);
  Magnitude minor = levelled(second);
  if (claim(major) < claim(minor)) std::swap(major, minor);
  minor = with_exponent(minor, major.exp2);
  const auto together = [](double a, double b) { return std::sqrt(a * a + b * b); };
  return {.exp2 = major.exp2,
          .largest = std::max(major.largest, minor.largest),
          .rms = together(major.rms, minor.rms),
          .noise = together(major.noise, minor.noise),
          .fresh_noise = together(major.fresh_noise, minor.fresh_noise),
          .roundings = std::max(major.roundings, minor.roundings),
          .lost_log2 = std::max(major.lost_log2, minor.lost_log2)};
}

void rescale(const Part& part, std::uint64_t elements, const Magnitude& whole) {
  if (part.magnitude.exp2 == whole.exp2) return;
  const double scale = scale_for(part.magnitude, whole.exp2);
  for (Complex& value : std::span(part.data, elements)) value *= scale;
}

Magnitude unify(std::span<const Part> parts, std::uint64_t elements) {
  if (parts.size() == 1) return parts.front().magnitude;
  Magnitude whole = whole_of(parts);
  take_underflow_flag();
  for (const Part& part : parts) rescale(part, elements, whole);
  if (take_underflow_flag()) note_underflow(whole);
  return whole;
}

void add_to(Part& sum, const Part& term, std::uint64_t elements) {
  // The noises of two terms add as those of two parts do, whatever becomes of the signals.
  Magnitude total = joined(sum.magnitude, term.magnitude);
  const double sum_scale = scale_for(sum.magnitude, total.exp2);
  const double term_scale = scale_for(term.magnitude, total.exp2);
  take_underflow_flag();
  for (std::uint64_t i = 0; i < elements; ++i) {
    sum.data[i] = sum.data[i] * sum_scale + term.data[i] * term_scale;
  }
  if (take_underflow_flag()) note_underflow(total);
  set_extent(total, simd().measure({sum.data, elements}), elements);
  if (sum_scale != 0 && term_scale != 0) note_rounding(total, total.rms);
  sum.magnitude = total;
  keep_in_range(sum, elements);
}

double relative_error(const Magnitude& magnitude) {
  if (magnitude.rms == 0) {
    // A zero that is not known to be exact has no right digit.
    return magnitude.noise > 0 || std::isfinite(magnitude.lost_log2) ? 1 : 0;
  }
  return std::min((magnitude.noise + std::exp2(magnitude.lost_log2)) / magnitude.rms, 1.0);
}

RunningErrors running_errors(const Magnitude& magnitude, double largest) {
  // Errors are taken to be spread over the elements as unevenly as the values are.
  const double peak = magnitude.rms == 0 || largest == 0 ? 1 : largest / magnitude.rms;
  RunningErrors errors{.exp2 = magnitude.exp2, .rounding = magnitude.noise * peak};
  if (magnitude.lost_log2 != Magnitude().lost_log2) {
    const double lost = std::exp2(double{magnitude.lost_log2}) * std::max(peak, 1.0);
    errors.underflow = std::max(lost, std::numeric_limits<double>::min());
  }
  return errors;
}

}  // namespace harrow
