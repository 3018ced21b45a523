// Part of simd.cc: rows times a small matrix, a block of groups and columns at a time.

enum class Output { kReplace, kAdd };

// A block's sums fill the registers: 32 with AVX-512, and otherwise 16.
constexpr std::size_t kBlockGroups = kWidth == kLanes ? 2 : 1;
constexpr std::size_t kBlockColumns = 6;

// Input rows that stay in the L1 cache while all the columns pass over them.
constexpr std::size_t kCachedRows = 128;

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
  const Complex* matrix = product.matrix + column * inner;
  Vector real[kGroups * kColumns], imaginary[kGroups * kColumns];
#pragma GCC unroll 16
  for (std::size_t i = 0; i < kGroups * kColumns; ++i) real[i] = imaginary[i] = hn::Zero(kTag);

  std::size_t k = 0;
  do {
#pragma GCC unroll 16
    for (std::size_t i = 0; i < kGroups * kColumns; ++i) {
      const Row& row = input[i % kGroups * inner + k];
      const Complex& factor = matrix[i / kGroups * inner + k];
      const Vector a = hn::Load(kTag, row.real + lane), b = hn::Load(kTag, row.imaginary + lane);
      const Vector c = hn::Set(kTag, factor.real()), d = hn::Set(kTag, factor.imag());
      real[i] = hn::NegMulAdd(b, d, hn::MulAdd(a, c, real[i]));
      imaginary[i] = hn::MulAdd(a, d, hn::MulAdd(b, c, imaginary[i]));
    }
  } while (++k < inner);

#pragma GCC unroll 16
  for (std::size_t i = 0; i < kGroups * kColumns; ++i) {
    Row& row = product.output[product.group_rows[group + i % kGroups] +
                              product.column_rows[column + i / kGroups]];
    write<kOutput>(real[i], row.real + lane);
    write<kOutput>(imaginary[i], row.imaginary + lane);
  }
}

// Takes the product by value, so that the compiler knows that no store changes it.
template <Output kOutput, std::size_t kColumns = kBlockColumns>
void multiply_columns(const RowProduct product, std::size_t group, std::size_t end_group,
                      std::size_t column, std::size_t columns) {
  if constexpr (kColumns > 1) {
    if (columns < kColumns) {
      return multiply_columns<kOutput, kColumns - 1>(product, group, end_group, column, columns);
    }
  }
  for (; group + kBlockGroups <= end_group; group += kBlockGroups) {
    for (std::size_t lane = 0; lane < kLanes; lane += kWidth) {
      multiply_block<kOutput, kBlockGroups, kColumns>(product, group, column, lane);
    }
  }
  if (kBlockGroups > 1 && group < end_group) {
    multiply_block<kOutput, 1, kColumns>(product, group, column, 0);
  }
}

template <Output kOutput>
void multiply(const RowProduct& product) {
  const std::size_t groups = product.group_rows.size(), columns = product.column_rows.size();
  const std::size_t cached_groups = round_up(divide_up(kCachedRows, product.inner), kBlockGroups);
  const std::size_t most_columns = kBlockGroups > 1 ? kBlockColumns : 4;
  const std::size_t width = divide_up(columns, divide_up(columns, most_columns));
  for (std::size_t group = 0; group < groups; group += cached_groups) {
    for (std::size_t column = 0; column < columns; column += width) {
      multiply_columns<kOutput>(product, group, std::min(group + cached_groups, groups), column,
                                std::min(width, columns - column));
    }
  }
}
