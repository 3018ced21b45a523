// Part of simd.cc: rows times a small matrix, a block of groups and columns at a time.

enum class Output { kReplace, kAdd };

// A block has two sums for each of two vectors and some columns. They stay in the registers: 32 with
// AVX-512, and otherwise 16. The two vectors come from one row if it is that long, and otherwise
// from two groups. With only one, each multiply-add would need a load of its own.
constexpr std::size_t kBlockGroups = kWidth == kLanes ? 2 : 1;
constexpr std::size_t kBlockColumns = kWidth == kLanes ? 4 : 2;
constexpr std::size_t kBlockLanes = kWidth == kLanes ? kLanes : 2 * kWidth;

// Cache lines are requested before each so many columns of a group.
constexpr std::size_t kTurnColumns = 4;

// Left to itself, the compiler would load the vector again for each use.
HWY_INLINE Vector load_once(const double* numbers) {
  Vector vector = hn::Load(kTag, numbers);
#if HWY_TARGET == HWY_AVX2
  asm("" : "+x"(vector.raw));
#endif
  return vector;
}

// Spreads the requests for a product's lines over its blocks. All at once they would stall the
// core.
class Requests {
 public:
  HWY_INLINE Requests(const LinesAhead& lines, std::size_t turns)
      : next_(lines.addresses.data()),
        end_(next_ + lines.addresses.size()),
        offset_(lines.offset),
        per_turn_(divide_up(lines.addresses.size(), turns)) {}

  HWY_INLINE void take_turn() {
    constexpr int kIntoL2 = 2;
    const Complex* const* next = next_;
    for (const auto* stop = next + std::min(per_turn_, end_ - next); next != stop; ++next) {
      __builtin_prefetch(*next + offset_, 0, kIntoL2);
    }
    next_ = next;
  }

 private:
  const Complex* const* next_;
  const Complex* const* end_;
  std::uint64_t offset_;
  std::ptrdiff_t per_turn_;
};

template <Output kOutput>
HWY_INLINE void write(Vector sum, double* target) {
  if constexpr (kOutput == Output::kAdd) sum += hn::Load(kTag, target);
  hn::Store(sum, kTag, target);
}

template <Output kOutput, std::size_t kGroups, std::size_t kColumns>
HWY_INLINE void multiply_block(const RowProduct& product, std::size_t group, std::size_t column,
                               std::size_t lane) {
  constexpr std::size_t kVectors = kGroups * kBlockLanes / kWidth;
  const auto lane_of = [lane](std::size_t v) { return lane + v / kGroups * kWidth; };
  const std::size_t inner = product.inner;
  const Row* rows = product.input + group * inner;
  const Complex* factors = product.matrix + column * inner;
  Vector real[kColumns][kVectors], imaginary[kColumns][kVectors];
#pragma GCC unroll 8
  for (std::size_t i = 0; i < kColumns * kVectors; ++i) {
    const std::size_t c = i / kVectors, v = i % kVectors;
    real[c][v] = imaginary[c][v] = hn::Zero(kTag);
  }

  const Row* const end = rows + inner;
  const auto row_of = [&](std::size_t v) { return rows + v % kGroups * inner; };
  do {
    Vector a[kVectors], b[kVectors];
#pragma GCC unroll 2
    for (std::size_t v = 0; v < kVectors; ++v) {
      a[v] = load_once(row_of(v)->real + lane_of(v));
      b[v] = load_once(row_of(v)->imaginary + lane_of(v));
    }
#pragma GCC unroll 4
    for (std::size_t column = 0; column < kColumns; ++column) {
      const Vector c = hn::Set(kTag, factors[column * inner].real());
      const Vector d = hn::Set(kTag, factors[column * inner].imag());
#pragma GCC unroll 2
      for (std::size_t v = 0; v < kVectors; ++v) {
        real[column][v] = hn::NegMulAdd(b[v], d, hn::MulAdd(a[v], c, real[column][v]));
        imaginary[column][v] = hn::MulAdd(a[v], d, hn::MulAdd(b[v], c, imaginary[column][v]));
      }
    }
    ++factors;
  } while (++rows != end);

  const std::size_t group_rows[] = {product.group_rows[group],
                                    product.group_rows[group + kGroups - 1]};
#pragma GCC unroll 4
  for (std::size_t c = 0; c < kColumns; ++c) {
    Row* const output = product.output + product.column_rows[column + c];
#pragma GCC unroll 2
    for (std::size_t v = 0; v < kVectors; ++v) {
      Row& row = output[group_rows[v]];
      write<kOutput>(real[c][v], row.real + lane_of(v));
      write<kOutput>(imaginary[c][v], row.imaginary + lane_of(v));
    }
  }
}

// The next `width` columns, from 1 to kColumns.
template <Output kOutput, std::size_t kGroups, std::size_t kColumns = kBlockColumns>
HWY_INLINE void multiply_columns(const RowProduct& product, std::size_t group, std::size_t column,
                                 std::size_t width) {
  if constexpr (kColumns > 1) {
    if (HWY_UNLIKELY(width < kColumns)) {
      return multiply_columns<kOutput, kGroups, kColumns - 1>(product, group, column, width);
    }
  }
  for (std::size_t lane = 0; lane < kLanes; lane += kBlockLanes) {
    multiply_block<kOutput, kGroups, kColumns>(product, group, column, lane);
  }
}

// Some columns of a block's groups, whose rows stay in the L1 cache meanwhile.
template <Output kOutput, std::size_t kGroups>
HWY_INLINE void multiply_groups(const RowProduct& product, std::size_t group, std::size_t column,
                                std::size_t end) {
  // Five columns go as three and two, since one alone would leave the registers idle.
  const bool odd_five = kBlockColumns == 4 && end - column > 4 && (end - column) % 4 == 1;
  for (const std::size_t stop = end - (odd_five ? 5 : 0); column + kBlockColumns <= stop;
       column += kBlockColumns) {
    multiply_columns<kOutput, kGroups>(product, group, column, kBlockColumns);
  }
  for (std::size_t width; column < end; column += width) {
    width = std::min(end - column, kBlockColumns - 1);
    multiply_columns<kOutput, kGroups, kBlockColumns - 1>(product, group, column, width);
  }
}

// Most steps request nothing, and their loops are then free of all that bookkeeping.
enum class Lines { kNone, kRequested };

template <Output kOutput, Lines kLines>
HWY_NOINLINE void multiply_all(const RowProduct& given) {
  const RowProduct product = given;  // So that the compiler knows that no store changes it.
  const std::size_t groups = product.group_rows.size(), columns = product.column_rows.size();
  const std::size_t turns = divide_up(groups, kBlockGroups) * divide_up(columns, kTurnColumns);
  Requests reads(product.to_read, turns), writes(product.to_write, turns);
  std::size_t group = 0;
  for (; group + kBlockGroups <= groups; group += kBlockGroups) {
    if constexpr (kLines == Lines::kNone) {
      multiply_groups<kOutput, kBlockGroups>(product, group, 0, columns);
      continue;
    }
    for (std::size_t column = 0; column < columns; column += kTurnColumns) {
      reads.take_turn();
      writes.take_turn();
      multiply_groups<kOutput, kBlockGroups>(product, group, column,
                                             std::min(columns, column + kTurnColumns));
    }
  }
  if (kBlockGroups > 1 && group < groups) multiply_groups<kOutput, 1>(product, group, 0, columns);
}

void multiply(const RowProduct& product) {
  if (product.to_read.addresses.empty() && product.to_write.addresses.empty()) {
    return multiply_all<Output::kReplace, Lines::kNone>(product);
  }
  multiply_all<Output::kReplace, Lines::kRequested>(product);
}
