// Part of simd.cc: rows times a small matrix, a block at a time.

// Spreads the requests for some cache lines over a product's blocks. All at once they would stall
// the core.
class Requests {
 public:
  Requests(LinesAhead lines, std::uint32_t blocks)
      : next_(lines.data()),
        end_(next_ + lines.size()),
        per_block_(next_ == end_ ? 0 : divide_up(lines.size(), blocks)) {}

  HWY_INLINE void make_some() {
    constexpr int kIntoL2 = 2;
    const std::byte* const* next = next_;
    if (next == end_) return;
    next_ += std::min(per_block_, end_ - next);
    do {
      __builtin_prefetch(*next, 0, kIntoL2);
    } while (++next != next_);
  }

 private:
  const std::byte* const* next_;
  const std::byte* const* end_;
  std::ptrdiff_t per_block_;
};

// Cuts groups or columns into the fewest blocks of at most kMost, as even as can be: 16 columns
// are 6, 5 and 5.
template <std::size_t kMost>
struct EvenBlocks {
  explicit EvenBlocks(std::uint32_t total)
      : count(divide_up(total, kMost)),
        larger(divide_up(total, count)),
        in_larger((total - count * (larger - 1)) * larger) {}

  std::uint32_t count, larger, in_larger;
};

// Some blocks of groups, each times all the columns.
template <class T>
struct Strip {
  const Row* rows;
  const T* factors;
  const RealOf<T>* shared;
  std::size_t inner;
  std::byte* output;
  const RowOffset *groups, *groups_end;
  const RowOffset *columns, *narrower_columns, *columns_end;
  Requests& requests;
  std::size_t stretches;
};

template <class T, Multiplications kKind, std::size_t kGroups, std::size_t kColumns>
HWY_INLINE void multiply_blocks(const Strip<T>& strip, auto inner) {
  using Rows = Groups<T, kKind, kGroups, decltype(inner)>;
  typename Rows::Differences differences;
  const Row* first_row = strip.rows;
  const RowOffset* groups = strip.groups;
  do {
    const Rows rows(first_row, inner, differences);
    const T* factors = strip.factors;
    const RealOf<T>* shared = strip.shared;
    const RowOffset* columns = strip.columns;
    const auto take_columns = [&](auto width) HARROW_INLINE_LAMBDA {
      strip.requests.make_some();
      typename Rows::V sums[decltype(width)::value][Rows::kVectors];
      rows.multiply(factors, shared, strip.stretches, sums);
      write_block(sums, strip.output, groups, columns);
      factors += width * inner;
      if (kKind == Multiplications::kThree) shared += width * inner;
      columns += width;
    };
    do {
      take_columns(kFixed<kColumns>);
    } while (columns != strip.narrower_columns);
    if constexpr (kColumns > 1) {
      while (columns != strip.columns_end) take_columns(kFixed<kColumns - 1>);
    }
    first_row += kGroups * inner;
  } while ((groups += kGroups) != strip.groups_end);
}

// Kept out of line, so that nothing else competes for the registers. Short sums spend much of their
// time on addresses and counters, unless their length is known. So large blocks have loops of their
// own for the lengths that qubits and bonds of 2 or 4 give.
template <class T, Multiplications kKind, std::size_t kGroups, std::size_t kColumns>
HWY_NOINLINE void multiply_strip(const Strip<T>& strip) {
  const auto with = [&](auto inner) HARROW_INLINE_LAMBDA {
    multiply_blocks<T, kKind, kGroups, kColumns>(strip, inner);
  };
  if constexpr (kVectorBytes > 16 && kGroups == kBlockGroups &&
                2 * kColumns > kBlockColumns) {
    if (kKind != Multiplications::kThree && strip.inner == 4) return with(kFixed<4>);
    if (strip.inner == 8) return with(kFixed<8>);
    if (strip.inner == 16) return with(kFixed<16>);
  }
  with(strip.inner);
}

// One function for each size of block.
template <class T, Multiplications kKind, std::size_t... kShapes>
constexpr auto list_strip_functions(std::index_sequence<kShapes...>) {
  return std::array{&multiply_strip<T, kKind, kShapes / kBlockColumns + 1,
                                    kShapes % kBlockColumns + 1>...};
}

template <class T, Multiplications kKind>
void multiply_with(const RowProduct& product) {
  constexpr std::make_index_sequence<kBlockGroups * kBlockColumns> kShapes;
  static constexpr auto kFunctions = list_strip_functions<T, kKind>(kShapes);
  const std::size_t groups = product.group_rows.size(), columns = product.column_rows.size();
  const EvenBlocks<kBlockGroups> group_blocks(groups);
  const EvenBlocks<kBlockColumns> column_blocks(columns);
  const std::size_t blocks = product.batch_rows.size() * group_blocks.count * column_blocks.count;
  Requests requests(product.ahead, blocks);

  const std::size_t inner = product.inner;
  const RowOffset* const group_rows = product.group_rows.data();
  const RowOffset* const column_rows = product.column_rows.data();
  const Row* rows = product.input;
  const T* factors = reinterpret_cast<const T*>(product.matrix);
  const auto* shared = reinterpret_cast<const RealOf<T>*>(product.shared);
  for (const RowOffset batch_row : product.batch_rows) {
    const auto multiply_groups = [&](std::size_t first, std::size_t end, std::size_t height) {
      if (first == end) return;
      kFunctions[(height - 1) * kBlockColumns + column_blocks.larger - 1](
          {rows + first * inner, factors, shared, inner, product.output->bytes + batch_row,
           group_rows + first, group_rows + end, column_rows, column_rows + column_blocks.in_larger,
           column_rows + columns, requests, product.stretches});
    };
    multiply_groups(0, group_blocks.in_larger, group_blocks.larger);
    multiply_groups(group_blocks.in_larger, groups, group_blocks.larger - 1);
    factors += columns * inner;
    if (kKind == Multiplications::kThree) shared += columns * inner;
    rows += groups * inner;
  }
}

template <class T>
void multiply_plainly(const RowProduct& product) {
  if constexpr (is_real(kTypeOf<T>)) {
    multiply_with<T, Multiplications::kOne>(product);
  } else if (product.shared) {
    multiply_with<T, Multiplications::kThree>(product);
  } else {
    multiply_with<T, Multiplications::kFour>(product);
  }
}
