#include "tensor/narrow.h"

#include <algorithm>
#include <bit>
#include <cstring>

// As in simd/simd.cc.
#define HWY_DISABLED_TARGETS \
  (HWY_SSSE3 | HWY_SSE4 | HWY_SVE | HWY_SVE2 | HWY_SVE_256 | HWY_SVE2_128 | HWY_RVV)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "tensor/narrow.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

// The loops are plain, and the compiler makes vectors of them for each instruction set.
HWY_BEFORE_NAMESPACE();
namespace harrow::HWY_NAMESPACE {
namespace {

// Each number is a whole multiple of the group's unit, stored plus 2^47. A stored 0 means zero.
struct Group {
  std::uint32_t low[kNumbersInGroup];
  std::uint16_t high[kNumbersInGroup];
  std::int16_t unit_log2;
};

// Adding this rounds to a whole number, and leaves that plus 2^47 in the lowest 48 bits.
constexpr double kOffset = 0x1p52 + 0x1p47;
constexpr int kExponentBias = 1023;
constexpr int kLeastUnitLog2 = -960;  // So that widening never underflows.

HWY_INLINE double power_of_two(int exponent) {
  return std::bit_cast<double>(static_cast<std::uint64_t>(exponent + kExponentBias) << 52);
}

// Evenly between -1/2 and 1/2.
HWY_INLINE double dither(std::uint64_t seed, std::uint32_t place) {
  std::uint32_t bits = static_cast<std::uint32_t>(seed) + place * 0x9e3779b9U;
  bits = (bits ^ bits >> 16) * 0x7feb352dU + static_cast<std::uint32_t>(seed >> 32);
  bits = (bits ^ bits >> 15) * 0x846ca68bU;
  return static_cast<std::int32_t>(bits) * 0x1p-32;
}

void narrow(const std::byte* from, std::byte* to, std::uint64_t seed) {
  std::uint64_t words[kNumbersInGroup];
  std::int32_t largest = 0;  // Its high half.
  for (std::uint32_t i = 0; i < kNumbersInGroup; ++i) {
    std::memcpy(&words[i], from + sizeof(double) * i, sizeof(double));
    largest = std::max(largest, static_cast<std::int32_t>(words[i] >> 32 & 0x7FFFFFFF));
  }
  Group group;
  // The 1 leaves room for a number just below a power of two to be rounded up.
  group.unit_log2 = std::max(((largest + 1) >> 20) - kExponentBias - 46, kLeastUnitLog2);
  const double scale = power_of_two(-group.unit_log2);
  for (std::uint32_t i = 0; i < kNumbersInGroup; ++i) {
    const double moved = std::bit_cast<double>(words[i]) * scale + dither(seed, i);
    const std::uint64_t unless_zero = -((-(words[i] << 1 >> 1)) >> 63);
    const std::uint64_t bits = std::bit_cast<std::uint64_t>(moved + kOffset) & unless_zero;
    group.low[i] = bits;
    group.high[i] = bits >> 32;
  }
  std::memcpy(to, &group, kNarrowGroupBytes);
}

void widen(const std::byte* from, std::byte* to, std::uint64_t seed) {
  Group group;
  std::memcpy(&group, from, kNarrowGroupBytes);
  const double unit = power_of_two(group.unit_log2);
  for (std::uint32_t i = 0; i < kNumbersInGroup; ++i) {
    const std::uint64_t stored = std::uint64_t{group.high[i]} << 32 | group.low[i];
    const double whole = std::bit_cast<double>(std::bit_cast<std::uint64_t>(0x1p52) | stored);
    const double number = (whole - kOffset - dither(seed, i)) * unit;
    const std::uint64_t word = std::bit_cast<std::uint64_t>(number) & -((-stored) >> 63);
    std::memcpy(to + sizeof(double) * i, &word, sizeof(double));
  }
}

}  // namespace

NarrowKernels kernels_for_narrowing() {
  return {narrow, widen};
}

}  // namespace harrow::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace harrow {

HWY_EXPORT(kernels_for_narrowing);

NarrowKernels narrow_kernels() {
  return HWY_DYNAMIC_DISPATCH(kernels_for_narrowing)();
}

}  // namespace harrow
#endif
