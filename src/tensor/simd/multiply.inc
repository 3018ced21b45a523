// Part of simd.cc: rows times a small matrix, a block of groups and columns at a time.

enum class Output { kReplace, kAdd };

// A block has three sums for each group and column. They fill the registers: 32 with AVX-512, and
// otherwise 16.
constexpr std::size_t kBlockGroups = kWidth == kLanes ? 2 : 1;
constexpr std::size_t kBlockColumns = 4;

HWY_INLINE void prefetch(const Row* row) {
  __builtin_prefetch(row->real);
  __builtin_prefetch(row->imaginary);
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
  const std::size_t inner = product.inner;
  const Row* input = product.input + group * inner;
  const Factor* matrix = product.matrix + column * inner;
  constexpr std::size_t kSums = kGroups * kColumns;
  Vector shared[kSums], real[kSums], imaginary[kSums];
#pragma GCC unroll 16
  for (std::size_t i = 0; i < kSums; ++i) shared[i] = real[i] = imaginary[i] = hn::Zero(kTag);

  std::size_t k = 0;
  do {
#pragma GCC unroll 16
    for (std::size_t i = 0; i < kSums; ++i) {
      const Row& row = input[i % kGroups * inner + k];
      const Factor& factor = matrix[i / kGroups * inner + k];
      if (i < kGroups) prefetch(&row + kGroups * inner);  // The next block's, from L2.
      const Vector a = hn::Load(kTag, row.real + lane), b = hn::Load(kTag, row.imaginary + lane);
      shared[i] = hn::MulAdd(a - b, hn::Set(kTag, factor.shared), shared[i]);
      real[i] = hn::MulAdd(a, hn::Set(kTag, factor.for_real), real[i]);
      imaginary[i] = hn::MulAdd(b, hn::Set(kTag, factor.for_imaginary), imaginary[i]);
    }
  } while (++k < inner);

#pragma GCC unroll 16
  for (std::size_t i = 0; i < kSums; ++i) {
    Row& row = product.output[product.group_rows[group + i % kGroups] +
                              product.column_rows[column + i / kGroups]];
    write<kOutput>(shared[i] + real[i], row.real + lane);
    write<kOutput>(shared[i] + imaginary[i], row.imaginary + lane);
  }
}

// Takes the product by value, so that the compiler knows that no store changes it.
template <Output kOutput, std::size_t kColumns = kBlockColumns>
void multiply_columns(const RowProduct product, std::size_t column, std::size_t columns,
                      std::span<Requests> requests) {
  if constexpr (kColumns > 1) {
    if (columns < kColumns)
      return multiply_columns<kOutput, kColumns - 1>(product, column, columns, requests);
  }
  std::size_t group = 0;
  for (; group + kBlockGroups <= product.group_rows.size(); group += kBlockGroups) {
    for (std::size_t lane = 0; lane < kLanes; lane += kWidth) {
      for (Requests& some : requests) some.take_turn();
      multiply_block<kOutput, kBlockGroups, kColumns>(product, group, column, lane);
    }
  }
  if (kBlockGroups > 1 && group < product.group_rows.size()) {
    multiply_block<kOutput, 1, kColumns>(product, group, column, 0);
  }
}

template <Output kOutput>
void multiply(const RowProduct& product) {
  const std::size_t columns = product.column_rows.size();
  const std::size_t blocks = std::max<std::size_t>(product.group_rows.size() / kBlockGroups, 1) *
                             divide_up(columns, kBlockColumns) * (kLanes / kWidth);
  Requests both[] = {{product.to_read, blocks}, {product.to_write, blocks}};
  const std::span<Requests> requests(both + (product.to_read.addresses.empty() ? 1 : 0),
                                     both + (product.to_write.addresses.empty() ? 1 : 2));
  for (std::size_t column = 0; column < columns;) {
    // Five columns go as three and two, since one alone would leave the registers idle.
    const std::size_t left = columns - column;
    const std::size_t width = left == kBlockColumns + 1 ? left - 2 : std::min(left, kBlockColumns);
    multiply_columns<kOutput>(product, column, width, requests);
    column += width;
  }
}
