#include "tensor/simd/simd.h"

#include "base/units.h"

// Highway includes this file again for each instruction set. Rows need vectors of a known size.
#define HWY_DISABLED_TARGETS (HWY_SSSE3 | HWY_SVE | HWY_SVE2 | HWY_SVE_256 | HWY_SVE2_128 | HWY_RVV)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "tensor/simd/simd.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace harrow::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;
using Tag = hn::CappedTag<double, kLanes>;
using Vector = hn::Vec<Tag>;
constexpr Tag kTag;
constexpr std::size_t kWidth = hn::MaxLanes(kTag);

#include "tensor/simd/copy.inc"
#include "tensor/simd/multiply.inc"
#include "tensor/simd/pack.inc"

WeighedRows weigh(const Row* rows, std::size_t groups, std::span<const double> weights) {
  Vector squares = hn::Zero(kTag), weighted = hn::Zero(kTag);
  for (std::size_t group = 0; group < groups; ++group) {
    // Short chains of additions, which the processor overlaps.
    Vector group_squares = hn::Zero(kTag), group_weighted = hn::Zero(kTag);
    for (const double weight : weights) {
      for (std::size_t lane = 0; lane < kLanes; lane += kWidth) {
        const Vector square =
            squared(hn::Load(kTag, rows->real + lane), hn::Load(kTag, rows->imaginary + lane));
        group_squares += square;
        group_weighted = hn::MulAdd(square, hn::Set(kTag, weight), group_weighted);
      }
      ++rows;
    }
    squares += group_squares;
    weighted += group_weighted;
  }
  return {total(squares), total(weighted)};
}

Extent measure(std::span<const Complex> values) {
  const double* numbers = reinterpret_cast<const double*>(values.data());
  VectorExtent seen;
  std::size_t i = 0;
  for (; i + kWidth <= values.size(); i += kWidth) {
    seen.include(hn::LoadU(kTag, numbers + 2 * i), hn::LoadU(kTag, numbers + 2 * i + kWidth));
  }
  Extent extent = seen.extent();
  for (const Complex value : values.subspan(i)) extent.include(Extent::of(value));
  return extent;
}

}  // namespace

const SimdKernels& kernels() {
  static const SimdKernels kKernels{gather,
                                    scatter,
                                    pack,
                                    multiply,
                                    multiply_all<Output::kAdd, Lines::kNone>,
                                    weigh,
                                    measure,
                                    hwy::TargetName(HWY_TARGET),
                                    kWidth};
  return kKernels;
}

}  // namespace harrow::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace harrow {

HWY_EXPORT(kernels);

const SimdKernels& simd() {
  return HWY_DYNAMIC_DISPATCH(kernels)();
}

}  // namespace harrow
#endif
