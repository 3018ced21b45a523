// Part of tile_moves.cc: a product with so few terms that a group's rows stay in the registers.
//
// It reads them through their table, where the general kernel needs a copy, and costs far less to
// call. It adds the same terms in the same order, and leaves every sum that needs care to that kernel.

// Whether any lane's terms may be lopsided. Zeros count as small, so it errs towards yes.
template <class T, class V, std::size_t kGroups, std::size_t kTerms>
HWY_INLINE bool may_be_lopsided(const V (&values)[kGroups][kTerms], RealOf<T> ratio) {
  V excess = {};
#pragma GCC unroll 4
  for (const auto& terms : values) {
    V most = summation::sizes(terms[0]), least = most;
#pragma GCC unroll 16
    for (std::size_t k = 1; k < kTerms; ++k) {
      const V size = summation::sizes(terms[k]);
      most = summation::most_of(most, size);
      least = least < size ? least : size;
    }
    if (!is_real(kTypeOf<T>)) most = summation::most_of(most, swap_parts(most));
    excess = least * ratio < most ? most : excess;
  }
  namespace hn = hwy::HWY_NAMESPACE;
  const hn::CappedTag<RealOf<T>, kNumbersIn<V>> tag;
  bool found = false;
  for (std::size_t i = 0; i < kNumbersIn<V>; i += hn::Lanes(tag)) {
    found |= !hn::AllTrue(tag, hn::LoadU(tag, reinterpret_cast<const RealOf<T>*>(&excess) + i) == hn::Zero(tag));
  }
  return found;
}

template <class T, std::size_t kTerms, std::size_t kGroups, bool kLifted>
HWY_INLINE bool multiply_groups(const ShortProduct& product, RealOf<T> ratio) {
  using V = Vector<RealOf<T>>;
  constexpr std::size_t kParts = sizeof(T) / sizeof(RealOf<T>);
  for (std::size_t at = 0; at < sizeof(Row); at += sizeof(V)) {
    V values[kGroups][kTerms];
#pragma GCC unroll 24
    for (std::size_t i = 0; i < kGroups * kTerms; ++i) {
      values[i / kTerms][i % kTerms] = load<V>(product.rows[product.sources[i]].bytes + at);
    }
    if (ratio != 0 && may_be_lopsided<T>(values, ratio)) return false;
    const auto* factors = reinterpret_cast<const RealOf<T>*>(product.matrix);
    for (std::size_t c = 0; c < product.columns; ++c, factors += kTerms * kParts) {
      V sums[kGroups];
#pragma GCC unroll 48
      for (std::size_t i = 0; i < kParts * kTerms * kGroups; ++i) {
        const std::size_t g = i % kGroups, k = i / kGroups % kTerms, round = i / kGroups / kTerms;
        const V factor = broadcast(factors[k * kParts + kParts - 1 - round]);
        if constexpr (kLifted) {
          const V share = broadcast(product.lift->shares()[(kParts - round) * kTerms - 1 - k]);
          if (k == 0 && round == 1) sums[g] = multiply_alternate(V(), V(), swap_parts(sums[g]));
          sums[g] = k + round == 0 ? values[g][k] * (factor * share)
                                   : multiply_add(multiply_add(values[g][k], factor, sums[g]), share, sums[g]);
          continue;
        }
        sums[g] = k > 0        ? multiply_add(values[g][k], factor, sums[g])
                  : round == 0 ? values[g][k] * factor
                               : multiply_alternate(values[g][k], factor, swap_parts(sums[g]));
      }
#pragma GCC unroll 4
      for (std::size_t g = 0; g < kGroups; ++g) {
        if constexpr (kLifted) sums[g] *= product.lift->scale();
        store(sums[g], product.output[g * product.columns + c].bytes + at);
      }
    }
  }
  return true;
}

template <class T, std::size_t kTerms, bool kLifted = false>
std::size_t multiply_short(const ShortProduct& given, const Dither& dither) {
  if constexpr (!kLifted && HWY_NATIVE_FMA && !is_single(kTypeOf<T>)) {
    if (given.lift) return multiply_short<T, kTerms, true>(given, dither);
  }
  const summation::Lopsidedness lopsided(dither);
  const RealOf<T> ratio = given.is_screened && lopsided.matters<T>(kTerms) ? lopsided.ratio : 0;
  // A copy, so that the compiler knows that no store changes it.
  ShortProduct left = given;
  const auto take = [&]<std::size_t kGroups>() __attribute__((always_inline)) {
    while (left.groups >= kGroups && multiply_groups<T, kTerms, kGroups, kLifted>(left, ratio)) {
      left.groups -= kGroups;
      left.sources += kGroups * kTerms;
      left.output += kGroups * left.columns;
    }
  };
  constexpr std::size_t kAtOnce = std::min<std::size_t>((kRowVectors == 1 ? 24 : 12) / kTerms, 4);
  if constexpr (kAtOnce > 1) take.template operator()<kAtOnce>();
  take.template operator()<1>();
  return given.groups - left.groups;
}

template <class T, std::size_t... kTerms>
constexpr auto list_short_products(std::index_sequence<kTerms...>) {
  return std::array{&multiply_short<T, kTerms + 1>...};
}
