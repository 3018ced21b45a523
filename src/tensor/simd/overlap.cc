#include "tensor/simd/overlap.h"

#include <cstring>
#include <utility>

#include "tensor/tunables.h"

#define HWY_DISABLED_TARGETS \
  (HWY_SSSE3 | HWY_SSE4 | HWY_SVE | HWY_SVE2 | HWY_SVE_256 | HWY_SVE2_128 | HWY_RVV)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "tensor/simd/overlap.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#define HARROW_INLINE_LAMBDA __attribute__((always_inline))

HWY_BEFORE_NAMESPACE();
namespace harrow::HWY_NAMESPACE {
namespace {

#include "tensor/simd/vector.inc"

// Of every `kStep`th lane, from `kFirst` on, added in pairs.
template <std::size_t kFirst, std::size_t kStep, class V>
HWY_INLINE double total(V vector) {
  if constexpr (kFirst + kStep >= kNumbersIn<V>) {
    return vector[kFirst];
  } else {
    return total<kFirst, 2 * kStep>(vector) + total<kFirst + kStep, 2 * kStep>(vector);
  }
}

template <std::size_t kBytes, bool kIsSquare, bool kHasImaginary>
Complex sum(const double* left, const double* right, std::span<const std::uint16_t> starts) {
  using V = Vector<double, kBytes>;
  V straight[4] = {}, crossed[4] = {};
  const auto add = [&](std::size_t lane, std::uint16_t start) HARROW_INLINE_LAMBDA {
    const V a = load<V>(reinterpret_cast<const std::byte*>(left + start));
    const V b = kIsSquare ? a : load<V>(reinterpret_cast<const std::byte*>(right + start));
    straight[lane] += a * b;
    if constexpr (kHasImaginary) crossed[lane] += a * swap_parts(b);
  };
  std::size_t i = 0;
  for (; i + 4 <= starts.size(); i += 4) {
#pragma GCC unroll 4
    for (std::size_t lane = 0; lane < 4; ++lane) add(lane, starts[i + lane]);
  }
#pragma GCC unroll 3
  for (std::size_t lane = 0; lane < 3; ++lane) {
    if (i + lane < starts.size()) add(lane, starts[i + lane]);
  }
  const double real = total<0, 1>((straight[0] + straight[1]) + (straight[2] + straight[3]));
  if constexpr (!kHasImaginary) {
    return real;
  } else {
    const V both = (crossed[0] + crossed[1]) + (crossed[2] + crossed[3]);
    return {real, total<0, 2>(both) - total<1, 2>(both)};
  }
}

template <std::size_t kBytes>
OverlapKernel widest(bool is_real, std::size_t run) {
  constexpr std::size_t kWidth = kBytes / sizeof(double);
  if constexpr (kWidth > 1) {
    if (run % kWidth != 0) return widest<kBytes / 2>(is_real, run);
    if (!is_real) return {sum<kBytes, false, true>, sum<kBytes, true, false>, kWidth};
  }
  return {sum<kBytes, false, false>, sum<kBytes, true, false>, kWidth};
}

}  // namespace

OverlapKernel overlap_kernel_for(ElementType type, std::size_t run) {
  return widest<kVectorBytes>(is_real(type), run);
}

}  // namespace harrow::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace harrow {

HWY_EXPORT(overlap_kernel_for);

OverlapKernel overlap_kernel(ElementType type, std::size_t run) {
  return HWY_DYNAMIC_DISPATCH(overlap_kernel_for)(type, run);
}

}  // namespace harrow
#endif
