// Part of simd.cc: vectors of doubles. They are the compiler's own, because the kernels
// need fixed shuffles of any width and an alternating multiply-add, which Highway 1.0 lacks.

constexpr std::size_t kVectorBytes = HWY_TARGET == HWY_AVX3 || HWY_TARGET == HWY_AVX3_DL ? 64
                                     : HWY_TARGET == HWY_AVX2                            ? 32
                                                                                         : 16;
constexpr std::size_t kRowVectors = kRowBytes / kVectorBytes;

template <class Real, std::size_t kBytes>
struct VectorOf {
  typedef Real Type __attribute__((vector_size(kBytes)));
};

template <class Real, std::size_t kBytes = kVectorBytes>
using Vector = typename VectorOf<Real, kBytes>::Type;

template <class V>
constexpr std::size_t kNumbersIn = sizeof(V) / sizeof(V{}[0]);

template <class V>
HWY_INLINE V load(const std::byte* memory) {
  V vector;
  std::memcpy(&vector, memory, sizeof(V));
  return vector;
}

template <class V>
HWY_INLINE void store(V vector, std::byte* memory) {
  std::memcpy(memory, &vector, sizeof(V));
}

template <class Real, std::size_t... kPlaces>
HWY_INLINE Vector<Real> broadcast(Real number, std::index_sequence<kPlaces...>) {
  return Vector<Real>{(static_cast<void>(kPlaces), number)...};
}

template <class Real>
HWY_INLINE Vector<Real> broadcast(Real number) {
  return broadcast(number, std::make_index_sequence<kVectorBytes / sizeof(Real)>());
}

// Exchanges each number with its neighbour: the real part with the imaginary one.
template <class V, std::size_t... kPlaces>
HWY_INLINE V swap_parts(V vector, std::index_sequence<kPlaces...>) {
  return __builtin_shufflevector(vector, vector, (kPlaces ^ 1)...);
}

template <class V>
HWY_INLINE V swap_parts(V vector) {
  return swap_parts(vector, std::make_index_sequence<kNumbersIn<V>>());
}

// multiply_add is a * b + c. multiply_alternate is a * b - c in even places, and a * b + c in odd.
#if HWY_TARGET == HWY_AVX3 || HWY_TARGET == HWY_AVX3_DL
#define HARROW_INTRINSIC(name) _mm512_##name
#elif HWY_TARGET == HWY_AVX2
#define HARROW_INTRINSIC(name) _mm256_##name
#endif

template <class V>
HWY_INLINE V multiply_add(V a, V b, V c) {
#ifdef HARROW_INTRINSIC
  return HARROW_INTRINSIC(fmadd_pd)(a, b, c);
#else
  return a * b + c;
#endif
}

template <class V>
HWY_INLINE V multiply_alternate(V a, V b, V c) {
#ifdef HARROW_INTRINSIC
  return HARROW_INTRINSIC(fmaddsub_pd)(a, b, c);
#else
  for (std::size_t place = 0; place < kNumbersIn<V>; place += 2) c[place] = -c[place];
  return a * b + c;
#endif
}

// A complex number's two parts, again and again.
template <class Real>
HWY_INLINE Vector<Real> broadcast_pair(const std::complex<Real>* pair) {
  const auto* const bytes = reinterpret_cast<const std::byte*>(pair);
#if HWY_TARGET == HWY_AVX3 || HWY_TARGET == HWY_AVX3_DL
  return _mm512_broadcast_f64x2(load<__m128d>(bytes));
#elif HWY_TARGET == HWY_AVX2
  return _mm256_broadcast_pd(reinterpret_cast<const __m128d*>(bytes));
#else
  return load<Vector<Real>>(bytes);
#endif
}

// Stores to aligned memory, past the caches.
template <class V>
HWY_INLINE void stream(V vector, std::byte* memory) {
#ifdef HARROW_INTRINSIC
  HARROW_INTRINSIC(stream_pd)(reinterpret_cast<double*>(memory), Vector<double>(vector));
#else
  store(vector, memory);
#endif
}

#undef HARROW_INTRINSIC

HWY_INLINE Vector<double> load_doubles(const double* first) {
  return load<Vector<double>>(reinterpret_cast<const std::byte*>(first));
}

// Left to itself, the compiler would load the vector again for each use.
template <class V>
HWY_INLINE V in_register(V vector) {
#if HWY_ARCH_X86_64
  asm("" : "+v"(vector));
#endif
  return vector;
}

// Hides what the pointer is. Otherwise the compiler keeps what it loaded, or the addresses that it
// worked out, from one loop to the next, and spills them.
template <class T>
HWY_INLINE T* opaque(T* pointer) {
  asm volatile("" : "+r"(pointer));
  return pointer;
}

template <std::size_t kNumber>
constexpr std::integral_constant<std::size_t, kNumber> kFixed;

// One part of each complex number in two vectors. Each 16 bytes have those of `a` and then those of
// `b` from the same 16 bytes, since shuffles within them are the cheapest.
template <std::size_t kPart, class V, std::size_t... kPlaces>
HWY_INLINE V parts_of(V a, V b, std::index_sequence<kPlaces...>) {
  constexpr std::size_t kAll = 16 / sizeof(a[0]), kHalf = kAll / 2;
  return __builtin_shufflevector(
      a, b,
      (kPlaces / kAll * kAll + kPlaces % kHalf * 2 + kPart + (kPlaces & kHalf ? sizeof...(kPlaces) : 0))...);
}

// The real parts less the imaginary parts, in that order.
template <class V>
HWY_INLINE V part_differences(V a, V b) {
  constexpr std::make_index_sequence<kNumbersIn<V>> kPlaces;
  return parts_of<0>(a, b, kPlaces) - parts_of<1>(a, b, kPlaces);
}

// The way back: each number that came from the first or the second vector, in both its parts.
template <std::size_t kWhich, class V, std::size_t... kPlaces>
HWY_INLINE V in_both_parts(V vector, std::index_sequence<kPlaces...>) {
  constexpr std::size_t kAll = 16 / sizeof(vector[0]);
  return __builtin_shufflevector(vector, vector,
                                 (kPlaces / kAll * kAll + kWhich * kAll / 2 + kPlaces % kAll / 2)...);
}

template <std::size_t kWhich, class V>
HWY_INLINE V in_both_parts(V vector) {
  return in_both_parts<kWhich>(vector, std::make_index_sequence<kNumbersIn<V>>());
}

// Takes turns between two vectors, kUnit numbers at a time, starting kFirst numbers into both. With
// units of one and a start of zero, abcd and ABCD give aAcC.
template <std::size_t kUnit, std::size_t kFirst, class V, std::size_t... kPlaces>
HWY_INLINE V alternate(V a, V b, std::index_sequence<kPlaces...>) {
  return __builtin_shufflevector(
      a, b, (kFirst + (kPlaces & kUnit ? kPlaces - kUnit + sizeof...(kPlaces) : kPlaces))...);
}

// Transposes the square whose lines are the vectors, in log2(kSide) rounds. The round for a
// distance d exchanges the two off-diagonal quarters of each square of side 2d.
template <std::size_t kDistance = 1, class V, std::size_t kSide>
HWY_INLINE void transpose(V (&lines)[kSide]) {
  constexpr std::size_t kUnitBytes = kDistance * sizeof(V) / kSide;
  using Numbers = Vector<double, sizeof(V)>;
  constexpr std::size_t kUnit = kUnitBytes / sizeof(double);
  constexpr std::make_index_sequence<kNumbersIn<Numbers>> kPlaces;
#pragma GCC unroll 16
  for (std::size_t i = 0; i < kSide; ++i) {
    if (i & kDistance) continue;
    const Numbers a = Numbers(lines[i]), b = Numbers(lines[i + kDistance]);
    lines[i] = V(alternate<kUnit, 0>(a, b, kPlaces));
    lines[i + kDistance] = V(alternate<kUnit, kUnit>(a, b, kPlaces));
  }
  if constexpr (2 * kDistance < kSide) transpose<2 * kDistance>(lines);
}

// Of the two plain vectors that a row stands for, the first or the second.
template <std::size_t kWhich, class V, std::size_t... kPlaces>
HWY_INLINE V interleaved(V real, V imaginary, std::index_sequence<kPlaces...>) {
  constexpr std::size_t kAll = 16 / sizeof(real[0]);
  return __builtin_shufflevector(real, imaginary,
                                 (kPlaces / kAll * kAll + kWhich * kAll / 2 + kPlaces % kAll / 2 +
                                  kPlaces % 2 * sizeof...(kPlaces))...);
}

// Reads and writes a row as plain vectors, whether or not its parts are apart.
template <class Real, bool kApart>
struct TileRow {
  using V = Vector<Real>;
  static constexpr std::size_t kVectors = kApart ? 2 : kRowVectors;
  static constexpr std::make_index_sequence<kNumbersIn<V>> kPlaces{};

  HWY_INLINE static V get(const std::byte* row, std::size_t v) {
    if (!kApart) return load<V>(row + v * sizeof(V));
    const V real = load<V>(row), imaginary = load<V>(row + sizeof(V));
    return v == 0 ? interleaved<0>(real, imaginary, kPlaces)
                  : interleaved<1>(real, imaginary, kPlaces);
  }

  HWY_INLINE static void set(std::byte* row, const V (&plain)[kVectors]) {
    if constexpr (kApart) {
      store(parts_of<0>(plain[0], plain[1], kPlaces), row);
      store(parts_of<1>(plain[0], plain[1], kPlaces), row + sizeof(V));
    } else {
#pragma GCC unroll 4
      for (std::size_t v = 0; v < kVectors; ++v) store(plain[v], row + v * sizeof(V));
    }
  }
};
