#include "tensor/noise.h"

#include <algorithm>
#include <cfenv>
#include <cmath>

#ifdef __x86_64__
#include <xmmintrin.h>
#endif

#include "tensor/amplification.h"
#include "tensor/dither.h"
#include "tensor/scaling.h"
#include "tensor/simd/simd.h"

namespace harrow {
namespace {

// Terms whose norm is below this share of their sum's are lined up, and not just lucky.
constexpr double kTermsLineUp = 0.8;

double in_quadrature(double first, double second) {
  return std::sqrt(first * first + second * second);
}

// The relative noise that the next cancellation amplifies: the roundings so far, times the
// power 3/4 of what they have been amplified by. Steps that each cancel by c thus never suggest
// more than c^4, however many there are.
double exposed_noise(const Magnitude& magnitude, double rounding) {
  const double plain = rounding * std::sqrt(magnitude.roundings + 1);
  const double amplified = std::max(plain, magnitude.fresh_noise / magnitude.rms);
  return std::sqrt(amplified * std::sqrt(amplified * plain));
}

// An estimate, and no bound: a loss can grow faster than the other factor's largest element. But
// only a factor that is exactly zero makes the note vanish.
float lost_after(const Magnitude& loser, const Magnitude& other, double gain) {
  if (std::isinf(loser.lost_log2)) return loser.lost_log2;
  const double growth = std::max(gain, other.largest);
  return loser.lost_log2 + std::max<float>(std::log2(growth), other.lost_log2);
}

}  // namespace

StepGains StepGains::from(const ProductShape& shape, const Norms& norms, bool underflowed) {
  const double columns = shape.columns;
  const double per_input = norms.input == 0 ? 0 : std::sqrt(shape.inner / columns) / norms.input;
  return {.signal = norms.output * per_input,
          .terms = norms.terms * per_input,
          .average = norms.operand / std::sqrt(shape.batch * columns),
          .underflowed = underflowed,
          .element = shape.element};
}

Magnitude after_step(const Magnitude& input, const Magnitude& operand, const StepGains& gains) {
  Magnitude result{.exp2 = input.exp2 + operand.exp2,
                   .amplification = Amplification(input.amplification)
                                        .or_else(Amplification(operand.amplification))
                                        .after(std::max(gains.average, gains.terms), gains.signal)
                                        .word(),
                   .roundings = input.roundings + operand.roundings + 1,
                   .lost_log2 = std::max(lost_after(input, operand, gains.average),
                                         lost_after(operand, input, input.rms))};
  if (gains.underflowed && input.largest > 0 && operand.largest > 0) note_underflow(result);
  if (input.rms == 0 || operand.rms == 0) {
    const double operand_noise = operand.rms == 0 ? double{operand.noise} : 0;
    result.noise = input.noise * gains.average + (input.rms + input.noise) * operand_noise;
    result.fresh_noise = result.noise = std::min<double>(result.noise, kLargestNoise);
    return result;
  }
  result.rms = input.rms * gains.signal;
  const double rounding = rounding_of(gains.element);
  const double exposed = std::max(exposed_noise(input, rounding), exposed_noise(operand, rounding));
  const double settled =
      in_quadrature(in_quadrature(input.noise / input.rms, operand.noise / operand.rms), rounding);
  result.fresh_noise = std::min(exposed, 1.0) * input.rms * std::max(gains.terms, gains.signal);
  result.noise = std::max<double>(result.fresh_noise, std::min(settled, 1.0) * result.rms);
  if (gains.terms < kTermsLineUp * gains.signal) {
    // The signal has outgrown the old roundings, except for their share that lies along it.
    const double ratio = gains.terms / gains.signal;
    result.roundings *= ratio * ratio;
  }
  return result;
}

void note_rounding(Magnitude& magnitude, double terms, ElementType type) {
  magnitude.noise = in_quadrature(magnitude.noise, rounding_of(type) * terms);
  magnitude.fresh_noise = in_quadrature(magnitude.fresh_noise, rounding_of(type) * terms);
}

void note_underflow(Magnitude& magnitude) {
  magnitude.lost_log2 = std::max(magnitude.lost_log2, kRange.lost_log2);
}

void cover_underflow(ElementType type, std::span<const Part> parts, std::uint64_t elements,
                     Magnitude& magnitude, std::int64_t gain_log2) {
  note_underflow(magnitude);
  Dither dither = thread_dither();
  if (!dither.checks()) return;
  const double floor = kRange.floor * power_of_two(gain_log2);
  for (const Part& part : parts) {
    dither = dither.at(0);
    simd(as_plain_numbers(type)).add_floor({part.data, elements * size_of(type)}, floor, dither);
  }
  magnitude.largest += 2 * floor;
  magnitude.rms = std::max(magnitude.rms, floor);
}

bool take_underflow_flag() {
#ifdef __x86_64__
  const unsigned state = _mm_getcsr();
  if (state & _MM_EXCEPT_UNDERFLOW) _mm_setcsr(state & ~_MM_EXCEPT_UNDERFLOW);
  return state & _MM_EXCEPT_UNDERFLOW;
#else
  return std::fetestexcept(FE_UNDERFLOW) && std::feclearexcept(FE_UNDERFLOW) == 0;
#endif
}

UnderflowWatch::UnderflowWatch() {
  if (underflowed()) std::feclearexcept(FE_UNDERFLOW);
}

bool UnderflowWatch::underflowed() const {
  return std::fetestexcept(FE_UNDERFLOW);
}

}  // namespace harrow
