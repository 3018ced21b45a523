#include "tensor/simd/product.h"

#include <algorithm>
#include <new>

#include "base/pool.h"
#include "tensor/tunables.h"

// Highway includes this file again for each instruction set. Packing needs vectors of a known size.
#define HWY_DISABLED_TARGETS (HWY_SSSE3 | HWY_SVE | HWY_SVE2 | HWY_SVE_256 | HWY_SVE2_128 | HWY_RVV)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "tensor/simd/product.cc"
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

#include "tensor/simd/product_packing.inc"
#include "tensor/simd/product_patch.inc"

// A strip of the left operand stays in the L1 cache while the panel streams past it from the L2.
Extent multiply_panel(const MatrixProduct& product, const Panel& panel, Packed& packed) {
  using enum Multiplications;
  const bool mixed =
      panel.depth >= kLeastTermsForThree && pack_panel<kThree>(product, panel, packed.panel);
  Multiplications kind = mixed ? kThree : kFour;
  if (kind == kFour) pack_panel<kFour>(product, panel, packed.panel);
  SumExtent written;
  const double sum_scale = panel.first_inner == 0 ? product.sum_scale : 1;
  for (std::size_t row = 0; row < product.rows; row += kPatchRows) {
    const std::size_t rows = std::min(kPatchRows, product.rows - row);
    const Complex* left = product.left + row * product.inner + panel.first_inner;
    if (!pack_strip(left, product.inner, rows, panel.depth, packed.strip) && kind == kThree) {
      kind = kFour;
      pack_panel<kFour>(product, panel, packed.panel);
    }

    const std::size_t next_rows = std::min(kPatchRows, product.rows - row - rows);
    Lookahead next_strip(left + rows * product.inner, product.inner, next_rows, panel.depth);
    for (std::size_t column = 0; column < panel.columns; column += kPatchColumns) {
      const Patch patch{.sum = product.sum + row * product.columns + panel.first_column + column,
                        .row_stride = product.columns,
                        .rows = rows,
                        .columns = std::min(kPatchColumns, panel.columns - column),
                        .scale = product.scale,
                        .sum_scale = sum_scale};
      multiply_patch(kind, packed.strip, packed.panel + kParts * column * panel.depth, panel.depth,
                     patch, next_strip, written);
    }
  }
  return written.extent();
}

// A single column would leave all lanes but one idle, so there the lanes run along the inner
// extent.
Complex dot(const Complex* left, const Complex* right, std::size_t count) {
  Vector real = hn::Zero(kTag), imaginary = hn::Zero(kTag);
  for (std::size_t k = 0; k < count; k += kWidth) {
    const auto [a, b] = load_split(left + k, count - k);
    const auto [c, d] = load_split(right + k, count - k);
    real += hn::NegMulAdd(b, d, a * c);
    imaginary += hn::MulAdd(b, c, a * d);
  }
  return {hn::GetLane(hn::SumOfLanes(kTag, real)), hn::GetLane(hn::SumOfLanes(kTag, imaginary))};
}

Extent multiply_column(const MatrixProduct& product) {
  SumExtent written;
  for (std::size_t row = 0; row < product.rows; ++row) {
    const Complex term = dot(product.left + row * product.inner, product.right, product.inner);
    const Complex before = product.sum_scale == 0 ? 0 : product.sum_scale * product.sum[row];
    product.sum[row] = product.scale * term + before;
  }
  const double* numbers = reinterpret_cast<const double*>(product.sum);
  for (std::size_t i = 0; i < 2 * product.rows; i += kWidth) {
    written.include(load_some(numbers + i, 2 * product.rows - i));
  }
  return written.extent();
}

}  // namespace

Extent multiply_in_panels(const MatrixProduct& product) {
  if (product.columns == 1) return multiply_column(product);
  // A mapping of its own, so that the system has it back when the thread ends.
  static thread_local const Pool memory(kPackingBytesPerThread / sizeof(Complex), 0);
  Packed* const packed = new (memory.planned().data()) Packed;
  const std::size_t depth = divide_up(product.inner, divide_up(product.inner, kProductDepth));
  const std::size_t width =
      kProductPanelElements / std::max(depth, kLeastTermsForThree) / kPatchColumns * kPatchColumns;
  Extent extent;
  for (std::size_t column = 0; column < product.columns; column += width) {
    for (std::size_t k = 0; k < product.inner; k += depth) {
      const Panel panel{.first_inner = k,
                        .depth = std::min(depth, product.inner - k),
                        .first_column = column,
                        .columns = std::min(width, product.columns - column)};
      const Extent written = multiply_panel(product, panel, *packed);
      if (k + depth >= product.inner) extent.include(written);
    }
  }
  return extent;
}

}  // namespace harrow::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace harrow {

HWY_EXPORT(multiply_in_panels);

Extent multiply_matrices(const MatrixProduct& product) {
  return HWY_DYNAMIC_DISPATCH(multiply_in_panels)(product);
}

}  // namespace harrow
#endif
