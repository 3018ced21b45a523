// Part of product.cc: the operands, rewritten as the real matrices to multiply.

// A patch of the sum fills the registers: 24 of 32 with AVX-512, and otherwise 12 of 16.
constexpr std::size_t kPatchVectors = kWidth * sizeof(Real) == kRowBytes ? 4 : 2;
constexpr std::size_t kPatchColumns = kPatchVectors * kWidth;

// A thin product, as for an environment, has too little arithmetic to hide its requests in. So the
// packing requests the right operand so far ahead, and the next panel of a left one of few rows.
constexpr std::size_t kPackingBytesAhead = 4096, kMostRowsAhead = 64;
constexpr int kIntoL2 = 2;  // For __builtin_prefetch.

enum class Multiplications { kOne, kThree, kFour };

// The left factor a + bi is packed as a, b and a - b. The right factor c + di is packed as c - d,
// c + d and d for three multiplications, and as c and d for four. Real factors are a and c alone.
enum RealProduct : std::size_t { kReal, kImaginary, kShared };

constexpr std::size_t packed_parts(std::size_t parts) {
  return parts == 1 ? 1 : 3;
}

constexpr std::size_t panel_columns(std::size_t parts, std::size_t depth) {
  const std::size_t column = packed_parts(parts) * std::max(depth, kLeastTermsForThree);
  return kProductPanelBytes / sizeof(Real) / column / kPatchColumns * kPatchColumns;
}

// Of the left operand. One line of padding keeps its rows out of each other's cache sets.
using StripPart = Real[kPatchRows][kProductDepth + kRowBytes / sizeof(Real)];

// What the numbers of a strip allow. It is packed again for each panel of columns, but is screened
// only for the first, unless the left operand has too many strips to remember.
struct Screened {
  bool is_mixed;
  std::int16_t spread;
};
constexpr std::size_t kMostScreenedStrips = 4096;

struct Packed {
  Screened screened[kMostScreenedStrips];  // By depth, and then by row.
  alignas(64) StripPart strip[packed_parts(2)];
  // For each patch's columns, for each part, for each inner step: the patch's vectors.
  alignas(64) Real panel[kProductPanelBytes / sizeof(Real)];
};
static_assert(sizeof(Packed) <= kPackingBytesPerThread);

// The part of the right operand that is packed at once.
struct Panel {
  std::size_t first_inner = 0, depth = 0;
  std::size_t first_column = 0, columns = 0;
  std::size_t first_strip = 0;  // Of those that it is multiplied by: see Packed::screened.
};

// The part of the left operand that is. The stride counts numbers, and the depth elements.
struct Strip {
  const Real* start = nullptr;
  std::size_t row_stride = 0, rows = 0, depth = 0;
  std::size_t ahead = 0;  // From each number to one that is requested as it is packed.
};

struct Split {
  Vector real, imaginary;
};

// Turns a vector of real and one of imaginary parts into two of complex numbers. It works within
// blocks of 16 bytes, so the lanes are shuffled, but alike for every vector.
HWY_INLINE Split interleaved(Vector first, Vector second) {
#if HWY_TARGET == HWY_SCALAR
  return {first, second};
#else
  return {hn::InterleaveLower(kTag, first, second), hn::InterleaveUpper(kTag, first, second)};
#endif
}

// The inverse: the same once more.
HWY_INLINE Split separated(Vector first, Vector second) {
  return interleaved(first, second);
}

// Where lane `lane` of a separated vector comes from.
constexpr std::size_t element_in(std::size_t lane) {
  constexpr std::size_t kHalf = 8 / sizeof(Real);  // Of a block.
  return lane / (2 * kHalf) * kHalf + lane % kHalf + lane / kHalf % 2 * (kWidth / 2);
}

// The first `count` numbers of a vector, followed by zeros. Nothing beyond them is read.
HWY_INLINE Vector load_some(const Real* numbers, std::size_t count) {
  if (HWY_LIKELY(count >= kWidth)) return hn::LoadU(kTag, numbers);
#if HWY_MEM_OPS_MIGHT_FAULT
  alignas(64) Real padded[kWidth] = {};
  std::copy_n(numbers, count, padded);
  return hn::Load(kTag, padded);
#else
  return hn::MaskedLoad(hn::FirstN(kTag, count), kTag, numbers);
#endif
}

// Writes the first `count` numbers of a vector, which are fewer than all.
HWY_INLINE void store_some(Vector vector, Real* numbers, std::size_t count) {
#if HWY_MEM_OPS_MIGHT_FAULT
  alignas(64) Real padded[kWidth];
  hn::Store(vector, kTag, padded);
  std::copy_n(padded, count, numbers);
#else
  hn::BlendedStore(vector, hn::FirstN(kTag, count), kTag, numbers);
#endif
}

// The first `count` elements, followed by zeros. It is faster if the matrix `goes_on` for a vector.
template <std::size_t kParts>
HWY_INLINE Split load_split(const Real* numbers, std::size_t count, Real scale,
                            bool goes_on = false) {
  const auto load = [&](std::size_t first) HARROW_INLINE_LAMBDA {
    const std::size_t left = kParts * count - first;
    const Vector some = left < kWidth && goes_on
                            ? hn::IfThenElseZero(hn::FirstN(kTag, left), hn::LoadU(kTag, numbers + first))
                            : load_some(numbers + first, left);
    return some * hn::Set(kTag, scale);
  };
  if constexpr (kParts == 1) return {load(0), hn::Zero(kTag)};
  return separated(load(0), 2 * count <= kWidth ? hn::Zero(kTag) : load(kWidth));
}

// Tells whether some numbers are well mixed, in the sense of product.h, lane by lane.
class Mixing {
 public:
  HWY_INLINE Mixing() : smaller_(hn::Zero(kTag)), larger_(smaller_), largest_(smaller_), tiny_(smaller_) {}

  HWY_INLINE void include(Vector real, Vector imaginary) {
    const Vector larger = hn::Max(hn::Abs(real), hn::Abs(imaginary));
    const Vector smaller = hn::Min(hn::Abs(real), hn::Abs(imaginary));
    smaller_ += smaller;
    tiny_ += hn::IfThenElseZero(smaller * hn::Set(kTag, kTinyPart) < larger, smaller);
    larger_ += larger;
    largest_ = hn::Max(largest_, larger);
  }

  HWY_INLINE void join_lanes() {
    smaller_ = hn::SumOfLanes(kTag, smaller_);
    larger_ = hn::SumOfLanes(kTag, larger_);
    largest_ = hn::MaxOfLanes(kTag, largest_);
  }

  // Zeros alone pass, being multiplied exactly either way. A check in doubles must not drop a tiny
  // part from the sum or the difference of the two, as the answer may have.
  HWY_INLINE bool is_good(const Dither& dither) const {
    if (dither.role == Role::kDoubleCheck && !hn::AllTrue(kTag, tiny_ == hn::Zero(kTag))) {
      return false;
    }
    const Vector most = smaller_ * hn::Set(kTag, 1 / kLeastMixing);
    return hn::AllTrue(kTag, hn::And(larger_ <= most, largest_ <= smaller_));
  }

 private:
  static constexpr Real kTinyPart = kLopsidedInChecks * kLopsidedInChecks;

  Vector smaller_, larger_, largest_, tiny_;
};

// Rows that are missing count as zeros. If it screens, it returns whether every row is well mixed.
template <std::size_t kParts, bool kScreens>
HWY_NOINLINE bool pack_strip(const Strip strip, Real scale, const Dither& dither, StripPart* packed) {
  alignas(64) hwy::MakeSigned<Real> order[kWidth];
  for (std::size_t lane = 0; lane < kWidth; ++lane) order[element_in(lane)] = lane;
  const auto in_order = hn::SetTableIndices(kTag, order);
  bool mixed = true;
  for (std::size_t row = 0; row < kPatchRows; ++row) {
    Mixing mixing;
    const auto pack = [&](std::size_t k, Split split) HARROW_INLINE_LAMBDA {
      if constexpr (kParts == 1) return hn::Store(split.real, kTag, &packed[kReal][row][k]);
      const Vector a = hn::TableLookupLanes(split.real, in_order);
      const Vector b = hn::TableLookupLanes(split.imaginary, in_order);
      hn::Store(a, kTag, &packed[kReal][row][k]);
      hn::Store(b, kTag, &packed[kImaginary][row][k]);
      hn::Store(a - b, kTag, &packed[kShared][row][k]);
      if (kScreens) mixing.include(a, b);
    };
    std::size_t k = 0;
    if (row >= strip.rows) {
      for (; k < strip.depth; k += kWidth) pack(k, {hn::Zero(kTag), hn::Zero(kTag)});
      continue;
    }
    const Real* numbers = strip.start + row * strip.row_stride;
    for (; k + kWidth <= strip.depth; k += kWidth, numbers += kParts * kWidth) {
      __builtin_prefetch(numbers + strip.ahead, 0, kIntoL2);
      pack(k, load_split<kParts>(numbers, kWidth, scale));
    }
    if (k < strip.depth) {
      __builtin_prefetch(numbers + strip.ahead, 0, kIntoL2);
      pack(k, load_split<kParts>(numbers, strip.depth - k, scale, row + 1 < strip.rows && k > 0));
    }
    if (kParts == 1 || !kScreens) continue;
    mixing.join_lanes();
    mixed &= mixing.is_good(dither);
  }
  return mixed;
}

// Returns whether the columns allow the kind of product that they were packed for.
template <Multiplications kKind>
bool pack_panel(const MatrixProduct& product, const Panel& panel, Real* packed) {
  constexpr std::size_t kParts = kKind == Multiplications::kOne ? 1 : 2;
  Mixing mixings[kKind == Multiplications::kThree ? panel_columns(2, 1) / kWidth : 1];
  const Real scale = product.right_scale;
  const std::size_t rows_ahead = divide_up(kPackingBytesAhead, kParts * panel.columns * sizeof(Real));
  for (std::size_t k = 0; k < panel.depth; ++k) {
    const Real* row = static_cast<const Real*>(product.right) +
                      kParts * ((panel.first_inner + k) * product.row_length + panel.first_column);
    const bool goes_on = (product.inner - 1 - panel.first_inner - k) * product.row_length >= kWidth;
    for (std::size_t first = 0; first < panel.columns; first += kPatchColumns) {
      const std::size_t columns = std::min(kPatchColumns, panel.columns - first);
      const std::size_t width = round_up(columns, kWidth);
      const std::size_t part = panel.depth * width;
      Real* target = packed + packed_parts(kParts) * first * panel.depth + k * width;
      for (std::size_t column = 0; column < columns; column += kWidth) {
        __builtin_prefetch(row + kParts * (rows_ahead * product.row_length + first + column));
        const auto [c, d] =
            load_split<kParts>(row + kParts * (first + column), columns - column, scale, goes_on);
        if constexpr (kKind == Multiplications::kThree) {
          hn::Store(c - d, kTag, target + kReal * part + column);
          hn::Store(c + d, kTag, target + kImaginary * part + column);
          hn::Store(d, kTag, target + kShared * part + column);
          mixings[(first + column) / kWidth].include(c, d);
        } else {
          hn::Store(c, kTag, target + kReal * part + column);
          if (kParts == 2) hn::Store(d, kTag, target + kImaginary * part + column);
        }
      }
    }
  }
  bool mixed = true;
  for (const Mixing& mixing : mixings) mixed &= mixing.is_good(product.dither);
  return mixed;
}
