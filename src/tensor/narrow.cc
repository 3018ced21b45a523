#include "tensor/narrow.h"

#include <algorithm>
#include <bit>

namespace harrow {
namespace {

// Adding this rounds to a whole number, and leaves that plus 2^47 in the lowest 48 bits.
constexpr double kOffset = 0x1p52 + 0x1p47;
constexpr int kExponentBias = 1023;

double power_of_two(int exponent) {
  return std::bit_cast<double>(static_cast<std::uint64_t>(exponent + kExponentBias) << 52);
}

// Evenly between -1/2 and 1/2.
double dither(std::uint32_t bits) {
  bits = (bits ^ bits >> 16) * 0x7feb352dU;
  bits = (bits ^ bits >> 15) * 0x846ca68bU;
  return static_cast<std::int32_t>(bits) * 0x1p-32;
}

}  // namespace

NarrowGroup narrow(std::span<const double, kNarrowGroup> numbers, std::uint32_t seed) {
  int largest = 0;
  for (const double number : numbers) {
    largest = std::max<int>(largest, std::bit_cast<std::uint64_t>(number) >> 52 & 0x7FF);
  }
  NarrowGroup group;
  group.unit_log2 = std::max(largest - 45, 1) - kExponentBias;
  const double scale = power_of_two(-group.unit_log2);
  for (std::uint32_t i = 0; i < kNarrowGroup; ++i) {
    const double moved = numbers[i] * scale + dither(seed * std::uint32_t{kNarrowGroup} + i);
    const auto bits = std::bit_cast<std::uint64_t>(moved + kOffset);
    group.low[i] = bits;
    group.high[i] = bits >> 32;
  }
  return group;
}

void widen(const NarrowGroup& group, std::span<double, kNarrowGroup> numbers) {
  const double unit = power_of_two(group.unit_log2);
  for (std::size_t i = 0; i < kNarrowGroup; ++i) {
    const std::uint64_t bits =
        std::bit_cast<std::uint64_t>(0x1p52) | std::uint64_t{group.high[i]} << 32 | group.low[i];
    numbers[i] = (std::bit_cast<double>(bits) - kOffset) * unit;
  }
}

}  // namespace harrow
