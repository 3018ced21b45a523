// Part of simd.cc: vectors of floats or doubles. They are the compiler's own, because the kernels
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
  if constexpr (sizeof(a[0]) == sizeof(float)) {
    return HARROW_INTRINSIC(fmadd_ps)(a, b, c);
  } else {
    return HARROW_INTRINSIC(fmadd_pd)(a, b, c);
  }
#else
  return a * b + c;
#endif
}

template <class V>
HWY_INLINE V multiply_alternate(V a, V b, V c) {
#ifdef HARROW_INTRINSIC
  if constexpr (sizeof(a[0]) == sizeof(float)) {
    return HARROW_INTRINSIC(fmaddsub_ps)(a, b, c);
  } else {
    return HARROW_INTRINSIC(fmaddsub_pd)(a, b, c);
  }
#else
  for (std::size_t place = 0; place < kNumbersIn<V>; place += 2) c[place] = -c[place];
  return a * b + c;
#endif
}

#undef HARROW_INTRINSIC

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
  using Number = std::conditional_t<kUnitBytes == sizeof(float), float, double>;
  using Numbers = Vector<Number, sizeof(V)>;
  constexpr std::size_t kUnit = kUnitBytes / sizeof(Number);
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

// A sum of squares starts from this, and is relieved of it at the end. A fused multiply-add then
// never underflows, however small the square is, and the flag speaks of the tensors alone.
template <class Real>
constexpr Real kSquaresFloor =
    std::numeric_limits<Real>::min() / std::numeric_limits<Real>::epsilon();
