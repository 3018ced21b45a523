// Part of simd.cc: mixing the two factors of a RowProduct (tensor/mixer.h).

// Each number is rounded once, with the random digits of a product.
template <class T>
HWY_NOINLINE void mix_columns(const MixingNumbers& mixing, double* numbers, std::size_t columns,
                              std::size_t terms, std::size_t count, auto term) {
  constexpr std::size_t kParts = sizeof(T) / sizeof(double);
  const Complex turn(1, kParts == 1 ? 0 : mixing.tilt()), scale = 1.0 + turn * mixing.overlap(count);
  const Complex gain = -turn * std::conj(scale) / std::norm(scale);
  for (std::size_t c = 0; c < columns; ++c, numbers += kParts * terms) {
    double total[2] = {};
    for (std::size_t k = 0; k < count; ++k) {
      for (std::size_t part = 0; part < kParts; ++part) {
        total[part] = std::fma(numbers[kParts * term(k) + part], mixing.shares()[k], total[part]);
      }
    }
    const double change[] = {total[0] * gain.real() - total[1] * gain.imag(),
                             total[0] * gain.imag() + total[1] * gain.real()};
    for (std::size_t k = 0; k < count; ++k) {
      for (std::size_t part = 0; part < kParts; ++part) {
        double& number = numbers[kParts * term(k) + part];
        number = std::fma(change[part], mixing.weights()[k], number);
      }
    }
  }
}

template <class T>
void mix_matrix(const Mixer& mixer, std::byte* matrix, std::size_t columns, std::size_t terms) {
  mixer.for_each_block(terms, [&](std::size_t count, auto term) {
    mix_columns<T>(mixer.numbers(), reinterpret_cast<double*>(matrix), columns, terms, count, term);
  });
}

// The groups of rows that are left to mix.
struct RowsToMix {
  const std::byte* from;
  std::byte* to;
  std::size_t groups;
  Bytes group_bytes;
};

// The same for parts that are apart, in pairs of vectors.
template <class T, bool kApart, class V, std::size_t kCount>
HWY_INLINE void tilt_all(V (&totals)[kCount], V tilt) {
#pragma GCC unroll 8
  for (std::size_t i = 0; i < kCount; ++i) {
    if constexpr (!kApart) {
      totals[i] = tilted<T>(totals[i], tilt);
    } else if (i % 2 == 0) {
      const V real = totals[i], imaginary = totals[i + 1];
      totals[i] = multiply_add(-tilt, imaginary, real);
      totals[i + 1] = multiply_add(tilt, real, imaginary);
    }
  }
}

// So many groups at once, whose sums then do not wait for each other. A row has kVectors.
template <class T, bool kApart, std::size_t kVectors, std::size_t kGroups>
HWY_INLINE void mix_long_sums(const MixingNumbers& mixing, RowsToMix& rows, std::size_t count,
                              auto term) {
  using V = Vector<double>;
  constexpr std::size_t kTotals = kGroups * kVectors;
  const Bytes group_bytes = rows.group_bytes;
  const auto place = [&](std::size_t i, std::size_t row) HARROW_INLINE_LAMBDA {
    return i / kVectors * group_bytes + (row * kVectors + i % kVectors) * sizeof(V);
  };
  for (; rows.groups >= kGroups; rows.groups -= kGroups) {
    V totals[kTotals] = {};
    for (std::size_t k = 0; k < count; ++k) {
      const V weight = broadcast(mixing.weights()[k]);
#pragma GCC unroll 8
      for (std::size_t i = 0; i < kTotals; ++i) {
        totals[i] = multiply_add(load<V>(rows.from + place(i, term(k))), weight, totals[i]);
      }
    }
    tilt_all<T, kApart>(totals, broadcast(mixing.tilt()));
    for (std::size_t k = 0; k < count; ++k) {
      const V share = broadcast(mixing.shares()[k]);
      const std::size_t row = term(k);
#pragma GCC unroll 8
      for (std::size_t i = 0; i < kTotals; ++i) {
        const V number = load<V>(rows.from + place(i, row));
        store(multiply_add(totals[i], share, number), rows.to + place(i, row));
      }
    }
    rows.from += kGroups * group_bytes;
    rows.to += kGroups * group_bytes;
  }
}

// Their rows and the random numbers stay in the registers.
template <class T, bool kApart, std::size_t kVectors, std::size_t kTerms>
HWY_INLINE void mix_short_sums(const MixingNumbers& mixing, RowsToMix rows, auto term) {
  using V = Vector<double>;
  V weights[kTerms], shares[kTerms];
  Bytes places[kTerms];
#pragma GCC unroll 4
  for (std::size_t k = 0; k < kTerms; ++k) {
    weights[k] = broadcast(mixing.weights()[k]);
    shares[k] = broadcast(mixing.shares()[k]);
    places[k] = term(k) * kVectors * sizeof(V);
  }
  const V tilt = broadcast(mixing.tilt());
  for (; rows.groups > 0; --rows.groups, rows.from += rows.group_bytes, rows.to += rows.group_bytes) {
    V values[kTerms][kVectors], totals[kVectors];
#pragma GCC unroll 16
    for (std::size_t i = 0; i < kTerms * kVectors; ++i) {
      const std::size_t k = i / kVectors, v = i % kVectors;
      const V value = values[k][v] = load<V>(rows.from + places[k] + v * sizeof(V));
      totals[v] = k == 0 ? value * weights[0] : multiply_add(value, weights[k], totals[v]);
    }
    tilt_all<T, kApart>(totals, tilt);
#pragma GCC unroll 16
    for (std::size_t i = 0; i < kTerms * kVectors; ++i) {
      const std::size_t k = i / kVectors, v = i % kVectors;
      store(multiply_add(totals[v], shares[k], values[k][v]), rows.to + places[k] + v * sizeof(V));
    }
  }
}

template <class T, bool kApart, std::size_t kVectors>
HWY_NOINLINE void mix_block(const MixingNumbers& mixing, RowsToMix rows, std::size_t count,
                            auto term) {
  if (count == 2) return mix_short_sums<T, kApart, kVectors, 2>(mixing, rows, term);
  if (count == 4) return mix_short_sums<T, kApart, kVectors, 4>(mixing, rows, term);
  mix_long_sums<T, kApart, kVectors, 8 / kVectors>(mixing, rows, count, term);
  mix_long_sums<T, kApart, kVectors, 2>(mixing, rows, count, term);
  mix_long_sums<T, kApart, kVectors, 1>(mixing, rows, count, term);
}

template <class T>
void mix_rows(const Mixer& mixer, const RowProduct& product, Row* mixed) {
  RowsToMix rows{.from = product.input->bytes,
                 .to = mixed->bytes,
                 .groups = product.batch_rows.size() * product.group_rows.size(),
                 .group_bytes = product.inner * product.form.lines * sizeof(Row)};
  if (mixer.has_blocks() && rows.from != rows.to) {
    std::memcpy(rows.to, std::exchange(rows.from, rows.to), rows.groups * rows.group_bytes);
  }
  mixer.for_each_block(product.inner, [&](std::size_t count, auto term) {
    if (product.form.parts_apart) {
      mix_block<T, !is_real(kTypeOf<T>), 2>(mixer.numbers(), rows, count, term);
    } else {
      mix_block<T, false, kRowVectors>(mixer.numbers(), rows, count, term);
    }
  });
}

template <class T>
constexpr auto kMixMatrix = [] {
  if constexpr (kCanMix<T>) return mix_matrix<T>;
  else return nullptr;
}();

template <class T>
constexpr auto kMixRows = [] {
  if constexpr (kCanMix<T>) return mix_rows<T>;
  else return nullptr;
}();
