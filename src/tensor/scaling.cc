#include "tensor/scaling.h"

#include <cmath>

#include "tensor/noise.h"

namespace harrow {

Magnitude with_exponent(const Magnitude& magnitude, std::int64_t exp2) {
  if (exp2 == magnitude.exp2) return magnitude;
  const double scale = power_of_two(magnitude.exp2 - exp2);
  Magnitude result = magnitude;
  result.exp2 = exp2;
  result.largest *= scale;
  result.rms *= scale;
  result.noise = std::min(magnitude.noise * scale, kLargestNoise);
  result.fresh_noise = std::min(magnitude.fresh_noise * scale, kLargestNoise);
  result.lost_log2 += magnitude.exp2 - exp2;
  if (magnitude.largest > 0 && result.largest < 0x1p-960) note_underflow(result);
  return result;
}

Magnitude levelled(const Magnitude& magnitude) {
  const double level = magnitude.largest > 0 ? magnitude.largest : magnitude.noise;
  return level > 0 ? with_exponent(magnitude, magnitude.exp2 + exponent_of(level)) : magnitude;
}

Magnitude whole_of(std::span<const Part> parts) {
  Magnitude whole = levelled(parts.front().magnitude);
  if (parts.size() == 1) return whole;
  for (const Part& part : parts.subspan(1)) whole = joined(whole, part.magnitude);
  const double mean = 1 / std::sqrt(static_cast<double>(parts.size()));
  whole.rms *= mean;
  whole.noise *= mean;
  whole.fresh_noise *= mean;
  return whole;
}

void set_extent(Magnitude& magnitude, const Extent& extent, std::uint64_t elements) {
  magnitude.largest = extent.largest;
  magnitude.rms = extent.norm() / std::sqrt(static_cast<double>(elements));
}

}  // namespace harrow
