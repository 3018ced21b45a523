#include "tensor/simd/chunk_copy.h"

#include <cstring>
#include <utility>

#include "base/hang_detection/tick.h"

// As in simd.cc.
#define HWY_DISABLED_TARGETS \
  (HWY_SSSE3 | HWY_SSE4 | HWY_SVE | HWY_SVE2 | HWY_SVE_256 | HWY_SVE2_128 | HWY_RVV)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "tensor/simd/chunk_copy.cc"
#include <hwy/cache_control.h>
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#define HARROW_INLINE_LAMBDA __attribute__((always_inline))

HWY_BEFORE_NAMESPACE();
namespace harrow::HWY_NAMESPACE {
namespace {

#include "tensor/simd/vector.inc"

#include "tensor/simd/measure.inc"

#include "tensor/simd/chunk_copy.inc"

template <class T>
const ChunkKernels kKernels{read_chunk<T>, write_chunk<T>, finish_streaming, spread_log2};

}  // namespace

const ChunkKernels& copies(ElementType type) {
  return *visit_element(type, []<class T>(T) { return &kKernels<T>; });
}

}  // namespace harrow::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace harrow {

HWY_EXPORT(copies);

const ChunkKernels& chunk_kernels(ElementType type) {
  return HWY_DYNAMIC_DISPATCH(copies)(type);
}

}  // namespace harrow
#endif
