// Part of product.cc: one patch of the sum, as real products that each run in registers.

struct Patch {
  Complex* sum = nullptr;
  std::size_t row_stride = 0, rows = 0, columns = 0;
  double scale = 1, sum_scale = 0;
};

// Squares that would underflow are left out, so that the flag speaks of the product alone.
class SumExtent {
 public:
  HWY_INLINE SumExtent() : largest_(hn::Zero(kTag)), squares_(hn::Zero(kTag)) {}

  HWY_INLINE void include(Vector numbers) {
    const Vector sizes = hn::Abs(numbers);
    const Vector counted = hn::IfThenElseZero(sizes > hn::Set(kTag, 0x1p-511), sizes);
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
  HWY_INLINE Lookahead(const Complex* start, std::size_t row_stride, std::size_t rows,
                       std::size_t columns)
      : start_(start), row_stride_(row_stride), columns_(columns), end_(rows * row_stride) {}

  HWY_INLINE void request_line() {
    constexpr int kIntoL2 = 2;
    if (row_ == end_) return;
    __builtin_prefetch(start_ + row_ + std::min(column_, columns_ - 1), 0, kIntoL2);
    if (column_ < columns_) {
      column_ += kLineElements;
    } else {
      column_ = 0;
      row_ += row_stride_;
    }
  }

 private:
  const Complex* start_;
  std::size_t row_stride_, columns_, end_;
  std::size_t row_ = 0, column_ = 0;
};

template <std::size_t kVectors>
using Sums = Vector[kPatchRows][kVectors];

template <std::size_t kVectors>
HWY_INLINE void add_step(const StripPart& left, std::size_t k, const double* right,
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
HWY_NOINLINE void multiply_real(const StripPart& left, const double* right, std::size_t depth,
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

HWY_INLINE Vector add_to_sum(Vector product, const Patch& patch, double* numbers,
                             std::size_t count) {
  Vector sum = product * hn::Set(kTag, patch.scale);
  if (patch.sum_scale != 0) {
    sum = hn::MulAdd(load_some(numbers, count), hn::Set(kTag, patch.sum_scale), sum);
  }
  store_some(sum, numbers, count);
  return sum;
}

// `sum_at(row, v)` gives a Split.
template <std::size_t kVectors, class SumAt>
HWY_INLINE void write_patch(const SumAt& sum_at, const Patch patch, SumExtent& extent) {
  SumExtent seen = extent;  // So that the compiler knows that no store changes it.
  for (std::size_t row = 0; row < patch.rows; ++row) {
    for (std::size_t v = 0; v < kVectors; ++v) {
      const auto [real, imaginary] = sum_at(row, v);
      const auto [first, second] = transposed(real, imaginary);
      double* numbers = reinterpret_cast<double*>(patch.sum + row * patch.row_stride + v * kWidth);
      const std::size_t count = 2 * (patch.columns - v * kWidth);
      seen.include(add_to_sum(first, patch, numbers, count));
      if (count > kWidth) seen.include(add_to_sum(second, patch, numbers + kWidth, count - kWidth));
    }
  }
  extent = seen;
}

template <std::size_t kVectors = kPatchVectors>
HWY_INLINE void multiply_patch(Multiplications kind, const StripPart (&strip)[kParts], const double* right,
                               std::size_t depth, const Patch& patch, Lookahead& next_strip,
                               SumExtent& extent) {
  if constexpr (kVectors > 1) {
    if (patch.columns <= (kVectors - 1) * kWidth) {
      return multiply_patch<kVectors - 1>(kind, strip, right, depth, patch, next_strip, extent);
    }
  }
  Lookahead own_sum(patch.sum, patch.row_stride, patch.rows, patch.columns);
  Sums<kVectors> sums[4];
  const auto multiply = [&](RealProduct left_part, RealProduct right_part, Sums<kVectors>& result) {
    multiply_real<kVectors>(strip[left_part], right + right_part * depth * kVectors * kWidth, depth,
                            result, own_sum, next_strip);
  };
  if (kind == Multiplications::kThree) {
    for (const RealProduct part : {kShared, kReal, kImaginary}) multiply(part, part, sums[part]);
    const auto sum_at = [&](std::size_t row, std::size_t v) {
      const Vector shared = sums[kShared][row][v];
      return Split{shared + sums[kReal][row][v], shared + sums[kImaginary][row][v]};
    };
    return write_patch<kVectors>(sum_at, patch, extent);
  }
  Sums<kVectors> &ac = sums[0], &bc = sums[1], &ad = sums[2], &bd = sums[3];
  multiply(kReal, kReal, ac);
  multiply(kImaginary, kReal, bc);
  multiply(kReal, kShared, ad);
  multiply(kImaginary, kShared, bd);
  const auto sum_at = [&](std::size_t row, std::size_t v) {
    return Split{ac[row][v] - bd[row][v], ad[row][v] + bc[row][v]};
  };
  write_patch<kVectors>(sum_at, patch, extent);
}
