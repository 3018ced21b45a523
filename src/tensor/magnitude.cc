#include "tensor/magnitude.h"

#include <cmath>
#include <type_traits>

#include "base/hang_detection/tick.h"
#include "tensor/amplification.h"
#include "tensor/noise.h"
#include "tensor/scaling.h"
#include "tensor/simd/simd.h"
#include "tensor/wide/sums.h"

namespace harrow {

static_assert(std::is_trivially_copyable_v<Magnitude> && sizeof(Magnitude) == 48);

Magnitude normalize(ElementType type, std::span<std::byte> values) {
  const SimdKernels& kernels = simd(as_plain_numbers(type));
  const double largest = kernels.measure(values).largest;
  if (largest == 0) return {};
  Magnitude magnitude{.exp2 = std::ilogb(largest) - level_log2()};
  if (magnitude.exp2 != 0) {
    const UnderflowWatch watch;
    multiply_by(type, values, Scale<>::of_log2(-magnitude.exp2));
    const Part whole{values.data()};
    if (watch.underflowed())
      cover_underflow(type, {&whole, 1}, values.size() / size_of(type), magnitude);
  }
  set_extent(magnitude, kernels.measure(values), values.size() / size_of(type));
  return magnitude;
}

Magnitude joined(const Magnitude& first, const Magnitude& second) {
  Magnitude major = levelled(first);
  Magnitude minor = levelled(second);
  if (claim(major) < claim(minor)) std::swap(major, minor);
  minor = with_exponent(minor, major.exp2);
  const auto together = [](double a, double b) { return std::sqrt(a * a + b * b); };
  const double rms = together(major.rms, minor.rms);
  const Amplification amplification =
      Amplification(major.amplification)
          .with_part(Amplification(minor.amplification), minor.rms / rms * (minor.rms / rms));
  return {.exp2 = major.exp2,
          .largest = std::max(major.largest, minor.largest),
          .rms = rms,
          .seal = first.seal + second.seal,
          .noise = together(major.noise, minor.noise),
          .amplification = amplification.word(),
          .fresh_noise = together(major.fresh_noise, minor.fresh_noise),
          .roundings = std::max(major.roundings, minor.roundings),
          .lost_log2 = std::max(major.lost_log2, minor.lost_log2)};
}

void rescale(ElementType type, const Part& part, std::uint64_t elements, const Magnitude& whole) {
  if (part.magnitude.exp2 == whole.exp2) return;
  multiply_by(type, {part.data, elements * size_of(type)}, scale_for(part.magnitude, whole.exp2));
}

Magnitude unify(ElementType type, std::span<const Part> parts, std::uint64_t elements) {
  if (parts.size() == 1) return parts.front().magnitude;
  Magnitude whole = whole_of(parts);
  const UnderflowWatch watch;
  for (const Part& part : parts) rescale(type, part, elements, whole);
  if (watch.underflowed()) cover_underflow(type, parts, elements, whole);
  return whole;
}

void add_to(ElementType type, Part& sum, const Part& term, std::uint64_t elements) {
  // The noises of two terms add as those of two parts do, whatever becomes of the signals.
  Magnitude total = joined(sum.magnitude, term.magnitude);
  const bool rounds = sum.magnitude.largest != 0 && term.magnitude.largest != 0;
  const Dither dither = thread_dither().at(std::bit_cast<std::uint64_t>(sum.magnitude.largest));
  const SimdKernels& kernels = simd(as_plain_numbers(type));
  {
    const UnderflowWatch watch;
    const auto add = is_wide(type) ? wide::add : kernels.add;
    add({sum.data, elements * size_of(type)}, scale_for(sum.magnitude, total.exp2), term.data,
        scale_for(term.magnitude, total.exp2), dither);
    if (watch.underflowed()) cover_underflow(type, {&sum, 1}, elements, total);
  }
  set_extent_of_sum(total, kernels.measure({sum.data, elements * size_of(type)}), elements);
  if (rounds) note_rounding(total, total.rms, type);
  sum.magnitude = total;
  keep_in_range(type, {&sum, 1}, elements);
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
  RunningErrors errors{.exp2 = magnitude.exp2,
                       .rounding = magnitude.noise * peak,
                       .unbalanced = magnitude.seal != Seal(),
                       .amplified = Amplification(magnitude.amplification).is_suspect(),
                       .amplification = magnitude.amplification};
  if (magnitude.lost_log2 != Magnitude().lost_log2) {
    const double lost = std::exp2(double{magnitude.lost_log2}) * std::max(peak, 1.0);
    errors.underflow = std::max(lost, std::numeric_limits<double>::min());
  }
  return errors;
}

}  // namespace harrow
