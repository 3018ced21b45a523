// Part of simd.cc: the slower kernels that keep a check honest. See tensor/dither.h.

template <class Real>
void add(std::span<std::byte> sums, Scale<> sum_scale, const std::byte* terms, Scale<> term_scale,
         const Dither& dither) {
  using V = Vector<Real>;
  const Dither own = dither;  // So that the compiler knows that no store changes it.
  for (std::size_t done = 0; done < sums.size(); done += sizeof(V)) {
    hang_detection::tick();
    const std::size_t count = (sums.size() - done) / sizeof(Real);
    const V sum = summation::add_without_bias(
        summation::read<V>(&sums[done], count) * Real(sum_scale.excess) * Real(sum_scale.most),
        summation::read<V>(terms + done, count) * Real(term_scale.excess) * Real(term_scale.most),
        own, summation::draw<V>(own, done / sizeof(Real)));
    if (count >= kNumbersIn<V>) {
      store(sum, &sums[done]);
    } else {
      std::memcpy(&sums[done], &sum, count * sizeof(Real));
    }
  }
}

// It has one of two signs and a size between the floor and twice that, so it is never small by luck
// and does not itself underflow.
template <class Real>
HWY_INLINE Vector<Real> floor_noise(Real floor, const Dither& dither, std::uint64_t first) {
  const Vector<Real> drawn = summation::draw<Vector<Real>>(dither, first) * 0x1p53;
  return (drawn < 0 ? drawn - 1 : drawn + 1) * floor;
}

template <class Real>
void add_floor(std::span<std::byte> elements, double floor, const Dither& dither) {
  using V = Vector<Real>;
  for (std::size_t done = 0; done < elements.size(); done += sizeof(V)) {
    hang_detection::tick();
    const std::size_t count = std::min(elements.size() - done, sizeof(V)) / sizeof(Real);
    const V sum = summation::read<V>(&elements[done], count) +
                  floor_noise<Real>(floor, dither, done / sizeof(Real));
    std::memcpy(&elements[done], &sum, count * sizeof(Real));
  }
}

template <class Real>
void add_floor_to_output(const RowProduct& product, double floor) {
  using V = Vector<Real>;
  const Dither dither = product.dither.at(0);
  for (const RowOffset batch : product.batch_rows) {
    for (const RowOffset group : product.group_rows) {
      for (const RowOffset column : product.column_rows) {
        for (std::size_t v = 0; v < kRowVectors * product.form.lines; ++v) {
          const std::size_t offset = batch + group + column + v * sizeof(V);
          std::byte* const place = product.output->bytes + offset;
          store(load<V>(place) + floor_noise<Real>(floor, dither, offset / sizeof(Real)), place);
        }
      }
    }
  }
}

// A fused multiply-add keeps the low digits of a product whose sum cancels, and so needs no dither.
// But the ones of a plain sum, which only that has for a matrix, leave no such digits.
template <class T>
bool needs_dither(const std::byte* matrix, std::size_t terms, const Dither& dither) {
  if (!dither.checks()) return false;
  if (!HWY_NATIVE_FMA) return terms > 1 || !is_real(kTypeOf<T>);
  const T first = load<T>(matrix);
  return terms > 1 && load<T>(matrix + sizeof(T)) == first &&
         (first == T(1) || first == T(power_of_two(level_log2())));
}

template <class T>
bool needs_care(const std::byte* matrix, std::size_t columns, std::size_t terms,
                const Dither& dither) {
  using Real = RealOf<T>;
  if (needs_dither<T>(matrix, terms, dither)) return true;
  const summation::Lopsidedness lopsided(dither);
  for (std::size_t c = 0; lopsided.matters<T>(terms) && c < columns; ++c) {
    const std::byte* const column = matrix + c * terms * sizeof(T);
    if (lopsided.in<Vector<Real>>(column, terms * sizeof(T) / sizeof(Real))) return true;
  }
  return false;
}

template <class T>
int spread_of_column(const std::byte* column, std::size_t terms, const Dither& dither) {
  using V = Vector<RealOf<T>>;
  if (needs_dither<T>(column, terms, dither)) return kTooSpread;
  const std::size_t count = terms * sizeof(T) / sizeof(RealOf<T>);
  const std::size_t vectors = divide_up(count, kNumbersIn<V>);
  return summation::spread_log2<V, kNumbersIn<V>>(column, sizeof(V), vectors,
                                                  count - (vectors - 1) * kNumbersIn<V>);
}

// Calls `test(together, first, stride, vectors)` for the terms of each vector of lanes, until one
// holds. Each `together` neighbouring places are one lane.
template <class T>
HWY_INLINE bool any_lanes(const RowProduct& product, auto test) {
  const std::size_t groups = product.batch_rows.size() * product.group_rows.size();
  const Bytes row_bytes = product.form.lines * sizeof(Row);
  for (std::size_t group = 0; group < groups; ++group) {
    const std::byte* const first = product.input[group * product.inner * product.form.lines].bytes;
    if (!is_real(kTypeOf<T>) && product.form.parts_apart) {
      if (test(kFixed<1>, first, kVectorBytes, 2 * product.inner)) return true;
      continue;
    }
    for (Bytes in_row = 0; in_row < row_bytes; in_row += kVectorBytes) {
      constexpr std::size_t kParts = sizeof(T) / sizeof(RealOf<T>);
      if (test(kFixed<kParts>, first + in_row, row_bytes, product.inner)) return true;
    }
  }
  return false;
}

template <class T>
bool has_lopsided_rows(const RowProduct& product) {
  const summation::Lopsidedness lopsided(product.dither);
  if (product.stretches > 1 || !lopsided.matters<T>(product.inner)) return false;
  const std::size_t lines =
      product.batch_rows.size() * product.group_rows.size() * product.inner * product.form.lines;
  const int even = exponent_of(lopsided.ratio);
  if (product.dither.checks() && spread_log2({product.input, lines}, even) <= even) return false;
  return any_lanes<T>(product, [&](auto together, auto... terms) HARROW_INLINE_LAMBDA {
    return lopsided.in_any_lane<Vector<RealOf<T>>, decltype(together)::value>(terms...);
  });
}

// The matrix counts as real, with two columns for each complex one. So many are taken at once.
constexpr std::size_t kCarefulColumns = 8;

template <class Real>
using CarefulFactors = Real[kMostTileExtent][kCarefulColumns];

template <class T>
void read_factors(const RowProduct& product, std::size_t first_column, std::size_t columns,
                  CarefulFactors<RealOf<T>>& factors) {
  const T* const matrix = reinterpret_cast<const T*>(product.matrix);
  const auto* const shared = reinterpret_cast<const RealOf<T>*>(product.shared);
  for (std::size_t k = 0; k < product.inner; ++k) {
    std::ranges::fill(factors[k], 0);
    for (std::size_t c = 0; c < columns; ++c) {
      const std::size_t place = (first_column + c) * product.inner + k;
      T factor = matrix[place];
      if constexpr (!is_real(kTypeOf<T>)) {
        if (shared) factor = {factor.real() + shared[place], shared[place]};  // Exact: three.h.
      }
      std::memcpy(&factors[k][c * sizeof(T) / sizeof(RealOf<T>)], &factor, sizeof(T));
    }
  }
}

template <class V, class Real>
HWY_INLINE void sum_carefully(auto value_of, const CarefulFactors<Real>& factors,
                              std::size_t inner, std::size_t at_once,
                              summation::CompensatedSum<V> (&sums)[kCarefulColumns]) {
  for (std::size_t k = 0; k < inner;) {
    V some[kCarefulColumns] = {};
    for (const std::size_t end = std::min(inner, k + at_once); k < end; ++k) {
      const V value = value_of(k);
#pragma GCC unroll 8
      for (std::size_t c = 0; c < kCarefulColumns; ++c) {
        some[c] = multiply_add(value, broadcast(factors[k][c]), some[c]);
      }
    }
#pragma GCC unroll 8
    for (std::size_t c = 0; c < kCarefulColumns; ++c) sums[c].add(some[c]);
  }
}

// From the sums of (a + bi)c and of (a + bi)d, that of (a + bi)(c + di).
template <class V>
HWY_INLINE void add_times_i(summation::CompensatedSum<V>& sum,
                            const summation::CompensatedSum<V>& other) {
  V signs;
#pragma GCC unroll 16
  for (std::size_t place = 0; place < kNumbersIn<V>; ++place) signs[place] = place % 2 ? 1 : -1;
  sum.add(summation::CompensatedSum<V>{signs * swap_parts(other.plain),
                                       signs * swap_parts(other.lost), swap_parts(other.most)});
}

// For rows with their parts apart: the same sums, one column at a time, which fit the registers.
template <class T>
HWY_INLINE void sum_parts_carefully(const RowProduct& product, const Row* rows, std::size_t column,
                                    std::size_t offset, std::size_t at_once) {
  using Real = RealOf<T>;
  using V = Vector<Real>;
  const std::size_t first = column * product.inner;
  const auto* const factors = reinterpret_cast<const Real*>(product.matrix) + 2 * first;
  const auto* const shared = reinterpret_cast<const Real*>(product.shared);
  summation::CompensatedSum<V> ac, bc, ad, bd;
  for (std::size_t k = 0; k < product.inner;) {
    V some[4] = {};
    for (const std::size_t end = std::min(product.inner, k + at_once); k < end; ++k) {
      const V d = broadcast(shared ? shared[first + k] : factors[2 * k + 1]);
      const V c = shared ? factors[2 * k] + d : broadcast(factors[2 * k]);  // Exact: three.h.
#pragma GCC unroll 4
      for (std::size_t i = 0; i < 4; ++i) {
        const V part = load<V>(rows->bytes + (2 * k + i % 2) * sizeof(V));
        some[i] = multiply_add(part, i < 2 ? c : d, some[i]);
      }
    }
    ac.add(some[0]);
    bc.add(some[1]);
    ad.add(some[2]);
    bd.add(some[3]);
  }
  ac.add(summation::CompensatedSum<V>{-bd.plain, -bd.lost, bd.most});
  bc.add(ad);
  const auto total = [&]<std::size_t kWhich>(std::integral_constant<std::size_t, kWhich>)
                         HARROW_INLINE_LAMBDA {
    constexpr auto kPlaces = TileRow<Real, true>::kPlaces;
    summation::CompensatedSum<V> sum{interleaved<kWhich>(ac.plain, bc.plain, kPlaces),
                                     interleaved<kWhich>(ac.lost, bc.lost, kPlaces),
                                     interleaved<kWhich>(ac.most, bc.most, kPlaces)};
    return sum.total(product.dither, offset / sizeof(Real) + kWhich * kNumbersIn<V>);
  };
  TileRow<Real, true>::set(product.output->bytes + offset, {total(kFixed<0>), total(kFixed<1>)});
}

template <class T>
HWY_INLINE void multiply_parts_carefully(const RowProduct& product, std::size_t at_once) {
  const Row* rows = product.input;
  const std::size_t columns = product.column_rows.size();
  for (std::size_t batch = 0; batch < product.batch_rows.size(); ++batch) {
    for (const RowOffset group : product.group_rows) {
      for (std::size_t c = 0; c < columns; ++c) {
        sum_parts_carefully<T>(product, rows, batch * columns + c,
                               product.batch_rows[batch] + group + product.column_rows[c], at_once);
      }
      rows += product.inner * product.form.lines;
    }
  }
}

template <class T>
void multiply_carefully(const RowProduct& product) {
  using Real = RealOf<T>;
  using V = Vector<Real>;
  constexpr std::size_t kParts = sizeof(T) / sizeof(Real);
  HARROW_CHECK(product.inner <= kMostTileExtent);
  const std::size_t groups = product.group_rows.size(), columns = product.column_rows.size();
  const std::size_t at_once = summation::Lopsidedness(product.dither).terms_at_once;
  if constexpr (kParts == 2) {
    if (product.form.parts_apart) {  // A check's loop is compiled by itself.
      return at_once == 1 ? multiply_parts_carefully<T>(product, 1)
                          : multiply_parts_carefully<T>(product, at_once);
    }
  }
  const std::size_t lines = product.form.lines, in_row = lines * kRowVectors;
  CarefulFactors<Real> factors;
  for (std::size_t batch = 0; batch < product.batch_rows.size(); ++batch) {
    for (std::size_t first = 0; first < columns; first += kCarefulColumns / kParts) {
      const std::size_t count = std::min(kCarefulColumns / kParts, columns - first);
      read_factors<T>(product, batch * columns + first, count, factors);
      for (std::size_t i = 0; i < groups * in_row; ++i) {
        const std::size_t group = i >> std::countr_zero(in_row), v = i & (in_row - 1);
        const Row* const rows = product.input + (batch * groups + group) * product.inner * lines;
        const auto value_of = [&](std::size_t k) HARROW_INLINE_LAMBDA {
          return load<V>(rows[k * lines].bytes + v * sizeof(V));
        };
        summation::CompensatedSum<V> sums[kCarefulColumns];
        sum_carefully<V, Real>(value_of, factors, product.inner, at_once, sums);
        for (std::size_t c = 0; c < count; ++c) {
          if (kParts == 2) add_times_i(sums[2 * c], sums[2 * c + 1]);
          const std::size_t offset = product.batch_rows[batch] + product.group_rows[group] +
                                     product.column_rows[first + c] + v * sizeof(V);
          store(sums[kParts * c].total(product.dither, offset / sizeof(Real)),
                product.output->bytes + offset);
        }
      }
    }
  }
}
