// The variants of journal/tiles.md. TURN is 4, 16, or 999 for no requests.
#ifndef VARIANT
#define VARIANT 3
#define TURN 4
#endif
// Part of simd.cc: rows times a small matrix, a block of groups and columns at a time.

enum class Output { kReplace, kAdd };

// A block has three sums for each of two vectors and some columns. They fill the registers: 32 with
// AVX-512, and otherwise 16. The two vectors come from one row if it is that long, and otherwise
// from two groups. With only one, each multiply-add would need a load of its own.
constexpr std::size_t kBlockGroups = kWidth == kLanes ? 2 : 1;
constexpr std::size_t kBlockColumns = kWidth == kLanes ? 4 : 2;
constexpr std::size_t kBlockLanes = kWidth == kLanes ? kLanes : 2 * kWidth;

HWY_INLINE void prefetch(const Row* row) {
  __builtin_prefetch(row->real);
  __builtin_prefetch(row->imaginary);
}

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
    #ifndef HINT
#define HINT 2
#endif
 constexpr int kIntoL2 = HINT;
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

// Only a group's first block has to wait for its rows, so only that one asks for the next group's.
enum class Fetch { kNothing, kNextRows };

template <bool kNeg = false, std::size_t kVectors, std::size_t kColumns>
HWY_INLINE void accumulate(const Vector (&values)[kVectors], const Factor* factors,
                           std::size_t inner, double Factor::*part,
                           Vector (&sums)[kColumns][kVectors]) {
#pragma GCC unroll 4
  for (std::size_t c = 0; c < kColumns; ++c) {
    const Vector factor = hn::Set(kTag, factors[c * inner].*part);
#pragma GCC unroll 2
    for (std::size_t v = 0; v < kVectors; ++v)
      sums[c][v] = kNeg ? hn::NegMulAdd(values[v], factor, sums[c][v]) : hn::MulAdd(values[v], factor, sums[c][v]);
  }
}

template <Output kOutput, Fetch kFetch, std::size_t kGroups, std::size_t kColumns>
HWY_INLINE void multiply_block(const RowProduct& product, std::size_t group, std::size_t column,
                               std::size_t lane) {
  constexpr std::size_t kVectors = kGroups * kBlockLanes / kWidth;
  const auto lane_of = [lane](std::size_t v) { return lane + v / kGroups * kWidth; };
  const std::size_t inner = product.inner;
  const Row* rows = product.input + group * inner;
  const Factor* factors = product.matrix + column * inner;
  Vector shared[kColumns][kVectors], real[kColumns][kVectors], imaginary[kColumns][kVectors];
#pragma GCC unroll 8
  for (std::size_t i = 0; i < kColumns * kVectors; ++i) {
    const std::size_t c = i / kVectors, v = i % kVectors;
    shared[c][v] = real[c][v] = imaginary[c][v] = hn::Zero(kTag);
  }

#if VARIANT>=2
  const Row* const end = rows + inner;
  const auto real_at = [&](std::size_t v) { return rows[v % kGroups * inner].real + lane_of(v); };
#ifdef U2
#pragma GCC unroll 2
#endif
  do {
    Vector values[kVectors], reals[kVectors];
#pragma GCC unroll 2
    for (std::size_t v = 0; v < kVectors; ++v) {
      values[v] = load_once(rows[v % kGroups * inner].imaginary + lane_of(v));
    }
    accumulate(values, factors, inner, &Factor::for_imaginary, imaginary);
    reals[0] = load_once(real_at(0));
#pragma GCC unroll 2
    for (std::size_t v = 0; v < kVectors; ++v) values[v] -= v == 0 ? reals[0] : hn::Load(kTag, real_at(v));
    accumulate<true>(values, factors, inner, &Factor::shared, shared);
    if constexpr (kWidth < kLanes) HWY_FENCE;
    if constexpr (kVectors > 1) reals[1] = load_once(real_at(1));
    accumulate(reals, factors, inner, &Factor::for_real, real);
    ++factors;
  } while (++rows != end);
#else
  const Row* const end = rows + inner;
  do {
    Vector values[kVectors];
#pragma GCC unroll 2
    for (std::size_t v = 0; v < kVectors; ++v) {
      if (kFetch == Fetch::kNextRows && v < kGroups) prefetch(rows + (kGroups + v) * inner);
      values[v] = hn::Load(kTag, rows[v % kGroups * inner].real + lane_of(v));
    }
    accumulate(values, factors, inner, &Factor::for_real, real);
#pragma GCC unroll 2
    for (std::size_t v = 0; v < kVectors; ++v) {
      values[v] -= hn::Load(kTag, rows[v % kGroups * inner].imaginary + lane_of(v));
    }
    accumulate(values, factors, inner, &Factor::shared, shared);
    // Sixteen registers cannot hold the imaginary parts meanwhile: loading them again beats a
    // spill.
    if constexpr (kWidth < kLanes) HWY_FENCE;
#pragma GCC unroll 2
    for (std::size_t v = 0; v < kVectors; ++v) {
      values[v] = load_once(rows[v % kGroups * inner].imaginary + lane_of(v));
    }
    accumulate(values, factors, inner, &Factor::for_imaginary, imaginary);
    ++factors;
  } while (++rows != end);

#endif
  const std::size_t group_rows[] = {product.group_rows[group],
                                    product.group_rows[group + kGroups - 1]};
#pragma GCC unroll 4
  for (std::size_t c = 0; c < kColumns; ++c) {
    Row* const output = product.output + product.column_rows[column + c];
#pragma GCC unroll 2
    for (std::size_t v = 0; v < kVectors; ++v) {
      Row& row = output[group_rows[v]];
      write<kOutput>(shared[c][v] + real[c][v], row.real + lane_of(v));
      write<kOutput>(shared[c][v] + imaginary[c][v], row.imaginary + lane_of(v));
    }
  }
}

// The next `width` columns, from 1 to kColumns.
template <Output kOutput, Fetch kFetch, std::size_t kGroups, std::size_t kColumns = kBlockColumns>
HWY_INLINE void multiply_columns(const RowProduct& product, std::size_t group, std::size_t column,
                                 std::size_t width) {
  if constexpr (kColumns > 1) {
    if (HWY_UNLIKELY(width < kColumns)) {
      return multiply_columns<kOutput, kFetch, kGroups, kColumns - 1>(product, group, column,
                                                                      width);
    }
  }
  for (std::size_t lane = 0; lane < kLanes; lane += kBlockLanes) {
    multiply_block<kOutput, kFetch, kGroups, kColumns>(product, group, column, lane);
  }
}

// Five columns go as three and two, since one alone would leave the registers idle.
HWY_INLINE std::size_t next_width(std::size_t left) {
  return kBlockColumns == 4 && left == 5 ? 3 : std::min(left, kBlockColumns);
}

#if VARIANT<3
// All the columns of a block's groups, whose rows stay in the L1 cache meanwhile.
template <Output kOutput, std::size_t kGroups>
HWY_INLINE void multiply_groups(const RowProduct& product, std::size_t group,
                                std::span<Requests> requests) {
  const std::size_t columns = product.column_rows.size();
  for (std::size_t column = 0, width; column < columns; column += width) {
    width = next_width(columns - column);
    for (Requests& some : requests) some.take_turn();
    if (VARIANT == 0 && column == 0) {
      multiply_columns<kOutput, Fetch::kNextRows, kGroups>(product, group, column, width);
    } else {
      multiply_columns<kOutput, Fetch::kNothing, kGroups>(product, group, column, width);
    }
  }
}

template <Output kOutput>
void multiply(const RowProduct& given) {
  const RowProduct product = given;  // So that the compiler knows that no store changes it.
  const std::size_t groups = product.group_rows.size();
  const std::size_t blocks =
      divide_up(groups, kBlockGroups) * divide_up(product.column_rows.size(), kBlockColumns);
  Requests both[] = {{product.to_read, blocks}, {product.to_write, blocks}};
  const std::span<Requests> requests(both + (product.to_read.addresses.empty() ? 1 : 0),
                                     both + (product.to_write.addresses.empty() ? 1 : 2));
  std::size_t group = 0;
  for (; group + kBlockGroups <= groups; group += kBlockGroups) {
    multiply_groups<kOutput, kBlockGroups>(product, group, requests);
  }
  if (kBlockGroups > 1 && group < groups) multiply_groups<kOutput, 1>(product, group, requests);
}
#else
template <Output kOutput, std::size_t kGroups>
HWY_INLINE void multiply_groups(const RowProduct& product, std::size_t group, std::size_t column, std::size_t end) {
  if constexpr (kBlockColumns == 2) {
  for (; column + kBlockColumns <= end; column += kBlockColumns)
    multiply_columns<kOutput, Fetch::kNothing, kGroups>(product, group, column, kBlockColumns);
  if (column < end) multiply_columns<kOutput, Fetch::kNothing, kGroups, 1>(product, group, column, 1);
  } else for (std::size_t width; column < end; column += width) {
    width = next_width(end - column);
    multiply_columns<kOutput, Fetch::kNothing, kGroups>(product, group, column, width);
  }
}
template <Output kOutput, bool kRequests>
HWY_NOINLINE void multiply_all(const RowProduct& given) {
  const RowProduct product = given;
  const std::size_t groups = product.group_rows.size(), columns = product.column_rows.size();
  const std::size_t turns = divide_up(groups, kBlockGroups) * divide_up(columns, TURN);
  Requests reads(product.to_read, turns), writes(product.to_write, turns);
  std::size_t group = 0;
  for (; group + kBlockGroups <= groups; group += kBlockGroups) {
    if constexpr (!kRequests) { multiply_groups<kOutput, kBlockGroups>(product, group, 0, columns); continue; }
    for (std::size_t column = 0; column < columns; column += TURN) {
      reads.take_turn();
      writes.take_turn();
      multiply_groups<kOutput, kBlockGroups>(product, group, column, std::min<std::size_t>(columns, column + TURN));
    }
  }
  if (kBlockGroups > 1 && group < groups) multiply_groups<kOutput, 1>(product, group, 0, columns);
}
template <Output kOutput>
void multiply(const RowProduct& p) {
  if (TURN == 999 || p.to_read.addresses.empty() && p.to_write.addresses.empty()) return multiply_all<kOutput, false>(p);
  multiply_all<kOutput, true>(p);
}
#endif
