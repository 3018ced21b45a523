#include "tensor/simd/product.h"

#include <algorithm>
#include <bitset>
#include <cstring>
#include <limits>
#include <new>
#include <optional>

#include "base/hang_detection/tick.h"
#include "base/pool.h"
#include "tensor/lift.h"
#include "tensor/simd/spread.h"
#include "tensor/tunables.h"

// Highway includes this file again for each instruction set. Packing needs vectors of a known size.
#define HWY_DISABLED_TARGETS \
  (HWY_SSSE3 | HWY_SSE4 | HWY_SVE | HWY_SVE2 | HWY_SVE_256 | HWY_SVE2_128 | HWY_RVV)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "tensor/simd/product.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#define HARROW_INLINE_LAMBDA __attribute__((always_inline))

HWY_BEFORE_NAMESPACE();
namespace harrow::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

#include "tensor/simd/summation.inc"

// A mapping of its own, so that the system has it back when the thread ends.
void* packing_memory() {
  static thread_local const Pool memory(kPackingBytesPerThread, 0);
  return memory.planned().data();
}

using Real = double;
#include "tensor/simd/product_panels.inc"

}  // namespace

Extent multiply_in_panels(ElementType type, const MatrixProduct& product) {
  return is_real(type) ? multiply<1>(product) : multiply<2>(product);
}

}  // namespace harrow::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace harrow {

HWY_EXPORT(multiply_in_panels);

Extent multiply_matrices(ElementType type, const MatrixProduct& product) {
  return HWY_DYNAMIC_DISPATCH(multiply_in_panels)(type, product);
}

}  // namespace harrow
#endif
