// Part of simd.cc: rows times a small matrix, a *block* of groups and columns at a time.
//
// A block's sums stay in the registers: 24 of the 32 with AVX-512, and 12 of the 16 with AVX2.
//
// Complex numbers stay interleaved. To multiply (a, b) by c + di, a block first sums all its
// (ad, bd), exchanges the two parts once, and goes on to add (ac, bc) to (-bd, ad). So it is the
// real loop twice, with one shuffle between.

constexpr std::size_t kBlockGroups = 4 / kRowVectors;
constexpr std::size_t kBlockColumns = kRowVectors == 1 ? 6 : 3;

// Spreads the requests for some cache lines over a product's blocks. All at once they would stall
// the core.
class Requests {
 public:
  Requests(const LinesAhead& lines, std::uint32_t blocks)
      : next_(lines.addresses.data()),
        end_(next_ + lines.addresses.size()),
        offset_(lines.offset),
        per_block_(next_ == end_ ? 0 : divide_up(lines.addresses.size(), blocks)) {}

  HWY_INLINE void make_some() {
    constexpr int kIntoL2 = 2;
    const std::byte* const* next = next_;
    if (next == end_) return;
    next_ += std::min(per_block_, end_ - next);
    do {
      __builtin_prefetch(*next + offset_, 0, kIntoL2);
    } while (++next != next_);
  }

 private:
  const std::byte* const* next_;
  const std::byte* const* end_;
  Bytes offset_;
  std::ptrdiff_t per_block_;
};

// What a term does with the sum so far.
enum class Sum { kStarted, kContinued, kTurned };

template <class T, std::size_t kGroups, std::size_t kColumns>
class Block {
 public:
  HWY_INLINE Block(const Row* rows, const T* factors, std::size_t inner) {
    const Real* real_parts = reinterpret_cast<const Real*>(factors);
    if constexpr (kParts == 1) {
      add_terms<Sum::kStarted>(rows, real_parts, inner);
    } else {
      add_terms<Sum::kStarted>(rows, real_parts + 1, inner);
      add_terms<Sum::kTurned>(rows, real_parts, inner);
    }
  }

  template <bool kAdds>
  HWY_INLINE void write(std::byte* output, const RowOffset* groups, const RowOffset* columns) const {
#pragma GCC unroll 4
    for (std::size_t g = 0; g < kGroups; ++g) {
      std::byte* const group = output + groups[g];
#pragma GCC unroll 12
      for (std::size_t i = 0; i < kColumns * kRowVectors; ++i) {
        const V sum = sums_[i / kRowVectors][g * kRowVectors + i % kRowVectors];
        std::byte* const target = group + columns[i / kRowVectors] + offset_in_row(i);
        store(kAdds ? load<V>(target) + sum : sum, target);
      }
    }
  }

 private:
  using Real = RealOf<T>;
  using V = Vector<Real>;
  static constexpr std::size_t kParts = sizeof(T) / sizeof(Real);
  static constexpr std::size_t kVectors = kGroups * kRowVectors;

  static constexpr std::size_t offset_in_row(std::size_t v) { return v % kRowVectors * sizeof(V); }

  template <Sum kFirst>
  HWY_INLINE void add_terms(const Row* rows, const Real* factors, std::size_t inner) {
    add_term<kFirst>(rows, factors, inner);
#pragma GCC unroll 1
    for (std::size_t k = 1; k < inner; ++k) {
      add_term<Sum::kContinued>(rows + k, factors + k * kParts, inner);
    }
  }

  // With 16 registers there is room for the factors and one value at a time.
  template <Sum kSum>
  HWY_INLINE void add_term(const Row* rows, const Real* factors, std::size_t inner) {
    constexpr bool kByValue = kRowVectors > 1;
#pragma GCC unroll 24
    for (std::size_t i = 0; i < kColumns * kVectors; ++i) {
      const std::size_t v = kByValue ? i / kColumns : i % kVectors;
      const std::size_t c = kByValue ? i % kColumns : i / kVectors;
      const V value = load<V>(rows[v / kRowVectors * inner].bytes + offset_in_row(v));
      const V factor = broadcast(factors[c * inner * kParts]);
      V& sum = sums_[c][v];
      if (kSum == Sum::kStarted) sum = value * factor;
      if (kSum == Sum::kContinued) sum = multiply_add(value, factor, sum);
      if (kSum == Sum::kTurned) sum = multiply_alternate(value, factor, swap_parts(sum));
    }
  }

  V sums_[kColumns][kVectors];
};

// The blocks of some groups and of kColumns columns.
template <class T>
struct Strip {
  const Row* rows;
  const T* factors;
  std::size_t inner;
  std::byte* output;
  const RowOffset *groups, *groups_end, *columns;
  Requests &reads, &writes;
};

// Kept out of line, so that nothing else competes for the registers.
template <class T, bool kAdds, std::size_t kGroups, std::size_t kColumns>
HWY_NOINLINE void multiply_strip(const Strip<T>& strip) {
  const std::size_t inner = strip.inner;
  const Row* rows = strip.rows;
  const RowOffset* groups = strip.groups;
  do {
    strip.reads.make_some();
    strip.writes.make_some();
    const Block<T, kGroups, kColumns> block(rows, strip.factors, inner);
    RowOffset columns[kColumns];
#pragma GCC unroll 6
    for (std::size_t c = 0; c < kColumns; ++c) columns[c] = strip.columns[c];
    block.template write<kAdds>(strip.output, groups, columns);
    rows += kGroups * inner;
  } while ((groups += kGroups) != strip.groups_end);
}

// One function for each size of block.
template <class T, bool kAdds, std::size_t... kShapes>
constexpr auto list_block_functions(std::index_sequence<kShapes...>) {
  return std::array{
      &multiply_strip<T, kAdds, kShapes / kBlockColumns + 1, kShapes % kBlockColumns + 1>...};
}

// Cuts groups or columns into the fewest blocks of at most kMost, as even as can be: 16 columns
// are 6, 5 and 5.
template <std::size_t kMost>
struct EvenBlocks {
  explicit EvenBlocks(std::uint32_t total)
      : count(divide_up(total, kMost)), least(total / count), in_larger(total % count * (least + 1)) {}

  std::size_t size_at(std::size_t first) const { return least + (first < in_larger); }

  std::uint32_t count, least, in_larger;
};

template <class T>
void multiply(const RowProduct& product) {
  constexpr std::make_index_sequence<kBlockGroups * kBlockColumns> kShapes;
  static constexpr auto kReplacing = list_block_functions<T, false>(kShapes);
  static constexpr auto kAdding = list_block_functions<T, true>(kShapes);
  const auto& functions = product.adds ? kAdding : kReplacing;
  const std::size_t groups = product.group_rows.size(), columns = product.column_rows.size();
  const EvenBlocks<kBlockGroups> group_blocks(groups);
  const EvenBlocks<kBlockColumns> column_blocks(columns);
  const std::size_t blocks = product.batch_rows.size() * group_blocks.count * column_blocks.count;
  Requests reads(product.to_read, blocks), writes(product.to_write, blocks);

  const std::size_t inner = product.inner;
  const RowOffset* const group_rows = product.group_rows.data();
  const Row* rows = product.input;
  const T* factors = reinterpret_cast<const T*>(product.matrix);
  for (const RowOffset batch_row : product.batch_rows) {
    for (std::size_t column = 0, width; column < columns; column += width) {
      width = column_blocks.size_at(column);
      const auto multiply_groups = [&](std::size_t first, std::size_t end) {
        if (first == end) return;
        functions[(group_blocks.size_at(first) - 1) * kBlockColumns + width - 1](
            {rows + first * inner, factors, inner, product.output->bytes + batch_row,
             group_rows + first, group_rows + end, &product.column_rows[column], reads, writes});
      };
      multiply_groups(0, group_blocks.in_larger);
      multiply_groups(group_blocks.in_larger, groups);
      factors += width * inner;
    }
    rows += groups * inner;
  }
}
