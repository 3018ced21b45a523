// Part of simd.cc and tile_moves.cc: mixing the terms of a sum (tensor/mixer.h).

template <class T>
constexpr bool kCanMix = HWY_NATIVE_FMA && !is_single(kTypeOf<T>);

// What to add to each row, before its share: from w . x, of plain rows.
template <class T, class V>
HWY_INLINE V tilted(V total, V tilt) {
  if (is_real(kTypeOf<T>)) return total;
  return multiply_alternate(V() + 1, total, swap_parts(total) * tilt);
}

// The terms of one vector of lanes, in registers.
template <class T, class V, std::size_t kTerms>
HWY_INLINE void mix_values(const MixingNumbers& mixing, V (&values)[kTerms]) {
  V total = values[0] * broadcast(mixing.weights()[0]);
#pragma GCC unroll 16
  for (std::size_t k = 1; k < kTerms; ++k) {
    total = multiply_add(values[k], broadcast(mixing.weights()[k]), total);
  }
  total = tilted<T>(total, broadcast(mixing.tilt()));
#pragma GCC unroll 16
  for (std::size_t k = 0; k < kTerms; ++k) {
    values[k] = multiply_add(total, broadcast(mixing.shares()[k]), values[k]);
  }
}
