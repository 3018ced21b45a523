// Part of product.cc: the loops over panels, in the precision `Real`. Throughout, kParts is the count
// of numbers in an element: 1 if it is real, and 2 if it is complex.

using Tag = hn::CappedTag<Real, kRowBytes / sizeof(Real)>;
using Vector = hn::Vec<Tag>;
constexpr Tag kTag;
constexpr std::size_t kWidth = hn::MaxLanes(kTag);

#include "tensor/simd/product_packing.inc"
#include "tensor/simd/product_patch.inc"

// A strip of the left operand stays in the L1 cache while the panel streams past it from the L2.
template <std::size_t kParts>
Extent multiply_panel(const MatrixProduct& product, const Panel& panel, Packed& packed) {
  using enum Multiplications;
  constexpr Multiplications kPlain = kParts == 1 ? kOne : kFour;
  const bool mixed = kParts == 2 && panel.depth >= kLeastTermsForThree &&
                     pack_panel<kThree>(product, panel, packed.panel);
  Multiplications kind = mixed ? kThree : kPlain;
  if (!mixed) pack_panel<kPlain>(product, panel, packed.panel);

  SumExtent written;
  const std::size_t left_stride = kParts * product.inner, sum_stride = kParts * product.columns;
  const Real* left = static_cast<const Real*>(product.left) + kParts * panel.first_inner;
  Real* sum = static_cast<Real*>(product.sum) + kParts * panel.first_column;
  for (std::size_t row = 0; row < product.rows; row += kPatchRows) {
    const std::size_t rows = std::min(kPatchRows, product.rows - row);
    const Strip strip{left + row * left_stride, left_stride, rows, panel.depth};
    if (!pack_strip<kParts>(strip, product.left_scale, packed.strip) && kind == kThree) {
      kind = kPlain;
      pack_panel<kPlain>(product, panel, packed.panel);
    }

    const std::size_t next_rows = std::min(kPatchRows, product.rows - row - rows);
    Lookahead next_strip(strip.start + rows * left_stride, left_stride, next_rows,
                         kParts * panel.depth);
    for (std::size_t column = 0; column < panel.columns; column += kPatchColumns) {
      const Patch patch{.sum = sum + row * sum_stride + kParts * column,
                        .row_stride = sum_stride,
                        .rows = rows,
                        .columns = std::min(kPatchColumns, panel.columns - column),
                        .scale = Real(product.scale),
                        .sum_scale = Real(panel.first_inner == 0 ? product.sum_scale : 1)};
      const Real* right = packed.panel + packed_parts(kParts) * column * panel.depth;
      multiply_patch<kParts>(kind, packed.strip, right, panel.depth, patch, next_strip, written);
    }
  }
  return written.extent();
}

// A single column would leave all lanes but one idle, so there the lanes run along the inner
// extent.
template <std::size_t kParts>
Extent multiply_column(const MatrixProduct& product) {
  const Real* left = static_cast<const Real*>(product.left);
  const Real* const right = static_cast<const Real*>(product.right);
  Real* const sums = static_cast<Real*>(product.sum);
  for (std::size_t row = 0; row < product.rows; ++row, left += kParts * product.inner) {
    Vector parts[] = {hn::Zero(kTag), hn::Zero(kTag)};
    for (std::size_t k = 0; k < product.inner; k += kWidth) {
      const std::size_t count = product.inner - k;
      const auto [a, b] = load_split<kParts>(left + kParts * k, count, product.left_scale);
      const auto [c, d] = load_split<kParts>(right + kParts * k, count, product.right_scale);
      parts[0] += hn::NegMulAdd(b, d, a * c);
      parts[1] += hn::MulAdd(b, c, a * d);
    }
    for (std::size_t part = 0; part < kParts; ++part) {
      Real& sum = sums[kParts * row + part];
      sum = product.scale * hn::GetLane(hn::SumOfLanes(kTag, parts[part])) +
            (product.sum_scale == 0 ? 0 : product.sum_scale * sum);
    }
  }
  SumExtent written;
  for (std::size_t i = 0; i < kParts * product.rows; i += kWidth) {
    written.include(load_some(sums + i, kParts * product.rows - i));
  }
  return written.extent();
}

template <std::size_t kParts>
Extent multiply(const MatrixProduct& product) {
  if (product.columns == 1) return multiply_column<kParts>(product);
  Packed* const packed = new (packing_memory()) Packed;
  const std::size_t depth = divide_up(product.inner, divide_up(product.inner, kProductDepth));
  const std::size_t width = panel_columns(kParts, depth);
  Extent extent;
  for (std::size_t column = 0; column < product.columns; column += width) {
    for (std::size_t k = 0; k < product.inner; k += depth) {
      const Panel panel{.first_inner = k,
                        .depth = std::min(depth, product.inner - k),
                        .first_column = column,
                        .columns = std::min(width, product.columns - column)};
      const Extent written = multiply_panel<kParts>(product, panel, *packed);
      if (k + depth >= product.inner) extent.include(written);
    }
  }
  return extent;
}
