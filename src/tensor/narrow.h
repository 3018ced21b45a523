// Doubles in 48 bits each, for exchanges that the links bound. A *group* of 32 shares the exponent
// of its largest, so the error is relative to that, and not to each number.
#pragma once

#include <array>
#include <cstdint>
#include <span>

namespace harrow {

inline constexpr std::size_t kNarrowGroup = 32;

struct NarrowGroup {
  std::array<std::uint32_t, kNarrowGroup> low;
  std::array<std::uint16_t, kNarrowGroup> high;
  std::int32_t unit_log2;
};

// The numbers must be finite. Each moves by at most 2^-45 of the largest, or 2^-1022. It is rounded
// up or down at random, by `seed`, so that an answer and its check never drop a small entry alike.
// Zeros stay.
NarrowGroup narrow(std::span<const double, kNarrowGroup> numbers, std::uint32_t seed);
void widen(const NarrowGroup& group, std::span<double, kNarrowGroup> numbers);

}  // namespace harrow
