#include "tensor/narrow.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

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

// Each number is a whole multiple of the group's unit, stored plus 2^(bits - 1). A stored 0 means
// zero. The group has a plane for each binary digit of its width, and then its unit: for 44 bits,
// the lowest 32 of every number, the next 8 of every number, and then the last 4.
using Numbers = std::uint64_t[kNumbersInGroup];

// Adding this rounds to a whole number, and leaves that plus 2^(bits - 1) in the lowest bits.
constexpr double offset_for(unsigned bits) {
  return 0x1p52 + static_cast<double>(std::uint64_t{1} << (bits - 1));
}

// The planes before one of this width hold so many bits of each number.
constexpr unsigned bits_before(unsigned bits, unsigned plane) {
  return bits & ~(2 * plane - 1);
}

template <unsigned kBits, typename Word>
HWY_INLINE void write_plane(const Numbers& stored, std::byte* group) {
  constexpr unsigned kShift = bits_before(kBits, 8 * sizeof(Word));
  if constexpr ((kBits & 8 * sizeof(Word)) != 0) {
    Word plane[kNumbersInGroup];
    for (std::uint32_t i = 0; i < kNumbersInGroup; ++i) plane[i] = stored[i] >> kShift;
    std::memcpy(group + kShift * kNumbersInGroup / 8, plane, sizeof(plane));
  }
}

template <unsigned kBits, typename Word>
HWY_INLINE void read_plane(const std::byte* group, Numbers& stored) {
  constexpr unsigned kShift = bits_before(kBits, 8 * sizeof(Word));
  if constexpr ((kBits & 8 * sizeof(Word)) != 0) {
    Word plane[kNumbersInGroup];
    std::memcpy(plane, group + kShift * kNumbersInGroup / 8, sizeof(plane));
    for (std::uint32_t i = 0; i < kNumbersInGroup; ++i)
      stored[i] |= std::uint64_t{plane[i]} << kShift;
  }
}

// A plane of 4 bits is two words, with every second number in each.
template <unsigned kBits>
HWY_INLINE void write_nibbles(const Numbers& stored, std::byte* group) {
  constexpr unsigned kShift = bits_before(kBits, 4);
  if constexpr ((kBits & 4) != 0) {
    std::uint64_t plane[2] = {};
    for (std::uint64_t i = 0; i < kNumbersInGroup / 2; ++i) {
      plane[0] |= (stored[i] >> kShift & 15) << 4 * i;
      plane[1] |= (stored[i + kNumbersInGroup / 2] >> kShift & 15) << 4 * i;
    }
    std::memcpy(group + kShift * kNumbersInGroup / 8, plane, sizeof(plane));
  }
}

template <unsigned kBits>
HWY_INLINE void read_nibbles(const std::byte* group, Numbers& stored) {
  constexpr unsigned kShift = bits_before(kBits, 4);
  if constexpr ((kBits & 4) != 0) {
    std::uint64_t plane[2];
    std::memcpy(plane, group + kShift * kNumbersInGroup / 8, sizeof(plane));
    for (std::uint64_t i = 0; i < kNumbersInGroup / 2; ++i) {
      stored[i] |= (plane[0] >> 4 * i & 15) << kShift;
      stored[i + kNumbersInGroup / 2] |= (plane[1] >> 4 * i & 15) << kShift;
    }
  }
}

HWY_INLINE int largest_log2(const std::byte* from) {
  std::int32_t largest = 0;  // Its high half.
  for (std::uint32_t i = 0; i < kNumbersInGroup; ++i) {
    std::uint64_t word = 0;
    std::memcpy(&word, from + sizeof(double) * i, sizeof(double));
    largest = std::max(largest, static_cast<std::int32_t>(word >> 32 & 0x7FFFFFFF));
  }
  return (largest >> 20) - kExponentBias;
}

template <unsigned kBits>
void narrow(const std::byte* from, std::byte* to, std::uint64_t seed) {
  Numbers words;
  std::int32_t largest = 0;  // Its high half.
  for (std::uint32_t i = 0; i < kNumbersInGroup; ++i) {
    std::memcpy(&words[i], from + sizeof(double) * i, sizeof(double));
    largest = std::max(largest, static_cast<std::int32_t>(words[i] >> 32 & 0x7FFFFFFF));
  }
  // This leaves room for a number just below a power of two to be rounded up.
  constexpr std::int32_t kRoom = kBits < 24 ? 1 << (24 - kBits) : 1;
  const std::int16_t unit_log2 =
      std::max(((largest + kRoom) >> 20) - kExponentBias - int{kBits - 2}, kLeastUnitLog2);
  const double scale = power_of_two(-unit_log2);
  Numbers stored;
  for (std::uint32_t i = 0; i < kNumbersInGroup; ++i) {
    const double moved = std::bit_cast<double>(words[i]) * scale + dither(seed, i);
    const std::uint64_t unless_zero = -((-(words[i] << 1 >> 1)) >> 63);
    stored[i] = std::bit_cast<std::uint64_t>(moved + offset_for(kBits)) & unless_zero;
  }
  write_plane<kBits, std::uint32_t>(stored, to);
  write_plane<kBits, std::uint16_t>(stored, to);
  write_plane<kBits, std::uint8_t>(stored, to);
  write_nibbles<kBits>(stored, to);
  std::memcpy(to + kBits * kNumbersInGroup / 8, &unit_log2, sizeof(unit_log2));
}

template <unsigned kBits>
void widen(const std::byte* from, std::byte* to, std::uint64_t seed) {
  Numbers stored = {};
  read_plane<kBits, std::uint32_t>(from, stored);
  read_plane<kBits, std::uint16_t>(from, stored);
  read_plane<kBits, std::uint8_t>(from, stored);
  read_nibbles<kBits>(from, stored);
  std::int16_t unit_log2 = 0;
  std::memcpy(&unit_log2, from + kBits * kNumbersInGroup / 8, sizeof(unit_log2));
  const double unit = power_of_two(unit_log2);
  for (std::uint32_t i = 0; i < kNumbersInGroup; ++i) {
    const double whole = std::bit_cast<double>(std::bit_cast<std::uint64_t>(0x1p52) | stored[i]);
    const double number = (whole - offset_for(kBits) - dither(seed, i)) * unit;
    const std::uint64_t word = std::bit_cast<std::uint64_t>(number) & -((-stored[i]) >> 63);
    std::memcpy(to + sizeof(double) * i, &word, sizeof(double));
  }
}

template <unsigned... kSteps>
NarrowKernels kernels_of(std::integer_sequence<unsigned, kSteps...>) {
  return {{NarrowKernels::Pair{narrow<kFewestNarrowBits + kSteps * kNarrowBitsStep>,
                               widen<kFewestNarrowBits + kSteps * kNarrowBitsStep>}...},
          largest_log2};
}

}  // namespace

NarrowKernels kernels_for_narrowing() {
  constexpr unsigned kWidths = std::tuple_size_v<decltype(NarrowKernels::by_width)>;
  return kernels_of(std::make_integer_sequence<unsigned, kWidths>());
}

}  // namespace harrow::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace harrow {

HWY_EXPORT(kernels_for_narrowing);

const NarrowKernels& narrow_kernels() {
  static const NarrowKernels kernels = HWY_DYNAMIC_DISPATCH(kernels_for_narrowing)();
  return kernels;
}

}  // namespace harrow
#endif
