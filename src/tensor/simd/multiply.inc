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
    const std::size_t end = std::min(done_ + per_block_, lines_.rows.size());
    if (done_ == end) return;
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
#if HWY_ARCH_X86_64
      asm("" : "+v"(values[v]));  // Or the compiler would load it again for each use.
#endif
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

// Some of a product's groups or columns, in blocks of `size` each.
struct Blocks {
  std::size_t size = 0, begin = 0, end = 0;
};

// The fewest blocks of at most kMost, as even as can be: 16 columns are 6, and then 5 and 5.
template <std::size_t kMost>
HWY_INLINE std::array<Blocks, 2> even_blocks(std::uint32_t count) {
  const std::uint32_t blocks = divide_up(count, kMost), size = count / blocks;
  const std::size_t in_larger = count % blocks * (size + 1);
  return {{{size + 1, 0, in_larger}, {size, in_larger, count}}};
}

template <class T, std::size_t kGroups, std::size_t kColumns>
HWY_NOINLINE void multiply_blocks(const RowProduct& product, const Blocks groups,
                                  const Blocks columns, std::span<Requests<T>> requests) {
  const std::size_t inner = product.inner;
  const Row* input = product.input;
  const T* matrix = reinterpret_cast<const T*>(product.matrix);
  for (const std::size_t batch_row : product.batch_rows) {
    for (std::size_t g = groups.begin; g < groups.end; g += kGroups) {
      for (std::size_t c = columns.begin; c < columns.end; c += kColumns) {
        for (Requests<T>& lines : requests) lines.make_some();
        const Block<T, kGroups, kColumns> block(input + g * inner, matrix + c * inner, inner);
        Row* const output = product.output + batch_row;
        if (HWY_UNLIKELY(product.adds)) {
          block.template write<true>(output, &product.group_rows[g], &product.column_rows[c]);
        } else {
          block.template write<false>(output, &product.group_rows[g], &product.column_rows[c]);
        }
      }
    }
    input += product.group_rows.size() * inner;
    matrix += product.column_rows.size() * inner;
  }
}

// One function for each size of block.
template <class T, std::size_t... kShapes>
constexpr auto list_block_functions(std::index_sequence<kShapes...>) {
  return std::array{
      &multiply_blocks<T, kShapes / kBlockColumns + 1, kShapes % kBlockColumns + 1>...};
}

template <class T>
void multiply(const RowProduct& product) {
  static constexpr auto kFunctions =
      list_block_functions<T>(std::make_index_sequence<kBlockGroups * kBlockColumns>());
  const std::size_t blocks = product.batch_rows.size() *
                             divide_up(product.group_rows.size(), kBlockGroups) *
                             divide_up(product.column_rows.size(), kBlockColumns);
  Requests<T> both[] = {{product.to_read, blocks}, {product.to_write, blocks}};
  std::span<Requests<T>> requests = both;
  if (product.to_write.rows.empty()) requests = requests.first(1);
  if (product.to_read.rows.empty()) requests = requests.subspan(1);

  for (const Blocks& groups : even_blocks<kBlockGroups>(product.group_rows.size())) {
    for (const Blocks& columns : even_blocks<kBlockColumns>(product.column_rows.size())) {
      if (groups.begin == groups.end || columns.begin == columns.end) continue;
      const std::size_t shape = (groups.size - 1) * kBlockColumns + columns.size - 1;
      kFunctions[shape](product, groups, columns, requests);
    }
  }
}
