// Part of simd.cc: rows times a small matrix, a *block* of groups and columns at a time.
//
// A block's sums stay in the registers: 24 of the 32 with AVX-512, and 12 of the 16 with AVX2.
//
// Complex numbers stay interleaved. To multiply (a, b) by c + di, a block first sums all its
// (ad, bd), exchanges the two parts once, and goes on to add (ac, bc) to (-bd, ad). So it is the
// real loop twice, with one shuffle between.

constexpr std::size_t kBlockGroups = kRowVectors == 1 ? 4 : 1;
constexpr std::size_t kBlockColumns = kRowVectors <= 2 ? 6 : 2;

// Spreads the requests for some cache lines over a product's blocks. All at once they would stall
// the core.
template <class T>
class Requests {
 public:
  Requests(const LinesAhead& lines, std::size_t blocks)
      : lines_(lines), per_block_(lines.rows.empty() ? 0 : divide_up(lines.rows.size(), blocks)) {}

  HWY_INLINE void make_some() {
    constexpr int kIntoL2 = 2;
    if (done_ == lines_.rows.size()) return;
    const std::size_t end = std::min(done_ + per_block_, lines_.rows.size());
    for (const Location lane : lines_.lanes) {
      for (std::size_t row = done_; row < end; ++row) {
        const Location location = lines_.start + lane + lines_.rows[row];
        __builtin_prefetch(lines_.parts[part_of(location)].as<T>() + offset_of(location), 0,
                           kIntoL2);
      }
    }
    done_ = end;
  }

 private:
  const LinesAhead lines_;
  const std::size_t per_block_;
  std::size_t done_ = 0;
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
  HWY_INLINE void write(Row* output, const std::uint16_t* group_rows,
                        const std::uint16_t* column_rows) const {
    Row* groups[kGroups];
#pragma GCC unroll 4
    for (std::size_t g = 0; g < kGroups; ++g) groups[g] = output + group_rows[g];
#pragma GCC unroll 6
    for (std::size_t c = 0; c < kColumns; ++c) {
      const std::size_t column = column_rows[c];
#pragma GCC unroll 4
      for (std::size_t v = 0; v < kVectors; ++v) {
        std::byte* const target = groups[v / kRowVectors][column].bytes + offset_in_row(v);
        store(kAdds ? load<V>(target) + sums_[c][v] : sums_[c][v], target);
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
    for (const Row* const end = rows + inner; ++rows != end;) {
      add_term<Sum::kContinued>(rows, factors += kParts, inner);
    }
  }

  template <Sum kSum>
  HWY_INLINE void add_term(const Row* rows, const Real* factors, std::size_t inner) {
    V values[kVectors];
#pragma GCC unroll 4
    for (std::size_t v = 0; v < kVectors; ++v) {
      values[v] = load<V>(rows[v / kRowVectors * inner].bytes + offset_in_row(v));
    }
#pragma GCC unroll 6
    for (std::size_t c = 0; c < kColumns; ++c) {
      const V factor = broadcast(factors[c * inner * kParts]);
#pragma GCC unroll 4
      for (std::size_t v = 0; v < kVectors; ++v) {
        V& sum = sums_[c][v];
        if (kSum == Sum::kStarted) sum = values[v] * factor;
        if (kSum == Sum::kContinued) sum = multiply_add(values[v], factor, sum);
        if (kSum == Sum::kTurned) sum = multiply_alternate(values[v], factor, swap_parts(sum));
      }
    }
  }

  V sums_[kColumns][kVectors];
};

// Kept out of line, so that nothing else competes for the registers.
template <class T, bool kAdds, std::size_t kGroups, std::size_t kColumns>
HWY_NOINLINE void multiply_block(const Row* rows, const T* factors, std::size_t inner, Row* output,
                                 const std::uint16_t* group_rows,
                                 const std::uint16_t* column_rows) {
  const Block<T, kGroups, kColumns> block(rows, factors, inner);
  block.template write<kAdds>(output, group_rows, column_rows);
}

// One function for each size of block.
template <class T, bool kAdds, std::size_t... kShapes>
constexpr auto list_block_functions(std::index_sequence<kShapes...>) {
  return std::array{
      &multiply_block<T, kAdds, kShapes / kBlockColumns + 1, kShapes % kBlockColumns + 1>...};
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
void multiply(const RowProduct& given) {
  constexpr std::make_index_sequence<kBlockGroups * kBlockColumns> kShapes;
  static constexpr auto kReplacing = list_block_functions<T, false>(kShapes);
  static constexpr auto kAdding = list_block_functions<T, true>(kShapes);
  const RowProduct product = given;  // So that the compiler knows that no store changes it.
  const auto& functions = product.adds ? kAdding : kReplacing;
  const std::size_t groups = product.group_rows.size(), columns = product.column_rows.size();
  const EvenBlocks<kBlockGroups> group_blocks(groups);
  const EvenBlocks<kBlockColumns> column_blocks(columns);
  const std::size_t blocks = product.batch_rows.size() * group_blocks.count * column_blocks.count;
  Requests<T> reads(product.to_read, blocks), writes(product.to_write, blocks);

  const Row* rows = product.input;
  const T* matrix = reinterpret_cast<const T*>(product.matrix);
  for (const std::size_t batch_row : product.batch_rows) {
    for (std::size_t g = 0, height; g < groups; g += height, rows += height * product.inner) {
      height = group_blocks.size_at(g);
      for (std::size_t c = 0, width; c < columns; c += width) {
        width = column_blocks.size_at(c);
        reads.make_some();
        writes.make_some();
        functions[(height - 1) * kBlockColumns + width - 1](
            rows, matrix + c * product.inner, product.inner, product.output + batch_row,
            &product.group_rows[g], &product.column_rows[c]);
      }
    }
    matrix += columns * product.inner;
  }
}
