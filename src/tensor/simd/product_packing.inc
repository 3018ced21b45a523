// Part of product.cc: the operands, rewritten as the real matrices to multiply.

// A patch of the sum fills the registers: 24 of 32 with AVX-512, and otherwise 12 of 16.
constexpr std::size_t kPatchRows = 6;
constexpr std::size_t kPatchVectors = kWidth == kLanes ? 4 : 2;
constexpr std::size_t kPatchColumns = kPatchVectors * kWidth;

enum class Multiplications { kThree, kFour };

// The left factor a + bi is packed as a - b, a and b. The right factor c + di is packed as d,
// c - d and c + d for three multiplications, and as d and c for four.
enum RealProduct : std::size_t { kShared, kReal, kImaginary, kParts };

// Of the left operand. One line of padding keeps its rows out of each other's cache sets.
using StripPart = double[kPatchRows][kProductDepth + kLanes];

struct Packed {
  alignas(64) StripPart strip[kParts];
  // For each patch's columns, for each part, for each inner step: the patch's vectors.
  alignas(64) double panel[kParts * kProductPanelElements];
};
static_assert(sizeof(Packed) <= kPackingBytesPerThread);

// The part of the right operand that is packed at once.
struct Panel {
  std::size_t first_inner = 0, depth = 0;
  std::size_t first_column = 0, columns = 0;
};

struct Split {
  Vector real, imaginary;
};

// Turns two vectors of complex numbers into one of real and one of imaginary parts, and back. It
// shuffles the lanes, but alike for every vector, and the way back undoes it.
HWY_INLINE Split transposed(Vector first, Vector second) {
#if HWY_TARGET == HWY_SCALAR
  return {first, second};
#else
  return {hn::InterleaveLower(kTag, first, second), hn::InterleaveUpper(kTag, first, second)};
#endif
}

// Where lane `lane` of a split vector comes from.
constexpr std::size_t element_in(std::size_t lane) {
  return lane / 2 + lane % 2 * (kWidth / 2);
}

// The first `count` numbers of a vector, followed by zeros. Nothing beyond them is read.
HWY_INLINE Vector load_some(const double* numbers, std::size_t count) {
  if (HWY_LIKELY(count >= kWidth)) return hn::LoadU(kTag, numbers);
#if HWY_MEM_OPS_MIGHT_FAULT
  alignas(64) double padded[kWidth] = {};
  std::copy_n(numbers, count, padded);
  return hn::Load(kTag, padded);
#else
  return hn::MaskedLoad(hn::FirstN(kTag, count), kTag, numbers);
#endif
}

HWY_INLINE void store_some(Vector vector, double* numbers, std::size_t count) {
  if (HWY_LIKELY(count >= kWidth)) return hn::StoreU(vector, kTag, numbers);
  alignas(64) double all[kWidth];
  hn::Store(vector, kTag, all);
  hn::SafeCopyN(count, kTag, all, numbers);
}

HWY_INLINE Split load_split(const Complex* values, std::size_t count) {
  const double* numbers = reinterpret_cast<const double*>(values);
  return transposed(
      load_some(numbers, 2 * count),
      2 * count > kWidth ? load_some(numbers + kWidth, 2 * count - kWidth) : hn::Zero(kTag));
}

// Tells whether some numbers are well mixed, in the sense of product.h, lane by lane.
class Mixing {
 public:
  HWY_INLINE Mixing() : smaller_(hn::Zero(kTag)), larger_(smaller_), largest_(smaller_) {}

  HWY_INLINE void include(Vector real, Vector imaginary) {
    const Vector larger = hn::Max(hn::Abs(real), hn::Abs(imaginary));
    smaller_ += hn::Min(hn::Abs(real), hn::Abs(imaginary));
    larger_ += larger;
    largest_ = hn::Max(largest_, larger);
  }

  HWY_INLINE void join_lanes() {
    smaller_ = hn::SumOfLanes(kTag, smaller_);
    larger_ = hn::SumOfLanes(kTag, larger_);
    largest_ = hn::MaxOfLanes(kTag, largest_);
  }

  // Zeros alone pass, being multiplied exactly either way.
  HWY_INLINE bool is_good() const {
    const Vector most = smaller_ * hn::Set(kTag, 1 / kLeastMixing);
    return hn::AllTrue(kTag, hn::And(larger_ <= most, largest_ <= smaller_));
  }

 private:
  Vector smaller_, larger_, largest_;
};

// Rows that are missing count as zeros. Returns whether every row is well mixed.
HWY_INLINE bool pack_strip(const Complex* left, std::size_t row_stride, std::size_t rows,
                           std::size_t depth, StripPart (&strip)[kParts]) {
  alignas(64) std::int64_t order[kWidth];
  for (std::size_t lane = 0; lane < kWidth; ++lane) order[element_in(lane)] = lane;
  const auto in_order = hn::SetTableIndices(kTag, order);
  bool mixed = true;
  for (std::size_t row = 0; row < kPatchRows; ++row) {
    Mixing mixing;
    for (std::size_t k = 0; k < depth; k += kWidth) {
      const Split split = row < rows ? load_split(left + row * row_stride + k, depth - k)
                                     : Split{hn::Zero(kTag), hn::Zero(kTag)};
      const Vector a = hn::TableLookupLanes(split.real, in_order);
      const Vector b = hn::TableLookupLanes(split.imaginary, in_order);
      hn::Store(a - b, kTag, &strip[kShared][row][k]);
      hn::Store(a, kTag, &strip[kReal][row][k]);
      hn::Store(b, kTag, &strip[kImaginary][row][k]);
      mixing.include(a, b);
    }
    mixing.join_lanes();
    mixed &= mixing.is_good();
  }
  return mixed;
}

// Returns whether the columns allow the kind of product that they were packed for.
template <Multiplications kKind>
bool pack_panel(const MatrixProduct& product, const Panel& panel, double* packed) {
  Mixing mixings[kProductPanelElements / kLeastTermsForThree / kWidth];
  for (std::size_t k = 0; k < panel.depth; ++k) {
    const Complex* row =
        product.right + (panel.first_inner + k) * product.columns + panel.first_column;
    for (std::size_t first = 0; first < panel.columns; first += kPatchColumns) {
      const std::size_t columns = std::min(kPatchColumns, panel.columns - first);
      const std::size_t width = round_up(columns, kWidth);
      const std::size_t part = panel.depth * width;
      double* target = packed + kParts * first * panel.depth + k * width;
      for (std::size_t column = 0; column < columns; column += kWidth) {
        const auto [c, d] = load_split(row + first + column, columns - column);
        hn::Store(d, kTag, target + kShared * part + column);
        if constexpr (kKind == Multiplications::kThree) {
          hn::Store(c - d, kTag, target + kReal * part + column);
          hn::Store(c + d, kTag, target + kImaginary * part + column);
          mixings[(first + column) / kWidth].include(c, d);
        } else {
          hn::Store(c, kTag, target + kReal * part + column);
        }
      }
    }
  }
  bool mixed = true;
  for (const Mixing& mixing : mixings) mixed &= mixing.is_good();
  return mixed;
}
