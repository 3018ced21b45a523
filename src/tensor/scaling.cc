#include "tensor/scaling.h"

#include <cmath>

#include "base/hang_detection/tick.h"
#include "tensor/amplification.h"
#include "tensor/dither.h"
#include "tensor/noise.h"
#include "tensor/tunables.h"

namespace harrow {

void flag_underflow() {
  volatile double tiny = 0x1p-1000;
  tiny = tiny * tiny;
}

std::int64_t level_log2() {
  const Role role = thread_dither().role;
  return role == Role::kDoubleCheck || role == Role::kEnclosure ? kCheckLevelLog2 : 0;
}

Magnitude with_exponent(const Magnitude& magnitude, std::int64_t exp2) {
  if (exp2 == magnitude.exp2) return magnitude;
  const auto scale = Scale<>::of_log2(magnitude.exp2 - exp2);
  const auto scaled = [&](double size) { return size * scale.excess * scale.most; };
  Magnitude result = magnitude;
  result.exp2 = exp2;
  result.largest = scaled(magnitude.largest);
  result.rms = scaled(magnitude.rms);
  result.noise = std::min(scaled(magnitude.noise), kLargestNoise);
  result.fresh_noise = std::min(scaled(magnitude.fresh_noise), kLargestNoise);
  result.lost_log2 += magnitude.exp2 - exp2;
  if (magnitude.largest > 0 && result.largest < 0x1p-560) {
    // So far down, all the elements may be lost.
    result.lost_log2 = std::max<float>(result.lost_log2, exponent_of(result.largest) + 1);
  }
  return result;
}

Magnitude levelled(const Magnitude& magnitude) {
  const double level = magnitude.largest > 0 ? magnitude.largest : double{magnitude.noise};
  if (!(level > 0)) return magnitude;
  return with_exponent(magnitude, magnitude.exp2 + exponent_of(level) - level_log2());
}

void keep_in_range(ElementType type, std::span<Part> parts, std::uint64_t elements) {
  const double largest = parts.front().magnitude.largest;
  if (largest == 0 || (largest > kRange.least_kept && largest < kRange.most_kept)) return;
  Magnitude level = levelled(parts.front().magnitude);
  const UnderflowWatch watch;
  for (Part& part : parts) rescale(type, part, elements, level);
  if (watch.underflowed()) cover_underflow(type, parts, elements, level);
  for (Part& part : parts) part.magnitude = level;
}

void multiply_by(ElementType type, std::span<std::byte> elements, Scale<> scale) {
  visit_element(as_plain_numbers(type), [&]<class T>(T) {
    auto* const numbers = reinterpret_cast<RealOf<T>*>(elements.data());
    hang_detection::in_portions(elements.size() / sizeof(*numbers), [&](auto first, auto count) {
      for (auto& number : std::span(numbers + first, count)) {
        number = number * scale.excess * scale.most;
      }
    });
  });
}

// As joining them all would give it, but without a root for each: a block can have hundreds of
// pieces.
Magnitude whole_of(std::span<const Part> parts) {
  Magnitude leader = levelled(parts.front().magnitude);
  if (parts.size() == 1) return leader;
  const std::int64_t level = level_log2();
  for (const Part& part : parts) {
    const Magnitude& own = part.magnitude;
    if (leader.largest > 0 && own.exp2 + exponent_of(own.largest) - level <= leader.exp2) continue;
    if (const Magnitude rival = levelled(own); claim(leader) < claim(rival)) leader = rival;
  }
  Magnitude whole{.exp2 = leader.exp2};
  double signal = 0, noise = 0, fresh_noise = 0;  // Squares.
  for (const Part& part : parts) {
    hang_detection::tick();
    const Magnitude own = with_exponent(part.magnitude, whole.exp2);
    signal += own.rms * own.rms;
    noise += own.noise * own.noise;
    fresh_noise += own.fresh_noise * own.fresh_noise;
    whole.largest = std::max(whole.largest, own.largest);
    whole.seal += own.seal;
    if (whole.amplification != own.amplification) {
      whole.amplification =
          Amplification(whole.amplification)
              .with_part(Amplification(own.amplification), own.rms * own.rms / signal)
              .word();
    }
    whole.roundings = std::max(whole.roundings, own.roundings);
    whole.lost_log2 = std::max(whole.lost_log2, own.lost_log2);
  }
  const auto count = static_cast<double>(parts.size());
  whole.rms = std::sqrt(signal / count);
  whole.noise = std::sqrt(noise / count);
  whole.fresh_noise = std::sqrt(fresh_noise / count);
  return whole;
}

void set_extent(Magnitude& magnitude, const Extent& extent, std::uint64_t elements) {
  magnitude.largest = extent.largest;
  magnitude.rms = extent.norm() / std::sqrt(static_cast<double>(elements));
}

void set_extent_of_sum(Magnitude& magnitude, const Extent& extent, std::uint64_t elements) {
  const double of_terms = magnitude.rms;
  set_extent(magnitude, extent, elements);
  if (magnitude.rms > of_terms) return;
  magnitude.amplification =
      Amplification(magnitude.amplification).after(of_terms, magnitude.rms).word();
}

}  // namespace harrow
