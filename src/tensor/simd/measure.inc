// Part of simd.cc: the sizes of many numbers. Real and imaginary parts count alike.

// Enough separate sums that no addition waits for the one before.
constexpr std::size_t kChains = 4;

template <class V>
HWY_INLINE V larger(V a, V b) {
  return a > b ? a : b;
}

template <class V>
HWY_INLINE V absolute(V vector) {
  using Bits = decltype(vector < vector);
  return V(Bits(vector) & ~Bits(-V()));
}

// Combines all the numbers of a vector, by halves.
template <bool kAdd, class Real, std::size_t kBytes = kVectorBytes>
HWY_INLINE double reduce(Vector<Real, kBytes> vector) {
  if constexpr (kBytes == sizeof(Real)) {
    return vector[0];
  } else {
    Vector<Real, kBytes / 2> halves[2];
    std::memcpy(halves, &vector, kBytes);
    return reduce<kAdd, Real, kBytes / 2>(kAdd ? halves[0] + halves[1]
                                               : larger(halves[0], halves[1]));
  }
}

template <class Real>
class Squares {
 public:
  using V = Vector<Real>;

  HWY_INLINE Squares() {
#pragma GCC unroll 4
    for (V& sum : sums_) sum = broadcast(kSquaresFloor<Real>);
  }

  HWY_INLINE void add_product(std::size_t chain, V a, V b) {
    sums_[chain] = multiply_add(a, b, sums_[chain]);
  }

  HWY_INLINE V by_place() const {
    return (sums_[0] + sums_[1]) + (sums_[2] + sums_[3]) - Real(kChains * kSquaresFloor<Real>);
  }

  HWY_INLINE double total() const { return reduce<true, Real>(by_place()); }

 private:
  V sums_[kChains];
};

template <class Real>
Extent measure(std::span<const std::byte> elements) {
  using V = Vector<Real>;
  constexpr std::size_t kBytesAtOnce = kChains * sizeof(V);
  Squares<Real> squares;
  V largest[kChains] = {};
  alignas(V) std::byte padded[kBytesAtOnce];
  for (std::size_t done = 0; done < elements.size(); done += kBytesAtOnce) {
    hang_detection::tick();
    const std::byte* numbers = elements.data() + done;
    if (HWY_UNLIKELY(elements.size() - done < kBytesAtOnce)) {
      std::memset(padded, 0, kBytesAtOnce);
      std::memcpy(padded, numbers, elements.size() - done);
      numbers = padded;
    }
#pragma GCC unroll 4
    for (std::size_t chain = 0; chain < kChains; ++chain) {
      const V sizes = absolute(load<V>(numbers + chain * sizeof(V)));
      largest[chain] = larger(largest[chain], sizes);
      squares.add_product(chain, sizes, sizes);
    }
  }
  const V most = larger(larger(largest[0], largest[1]), larger(largest[2], largest[3]));
  return {reduce<false, Real>(most), squares.total()};
}

// Several terms at once, each with a sum of its own, since a term often has only a few rows.
template <class Real, std::size_t kLines>
WeighedRows weigh(const Row* rows, std::size_t groups, std::span<const double> weights) {
  using V = Vector<Real>;
  const V floor = broadcast(kSquaresFloor<Real>);
  V all = {}, weighted = floor;
  const std::size_t stride = weights.size() * kLines;
  const auto add_terms = [&](std::size_t first, auto count) HARROW_INLINE_LAMBDA {
    constexpr std::size_t kTerms = decltype(count)::value;
    V squares[kTerms];
#pragma GCC unroll 8
    for (V& sum : squares) sum = floor;
    const Row* row = rows + first * kLines;
    for (std::size_t group = 0; group < groups; ++group, row += stride) {
#pragma GCC unroll 8
      for (std::size_t v = 0; v < kLines * kRowVectors; ++v) {
#pragma GCC unroll 8
        for (std::size_t term = 0; term < kTerms; ++term) {
          const V some = load<V>(row[term * kLines].bytes + v * sizeof(V));
          squares[term] = multiply_add(some, some, squares[term]);
        }
      }
    }
#pragma GCC unroll 8
    for (std::size_t term = 0; term < kTerms; ++term) {
      const V own = squares[term] - floor;
      all += own;
      weighted = multiply_add(own, broadcast(static_cast<Real>(weights[first + term])), weighted);
    }
  };
  std::size_t done = 0;
  for (; done + 8 <= weights.size(); done += 8) add_terms(done, kFixed<8>);
  for (; done + 4 <= weights.size(); done += 4) add_terms(done, kFixed<4>);
  for (; done + 2 <= weights.size(); done += 2) add_terms(done, kFixed<2>);
  if (done < weights.size()) add_terms(done, kFixed<1>);
  return {reduce<true, Real>(all), reduce<true, Real>(weighted - floor)};
}

template <std::size_t kBytes = kVectorBytes>
HWY_INLINE int largest_of(Vector<std::uint16_t, kBytes> numbers) {
#ifdef __x86_64__
  if constexpr (kBytes == 16 && kVectorBytes > 16)
    return 0xffff & ~_mm_cvtsi128_si32(_mm_minpos_epu16(__m128i(~numbers)));
#endif
  if constexpr (kBytes == sizeof(std::uint16_t)) {
    return numbers[0];
  } else {
    Vector<std::uint16_t, kBytes / 2> halves[2];
    std::memcpy(halves, &numbers, kBytes);
    return largest_of<kBytes / 2>(larger(halves[0], halves[1]));
  }
}

// The high 16 bits of each double of four vectors, in no order, with their signs shifted out.
template <std::size_t... kPlaces>
HWY_INLINE Vector<std::uint16_t> exponents_of(const std::byte* first, std::size_t stride,
                                              std::index_sequence<kPlaces...>) {
  using Words = Vector<std::uint32_t>;
  using Halves = Vector<std::uint16_t>;
  const auto high_words = [&](const std::byte* pair) HARROW_INLINE_LAMBDA {
    return Words(parts_of<1>(load<Vector<float>>(pair), load<Vector<float>>(pair + stride),
                             std::make_index_sequence<kNumbersIn<Words>>()));
  };
  const Halves all =
      __builtin_shufflevector(Halves(high_words(first) >> 16), Halves(high_words(first + 2 * stride)),
                              (kPlaces + kPlaces % 2 * sizeof...(kPlaces))...);
  return all + all;
}

// These doubles, but for zeros, lie within this power of two. Rows that are too spread mostly show
// it at once, so it stops after the first few lines if they exceed `enough`.
int spread_log2(std::span<const Row> lines, int enough) {
  using Halves = Vector<std::uint16_t>;
  constexpr int kBelowExponent = 5;
  Halves most = {}, least = ~most;
  const auto include = [&](std::span<const Row> some) HARROW_INLINE_LAMBDA {
    const auto add = [&](const std::byte* first, std::size_t stride) HARROW_INLINE_LAMBDA {
      const Halves high = exponents_of(first, stride, std::make_index_sequence<kNumbersIn<Halves>>());
      const Halves below = high - 1;  // Zero becomes the largest.
      most = most > high ? most : high;
      least = least < below ? least : below;
    };
    const std::span bytes = std::as_bytes(some);
    const std::byte *next = bytes.data(), *const end = next + bytes.size();
#pragma GCC unroll 4
    for (std::size_t left = bytes.size() / (4 * kVectorBytes); left > 0; --left) {
      add(next, kVectorBytes);
      next += 4 * kVectorBytes;
    }
    for (; next != end; next += kVectorBytes) add(next, 0);
    const int top = largest_of(most), bottom = 0xffff - largest_of(~least);
    return top == 0 ? 0 : ((top - bottom) >> kBelowExponent) + 1;
  };
  if (lines.size() > 4 * kFirstScreenedLines) {
    if (const int first = include(lines.first(kFirstScreenedLines)); first > enough) return first;
    lines = lines.subspan(kFirstScreenedLines);
  }
  return include(lines);
}
