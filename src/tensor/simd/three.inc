// Part of simd.cc: getting a packed matrix ready for three multiplications. three.h has the reasons.

template <class V>
using BitsOf = Vector<std::make_unsigned_t<std::remove_cvref_t<decltype((V() < V())[0])>>, sizeof(V)>;

// The first `count` numbers, and zeros after them. It reads a whole vector.
template <class V>
HWY_INLINE V load_first(const std::byte* memory, std::size_t count) {
  V places;
#pragma GCC unroll 16
  for (std::size_t place = 0; place < kNumbersIn<V>; ++place) places[place] = place;
  using Real = std::remove_cvref_t<decltype(places[0])>;
  return places < Real(count) ? load<V>(memory) : V();
}

// Each sum here counts a complex number twice, once in each of its places.
template <class Real>
bool is_well_mixed(const std::byte* matrix, std::size_t columns, std::size_t terms) {
  using V = Vector<Real>;
  const std::size_t numbers = 2 * terms;
  V all_smaller = {};
  double all_largest = 0;
  for (std::size_t column = 0; column < columns; ++column, matrix += numbers * sizeof(Real)) {
    V smaller_parts = {}, larger_parts = {}, largest = {};
    for (std::size_t done = 0; done < numbers; done += kNumbersIn<V>) {
      const std::byte* const next = matrix + done * sizeof(Real);
      const V sizes = absolute(done + kNumbersIn<V> <= numbers ? load<V>(next)
                                                               : load_first<V>(next, numbers - done));
      const V others = swap_parts(sizes), most = larger(sizes, others);
      smaller_parts += sizes < others ? sizes : others;
      larger_parts += most;
      largest = larger(largest, most);
    }
    if (reduce<true, Real>(smaller_parts * Real(1 / kLeastMixing) - larger_parts) < 0) return false;
    all_smaller += smaller_parts;
    all_largest += 2 * reduce<false, Real>(largest);
  }
  return reduce<true, Real>(all_smaller) > all_largest;
}

// Rounds the smaller part of each complex number so that the sum and the difference of its parts
// are exact. It goes to the farther neighbour with the odds that leave no bias over all seeds.
template <class Real, class V>
HWY_INLINE V with_exact_sums(V numbers, std::uint64_t seed) {
  using Bits = BitsOf<V>;
  using Limits = std::numeric_limits<Real>;
  const V own = absolute(numbers), other = swap_parts(own);
  const V sum = own + other, lost = own - (sum - other);

  const Bits exponent = Bits(V() + Limits::infinity()), sign = Bits(-V());
  const Bits random = (Bits(sum) << Limits::digits / 2) + std::remove_cvref_t<decltype(sign[0])>(seed);
  const V within_half = V((random & ~(exponent | sign)) | Bits(V() + 1)) - Real(1.5);
  const V last_place = V(Bits(sum) & exponent) * Limits::epsilon();
  const V rounded = larger(sum + (lost + within_half * last_place), other) - other;
  return (own < other) & (lost != 0) ? V(Bits(rounded) ^ (Bits(numbers) & sign)) : numbers;
}

template <class V, std::size_t... kPlaces>
HWY_INLINE auto imaginary_parts(V numbers, std::index_sequence<kPlaces...>) {
  return __builtin_shufflevector(numbers, numbers, (2 * kPlaces + 1)...);
}

// Replaces c + di by (c - d, c + d), and writes d to `shared`. Narrower vectors do the last few.
template <class Real, std::size_t kBytes = kVectorBytes>
HWY_INLINE void make_factors(std::byte* numbers, std::byte* shared, Bytes bytes, std::uint64_t seed) {
  using V = Vector<Real, kBytes>;
  V signs;
#pragma GCC unroll 16
  for (std::size_t place = 0; place < kNumbersIn<V>; ++place) signs[place] = place % 2 ? 1 : -1;
  for (; bytes >= kBytes; bytes -= kBytes, numbers += kBytes, shared += kBytes / 2) {
    const V parts = with_exact_sums<Real>(load<V>(numbers), seed);
    store(parts + signs * swap_parts(parts), numbers);
    store(imaginary_parts(parts, std::make_index_sequence<kNumbersIn<V> / 2>()), shared);
  }
  if constexpr (kNumbersIn<V> > 2) make_factors<Real, kBytes / 2>(numbers, shared, bytes, seed);
}

template <class T>
const std::byte* prepare_three(std::byte* matrix, std::size_t columns, std::size_t terms,
                               std::uint64_t seed) {
  if (is_real(kTypeOf<T>) || !is_well_mixed<RealOf<T>>(matrix, columns, terms)) return nullptr;
  const Bytes bytes = columns * terms * sizeof(T);
  make_factors<RealOf<T>>(matrix, matrix + bytes, bytes, seed);
  return matrix + bytes;
}
