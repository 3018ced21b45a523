// Part of product.cc: the loops over panels, in the precision `Real`. Throughout, kParts is the count
// of numbers in an element: 1 if it is real, and 2 if it is complex.

using Tag = hn::CappedTag<Real, kRowBytes / sizeof(Real)>;
using Vector = hn::Vec<Tag>;
constexpr Tag kTag;
constexpr std::size_t kWidth = hn::MaxLanes(kTag);

// The same vector, as summation.inc takes it.
using Numbers = summation::Numbers<Real, kWidth * sizeof(Real)>;

HWY_INLINE Numbers numbers_of(Vector vector) {
  return __builtin_bit_cast(Numbers, vector);
}

HWY_INLINE Vector vector_of(Numbers numbers) {
  return __builtin_bit_cast(Vector, numbers);
}

#include "tensor/simd/product_packing.inc"

#include "tensor/simd/product_patch.inc"

// A sum needs care if the spreads of its two factors add up to more than kMostSpreadLog2.
template <std::size_t kTogether>
HWY_INLINE int spread_of(const Real* first, std::size_t stride, std::size_t vectors,
                         std::size_t in_last, const Dither& dither) {
  const Bytes apart = stride * sizeof(Real);
  if (dither.checks()) {
    return summation::spread_log2<Numbers, kTogether>(first, apart, vectors, in_last);
  }
  const summation::Lopsidedness lopsided(dither);
  return lopsided.in_any_lane<Numbers, kTogether>(first, apart, vectors, in_last) ? kTooSpread : 0;
}

// For the columns of each patch of a panel.
using PatchSpreads = std::array<int, panel_columns(1, 1) / kPatchColumns>;

// Without a fused multiply-add, all the sums of a check need care: see needs_care() in careful.inc.
template <std::size_t kParts>
PatchSpreads spreads_of_panel(const Panel& panel, const Real* packed, Multiplications kind,
                              const Dither& dither) {
  PatchSpreads spreads{};
  if (dither.checks() && !HWY_NATIVE_FMA) spreads.fill(kTooSpread);
  if (!summation::Lopsidedness(dither).matters<Real>(panel.depth)) return spreads;
  const std::size_t parts = kind == Multiplications::kThree ? 3 : kParts;
  for (std::size_t first = 0; first < panel.columns; first += kPatchColumns) {
    const std::size_t width = round_up(std::min(kPatchColumns, panel.columns - first), kWidth);
    int& spread = spreads[first / kPatchColumns];
    for (std::size_t part = 0; part < parts; ++part) {
      const Real* const start = packed + (packed_parts(kParts) * first + part * width) * panel.depth;
      for (std::size_t column = 0; column < width; column += kWidth) {
        spread = std::max(spread, spread_of<1>(start + column, width, panel.depth, kWidth, dither));
      }
    }
  }
  return spreads;
}

template <std::size_t kParts>
HWY_INLINE int spread_of_strip(const Strip& strip, const Dither& dither) {
  if (!summation::Lopsidedness(dither).matters<Real>(strip.depth)) return 0;
  const std::size_t count = kParts * strip.depth, vectors = divide_up(count, kWidth);
  int spread = 0;
  for (std::size_t row = 0; row < strip.rows; ++row) {
    spread = std::max(spread, spread_of<kWidth>(strip.start + row * strip.row_stride, kWidth,
                                                vectors, count - (vectors - 1) * kWidth, dither));
  }
  return spread;
}

// One Lift serves only so many sums.
constexpr std::size_t kPatchesPerLift = 64;

// Multiplies the packed panel by all strips, or only by those that are, or are not, well mixed.
// Returns whether it left any out.
// A strip of the left operand stays in the L1 cache while the panel streams past it from the L2.
template <std::size_t kParts>
bool multiply_strips(const MatrixProduct& product, const Panel& panel, Packed& packed,
                     Multiplications kind, std::optional<bool> mixed, SumExtent& written) {
  const Dither dither = product.dither.at(panel.first_inner);
  const PatchSpreads spreads = spreads_of_panel<kParts>(panel, packed.panel, kind, dither);
  std::optional<Lift> lift;
  const bool can_lift = kCanLift && dither.role == Role::kDoubleCheck;
  const std::size_t left_stride = kParts * product.left_length, sum_stride = kParts * product.row_length;
  const Real* left = static_cast<const Real*>(product.left) + kParts * panel.first_inner;
  const std::size_t ahead = product.rows <= kMostRowsAhead ? kParts * panel.depth : 0;
  bool left_out = false;
  for (std::size_t row = 0; row < product.rows; row += kPatchRows) {
    hang_detection::tick();
    const std::size_t rows = std::min(kPatchRows, product.rows - row);
    const Strip strip{left + row * left_stride, left_stride, rows, panel.depth, ahead};
    const std::size_t number = panel.first_strip + row / kPatchRows;
    Screened screened;
    if (panel.first_column > 0 && number < kMostScreenedStrips) {
      screened = packed.screened[number];
      pack_strip<kParts, false>(strip, product.left_scale, dither, packed.strip);
    } else {
      screened.is_mixed = pack_strip<kParts, true>(strip, product.left_scale, dither, packed.strip);
      screened.spread = spread_of_strip<kParts>(strip, dither);
      if (number < kMostScreenedStrips) packed.screened[number] = screened;
    }
    if (mixed && screened.is_mixed != *mixed) {
      left_out = true;
      continue;
    }
    const int spread_left = kMostSpreadLog2 - screened.spread;

    const std::size_t next_rows = std::min(kPatchRows, product.rows - row - rows);
    Lookahead next_strip(strip.start + rows * left_stride, left_stride, next_rows,
                         kParts * panel.depth);
    for (std::size_t column = 0; column < panel.columns; column += kPatchColumns) {
      const std::size_t offset = row * sum_stride + kParts * (panel.first_column + column);
      const std::uint64_t first_number = product.first_row * sum_stride + offset;
      if (can_lift && column % (kPatchesPerLift * kPatchColumns) == 0) lift.emplace(dither.at(first_number));
      const Patch patch{.sum = static_cast<Real*>(product.sum) + offset,
                        .row_stride = sum_stride,
                        .rows = rows,
                        .columns = std::min(kPatchColumns, panel.columns - column),
                        .scale = Real(product.scale),
                        .sum_scale = Real(panel.first_inner == 0 ? product.sum_scale : 1),
                        .is_final = panel.first_inner + panel.depth == product.inner,
                        .careful = spreads[column / kPatchColumns] > spread_left,
                        .lift = can_lift ? &*lift : nullptr,
                        .dither = dither,
                        .first_number = first_number};
      const Real* right = packed.panel + packed_parts(kParts) * column * panel.depth;
      multiply_patch<kParts>(kind, packed.strip, right, panel.depth, patch, next_strip, written);
    }
  }
  return left_out;
}

// Each strip takes three multiplications or four by its own numbers alone, so that it does not
// matter which other strips the same thread has.
template <std::size_t kParts>
Extent multiply_panel(const MatrixProduct& product, const Panel& panel, Packed& packed) {
  using enum Multiplications;
  constexpr Multiplications kPlain = kParts == 1 ? kOne : kFour;
  SumExtent written;
  std::optional<bool> remaining;
  if (kParts == 2 && panel.depth >= kLeastTermsForThree &&
      pack_panel<kThree>(product, panel, packed.panel)) {
    if (!multiply_strips<kParts>(product, panel, packed, kThree, true, written)) {
      return written.extent();
    }
    remaining = false;
  }
  pack_panel<kPlain>(product, panel, packed.panel);
  multiply_strips<kParts>(product, panel, packed, kPlain, remaining, written);
  return written.extent();
}

using Number = summation::Numbers<Real, sizeof(Real)>;

HWY_INLINE Real total_of_lanes(const summation::CompensatedSum<Numbers>& lanes,
                               const Dither& dither, std::uint64_t place) {
  summation::CompensatedSum<Number> sum;
  for (std::size_t lane = 0; lane < kWidth; ++lane) {
    sum.add(summation::CompensatedSum<Number>{Number{lanes.plain[lane]}, Number{lanes.lost[lane]},
                                              Number{lanes.most[lane]}});
  }
  return sum.total(dither, place)[0];
}

// A single column would leave all lanes but one idle, so there the lanes run along the inner
// extent.
template <std::size_t kParts>
Extent multiply_column(const MatrixProduct& product) {
  const Real* left = static_cast<const Real*>(product.left);
  const Real* const right = static_cast<const Real*>(product.right);
  Real* const sums = static_cast<Real*>(product.sum);
  const Dither of_lanes = product.dither.at(0);
  for (std::size_t row = 0; row < product.rows; ++row, left += kParts * product.left_length) {
    summation::CompensatedSum<Numbers> parts[2];
    for (std::size_t k = 0; k < product.inner; k += kWidth) {
      hang_detection::tick();
      const std::size_t count = product.inner - k;
      const auto [a, b] = load_split<kParts>(left + kParts * k, count, product.left_scale);
      const auto [c, d] = load_split<kParts>(right + kParts * k, count, product.right_scale);
      parts[0].add(numbers_of(a * c));
      if constexpr (kParts == 1) continue;
      parts[0].add(-numbers_of(b * d));
      parts[1].add(numbers_of(a * d));
      parts[1].add(numbers_of(b * c));
    }
    for (std::size_t part = 0; part < kParts; ++part) {
      const std::uint64_t place = kParts * (product.first_row + row) + part;
      Real& sum = sums[kParts * row + part];
      const Real term = product.scale * total_of_lanes(parts[part], of_lanes, place);
      const Real before = product.sum_scale == 0 ? 0 : product.sum_scale * sum;
      const auto drawn = summation::draw<Number>(product.dither, place);
      sum = summation::add_without_bias(Number{before}, Number{term}, product.dither, drawn)[0];
    }
  }
  SumExtent written;
  for (std::size_t i = 0; i < kParts * product.rows; i += kWidth) {
    hang_detection::tick();
    written.include(load_some(sums + i, kParts * product.rows - i));
  }
  return written.extent();
}

template <std::size_t kParts>
Extent multiply(const MatrixProduct& product) {
  if (product.row_length == 1) return multiply_column<kParts>(product);
  Packed* const packed = new (packing_memory()) Packed;
  const std::size_t depth = divide_up(product.inner, divide_up(product.inner, kProductDepth));
  const std::size_t width = panel_columns(kParts, depth);
  Extent extent;
  for (std::size_t column = 0; column < product.columns; column += width) {
    for (std::size_t k = 0; k < product.inner; k += depth) {
      const Panel panel{.first_inner = k,
                        .depth = std::min(depth, product.inner - k),
                        .first_column = column,
                        .columns = std::min(width, product.columns - column),
                        .first_strip = k / depth * divide_up(product.rows, kPatchRows)};
      extent.include(multiply_panel<kParts>(product, panel, *packed));
    }
  }
  return extent;
}
