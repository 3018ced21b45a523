#include "tensor/simd/simd.h"

#include <cmath>
#include <cstring>
#include <limits>
#include <numeric>
#include <utility>

#include "base/error.h"
#include "base/hang_detection/tick.h"
#include "tensor/lift.h"
#include "tensor/simd/spread.h"

// Highway includes this file again for each instruction set. Rows need vectors of a known size.
#define HWY_DISABLED_TARGETS \
  (HWY_SSSE3 | HWY_SSE4 | HWY_SVE | HWY_SVE2 | HWY_SVE_256 | HWY_SVE2_128 | HWY_RVV)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "tensor/simd/simd.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#define HARROW_INLINE_LAMBDA __attribute__((always_inline))

HWY_BEFORE_NAMESPACE();
namespace harrow::HWY_NAMESPACE {
namespace {

#include "tensor/simd/summation.inc"
#include "tensor/simd/vector.inc"

#include "tensor/simd/measure.inc"

#include "tensor/simd/block.inc"
#include "tensor/simd/careful.inc"
#include "tensor/simd/copy.inc"
#include "tensor/simd/multiply.inc"
#include "tensor/simd/pack.inc"
#include "tensor/simd/three.inc"

#include "tensor/simd/lifted.inc"

template <class T>
const SimdKernels kKernels{gather<T>,
                           scatter<T>,
                           pack<T>,
                           prepare_three<T>,
                           needs_care<T>,
                           spread_of_column<T>,
                           has_lopsided_rows<T>,
                           multiply_plainly<T>,
                           kMultiplyLifted<T>,
                           multiply_carefully<T>,
                           add<RealOf<T>>,
                           add_floor<RealOf<T>>,
                           add_floor_to_output<RealOf<T>>,
                           weigh<RealOf<T>, 1>,
                           weigh<RealOf<T>, 2>,
                           measure<RealOf<T>>,
                           hwy::TargetName(HWY_TARGET),
                           kVectorBytes / sizeof(double)};

}  // namespace

const SimdKernels& kernels(ElementType type) {
  return *visit_element(type, []<class T>(T) { return &kKernels<T>; });
}

}  // namespace harrow::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace harrow {

HWY_EXPORT(kernels);

const SimdKernels& simd(ElementType type) {
  return HWY_DYNAMIC_DISPATCH(kernels)(type);
}

std::uint64_t stretch_of(std::span<const RowPlace> rows) {
  std::uint64_t stretch = rows.size();
  for (std::size_t i = 1; i < rows.size() && stretch > 1; ++i) {
    if (rows[i].location != rows[i - 1].location + 1) stretch = std::gcd(stretch, i);
  }
  return stretch;
}

}  // namespace harrow
#endif
