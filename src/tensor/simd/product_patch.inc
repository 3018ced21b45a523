// Part of product.cc: one patch of the sum, as real products that each run in registers.

constexpr bool kCanLift = HWY_NATIVE_FMA && sizeof(Real) == sizeof(double);

struct Patch {
  Real* sum = nullptr;
  std::size_t row_stride = 0;  // In numbers.
  std::size_t rows = 0, columns = 0;
  Real scale = 1, sum_scale = 0;
  bool is_final = false;  // Whether these are its last terms, so that it is measured.
  bool careful = false;   // Whether its sums must be lifted, or else compensated.
  Lift* lift = nullptr;   // If the run can lift.
  Dither dither;
  std::uint64_t first_number = 0;  // In the whole sum.
};

// Squares that would underflow are left out, so that the flag speaks of the product alone.
class SumExtent {
 public:
  static constexpr Real kLeastSquared = sizeof(Real) == sizeof(double) ? 0x1p-511 : 0x1p-63;

  HWY_INLINE SumExtent() : largest_(hn::Zero(kTag)), squares_(hn::Zero(kTag)) {}

  HWY_INLINE void include(Vector numbers) {
    const Vector sizes = hn::Abs(numbers);
    const Vector counted = hn::IfThenElseZero(sizes > hn::Set(kTag, kLeastSquared), sizes);
    largest_ = hn::Max(largest_, sizes);
    squares_ = hn::MulAdd(counted, counted, squares_);
  }

  HWY_INLINE Extent extent() const {
    return {hn::GetLane(hn::MaxOfLanes(kTag, largest_)),
            hn::GetLane(hn::SumOfLanes(kTag, squares_))};
  }

 private:
  Vector largest_, squares_;
};

// Requests the lines of some rows one at a time, so that they arrive while the arithmetic goes on.
class Lookahead {
 public:
  HWY_INLINE Lookahead(const Real* start, std::size_t row_stride, std::size_t rows,
                       std::size_t columns)
      : start_(start), row_stride_(row_stride), columns_(columns), end_(rows * row_stride) {}

  HWY_INLINE void request_line() {
    if (row_ == end_) return;
    __builtin_prefetch(start_ + row_ + std::min(column_, columns_ - 1), 0, kIntoL2);
    if (column_ < columns_) {
      column_ += kRowBytes / sizeof(Real);
    } else {
      column_ = 0;
      row_ += row_stride_;
    }
  }

 private:
  const Real* start_;
  std::size_t row_stride_, columns_, end_;
  std::size_t row_ = 0, column_ = 0;
};

template <std::size_t kVectors>
using Sums = Vector[kPatchRows][kVectors];

template <std::size_t kVectors>
HWY_INLINE void add_step(const StripPart& left, std::size_t k, const Real* right,
                         Sums<kVectors>& sums) {
  Vector values[kVectors];
#pragma GCC unroll 4
  for (std::size_t v = 0; v < kVectors; ++v) {
    values[v] = hn::Load(kTag, right + (k * kVectors + v) * kWidth);
  }
#pragma GCC unroll 6
  for (std::size_t row = 0; row < kPatchRows; ++row) {
    const Vector factor = hn::Set(kTag, left[row][k]);
#pragma GCC unroll 4
    for (std::size_t v = 0; v < kVectors; ++v) {
      sums[row][v] = hn::MulAdd(values[v], factor, sums[row][v]);
    }
  }
}

// Kept out of line, so that nothing else competes for the registers.
template <std::size_t kVectors>
HWY_NOINLINE void multiply_real(const StripPart& left, const Real* right, std::size_t depth,
                                Sums<kVectors>& result, Lookahead& own_sum, Lookahead& next_strip) {
  constexpr std::size_t kStepsPerRequest = 4;
  Sums<kVectors> sums;
#pragma GCC unroll 24
  for (std::size_t i = 0; i < kPatchRows * kVectors; ++i) {
    sums[i / kVectors][i % kVectors] = hn::Zero(kTag);
  }
  std::size_t k = 0;
  for (; k + kStepsPerRequest <= depth; k += kStepsPerRequest) {
    own_sum.request_line();
    next_strip.request_line();
#pragma GCC unroll 4
    for (std::size_t step = 0; step < kStepsPerRequest; ++step) {
      add_step<kVectors>(left, k + step, right, sums);
    }
  }
  for (; k < depth; ++k) add_step<kVectors>(left, k, right, sums);
#pragma GCC unroll 24
  for (std::size_t i = 0; i < kPatchRows * kVectors; ++i) {
    result[i / kVectors][i % kVectors] = sums[i / kVectors][i % kVectors];
  }
}

// As multiply_real, with the sums of tensor/lift.h.
template <std::size_t kVectors, class Block>
HWY_NOINLINE void multiply_lifted(const StripPart& left, const Real* right, std::size_t depth,
                                  Sums<kVectors>& result, Lookahead& own_sum, Lookahead& next_strip,
                                  const Block lift) {
  constexpr std::size_t kStepsPerRequest = 4;
  Sums<kVectors> sums;
#pragma GCC unroll 24
  for (std::size_t i = 0; i < kPatchRows * kVectors; ++i) {
    sums[i / kVectors][i % kVectors] = hn::Zero(kTag);
  }
  for (std::size_t k = 0; k < depth; ++k) {
    if (k % kStepsPerRequest == 0) {
      own_sum.request_line();
      next_strip.request_line();
    }
    const Vector share = hn::LoadU(kTag, lift.shares + (depth - 1 - k));
#pragma GCC unroll 24
    for (std::size_t i = 0; i < kPatchRows * kVectors; ++i) {
      const std::size_t row = i / kVectors, v = i % kVectors;
      const Vector value = hn::Load(kTag, right + (k * kVectors + v) * kWidth);
      Vector& sum = sums[row][v];
      sum = hn::MulAdd(hn::MulAdd(value, hn::Set(kTag, left[row][k]), sum), share, sum);
    }
  }
  const Vector scale = hn::LoadU(kTag, lift.scales());
#pragma GCC unroll 24
  for (std::size_t i = 0; i < kPatchRows * kVectors; ++i) {
    const Vector nudged = scale + hn::LoadU(kTag, lift.nudges(i));
    result[i / kVectors][i % kVectors] = sums[i / kVectors][i % kVectors] * nudged;
  }
}

// As multiply_real, with compensation after every few terms, and with a check's dither.
template <std::size_t kVectors>
HWY_NOINLINE void multiply_carefully(const StripPart& left, const Real* right, std::size_t depth,
                                     Sums<kVectors>& result, const Dither dither) {
  const std::size_t at_once = summation::Lopsidedness(dither).terms_at_once;
  summation::CompensatedSum<Numbers> sums[kPatchRows * kVectors];
  for (std::size_t k = 0; k < depth;) {
    Sums<kVectors> some;
#pragma GCC unroll 24
    for (std::size_t i = 0; i < kPatchRows * kVectors; ++i) {
      some[i / kVectors][i % kVectors] = hn::Zero(kTag);
    }
    for (const std::size_t end = std::min(depth, k + at_once); k < end; ++k) {
      add_step<kVectors>(left, k, right, some);
    }
#pragma GCC unroll 24
    for (std::size_t i = 0; i < kPatchRows * kVectors; ++i) {
      sums[i].add(numbers_of(some[i / kVectors][i % kVectors]));
    }
  }
  for (std::size_t i = 0; i < kPatchRows * kVectors; ++i) {
    result[i / kVectors][i % kVectors] = vector_of(sums[i].total(dither, i * kWidth));
  }
}

// The real products of a patch, each as [row, vector].
struct PatchProducts {
  const Vector* first;
  std::size_t vectors;
  Multiplications kind;
};

// Adds them to the patch's rows, two vectors at a time. This is a large part of a shallow product's
// time, so the compiler is told the role, and whether the patch has all its columns and is not new.
template <std::size_t kParts, Role kRole, bool kUsual>
HWY_NOINLINE void add_to_rows(const PatchProducts products, const Patch& given, SumExtent& extent) {
  // Copies, so that the compiler knows that no store changes them.
  const Patch patch = given;
  SumExtent seen = extent;
  const Dither dither{.role = kRole, .seed = patch.dither.seed};
  const std::size_t vectors = kUsual ? kPatchVectors : products.vectors;
  const std::size_t in_row = kParts * (kUsual ? kPatchColumns : patch.columns);
  const std::size_t in_product = kPatchRows * vectors;
  const bool three = products.kind == Multiplications::kThree;
  const Vector scale = hn::Set(kTag, patch.scale);
  const Vector third_scale = three ? scale : hn::Neg(scale);
  const std::size_t last = (three ? 2 : 3) * in_product;
  for (std::size_t row = 0; row < patch.rows; ++row) {
    Real* const numbers = patch.sum + row * patch.row_stride;
    summation::Draws<Numbers> draws(dither, patch.first_number + row * patch.row_stride);
    // To one vector of the row, or to what there is of it.
    const auto add = [&](std::size_t first, Numbers drawn, auto... terms) HARROW_INLINE_LAMBDA {
      const std::size_t count = kUsual ? kWidth : in_row - first;
      const Numbers before = kUsual || patch.sum_scale != 0
                                 ? numbers_of(load_some(numbers + first, count)) * patch.sum_scale
                                 : Numbers();
      const Vector sum =
          vector_of(summation::add_without_bias(before, numbers_of(terms)..., dither, drawn));
      count >= kWidth ? hn::StoreU(sum, kTag, numbers + first)
                      : store_some(sum, numbers + first, count);
      if (patch.is_final) seen.include(sum);
    };
    const Vector* next = products.first + row * vectors;
#pragma GCC unroll 2
    for (std::size_t first = 0; first < in_row; first += 2 * kWidth, next += 2 / kParts) {
      const auto [one, other] = draws.next_two();
      const bool has_both = kUsual || first + kWidth < in_row;
      if constexpr (kParts == 1) {
        add(first, one, next[0] * scale);
        if (has_both) add(first + kWidth, other, next[1] * scale);
      } else {
        const Split own = interleaved(next[0] * scale, next[in_product] * scale);
        const Split rest = interleaved(next[2 * in_product] * third_scale, next[last] * scale);
        add(first, one, own.real, rest.real);
        if (has_both) add(first + kWidth, other, own.imaginary, rest.imaginary);
      }
    }
  }
  extent = seen;
}

template <std::size_t kParts, bool kUsual>
HWY_INLINE void write_patch(const PatchProducts& products, const Patch& patch, SumExtent& extent) {
  using enum Role;
  switch (patch.dither.role) {
    case kAnswer:
      return add_to_rows<kParts, kAnswer, kUsual>(products, patch, extent);
    case kEnclosure:
      return add_to_rows<kParts, kEnclosure, kUsual>(products, patch, extent);
    default:
      return add_to_rows<kParts, kDoubleCheck, kUsual>(products, patch, extent);
  }
}

template <std::size_t kParts, std::size_t kVectors = kPatchVectors>
HWY_INLINE void multiply_patch(Multiplications kind, const StripPart* strip, const Real* right,
                               std::size_t depth, const Patch& patch, Lookahead& next_strip,
                               SumExtent& extent) {
  if constexpr (kVectors > 1) {
    if (patch.columns <= (kVectors - 1) * kWidth) {
      return multiply_patch<kParts, kVectors - 1>(kind, strip, right, depth, patch, next_strip,
                                                  extent);
    }
  }
  // The parts of the left and the right operand in each real product. With four: ac, bc, bd, ad.
  using Factors = std::pair<RealProduct, RealProduct>;
  constexpr Factors kThree[] = {{kReal, kReal}, {kImaginary, kImaginary}, {kShared, kShared}};
  constexpr Factors kFour[] = {
      {kReal, kReal}, {kImaginary, kReal}, {kImaginary, kImaginary}, {kReal, kImaginary}};
  const std::span<const Factors> all = kind == Multiplications::kThree
                                           ? std::span<const Factors>(kThree)
                                           : std::span(kFour).first(kParts * kParts);

  Lookahead own_sum(patch.sum, patch.row_stride, patch.rows, kParts * patch.columns);
  Sums<kVectors> products[4];
  for (std::size_t i = 0; i < all.size(); ++i) {
    const Real* const part = right + all[i].second * depth * kVectors * kWidth;
    if (patch.careful && patch.lift) {
      if constexpr (kCanLift) {
        patch.lift->prepare(depth);
        multiply_lifted<kVectors>(strip[all[i].first], part, depth, products[i], own_sum,
                                  next_strip, patch.lift->next_block());
      }
    } else if (patch.careful) {
      multiply_carefully<kVectors>(strip[all[i].first], part, depth, products[i],
                                   patch.dither.at(i + 1).at(patch.first_number));
    } else {
      multiply_real<kVectors>(strip[all[i].first], part, depth, products[i], own_sum, next_strip);
    }
  }
  const PatchProducts made{&products[0][0][0], kVectors, kind};
  patch.columns == kPatchColumns && patch.sum_scale != 0
      ? write_patch<kParts, true>(made, patch, extent)
      : write_patch<kParts, false>(made, patch, extent);
}
