// Part of every kernel: sums that drop no small terms, and their dither (tensor/dither.h).
// V is one of the compiler's vectors, of any width. Each of its numbers has a sum of its own.

namespace summation {

#define HARROW_INLINE [[gnu::always_inline]] inline

template <class Number, std::size_t kBytes>
struct VectorOf {
  typedef Number Type __attribute__((vector_size(kBytes)));
};

template <class Number, std::size_t kBytes>
using Numbers = typename VectorOf<Number, kBytes>::Type;

template <class V>
using NumberOf = std::remove_cvref_t<decltype(V()[0])>;

template <class V>
using Bits = Numbers<std::make_unsigned_t<NumberOf<decltype(V() < V())>>, sizeof(V)>;

template <class V>
constexpr std::size_t kCount = sizeof(V) / sizeof(NumberOf<V>);

template <class V>
HARROW_INLINE V sizes(V numbers) {
  return V(Bits<V>(numbers) & ~Bits<V>(-V()));
}

template <class V>
HARROW_INLINE V most_of(V a, V b) {
  return a > b ? a : b;
}

// The first `count` numbers, and zeros after them.
template <class V>
HARROW_INLINE V read(const void* memory, std::size_t count = kCount<V>) {
  V numbers = {};
  if (count >= kCount<V>) {
    std::memcpy(&numbers, memory, sizeof(V));
  } else {
    std::memcpy(&numbers, memory, count * sizeof(NumberOf<V>));
  }
  return numbers;
}

// Uniform in [-0.5, 0.5), for the numbers from place `first` on, whatever the vector's width.
template <class V>
HARROW_INLINE V draw(const Dither& dither, std::uint64_t first) {
  using Words = Numbers<std::uint32_t, sizeof(V)>;
  using Real = NumberOf<V>;
  constexpr std::uint32_t kStep = 0x9e3779b1;
  Words words;
#pragma GCC unroll 16
  for (std::uint32_t i = 0; i < kCount<Words>; ++i) words[i] = i * kStep;
  words += static_cast<std::uint32_t>(dither.seed + first * (sizeof(Real) / 4) * kStep);
  words = (words ^ (words >> 15)) * 0x85ebca6bu;
  constexpr int kOtherBits = 8 * sizeof(Real) + 1 - std::numeric_limits<Real>::digits;
  return V((Bits<V>(words) >> kOtherBits) | Bits<V>(V() + 1)) - Real(1.5);
}

// Of numbers of these sizes, in the run's precision.
template <class V>
HARROW_INLINE V last_place(V size) {
  using Limits = std::numeric_limits<NumberOf<V>>;
  return V(Bits<V>(size) & Bits<V>(V() + Limits::infinity())) * Limits::epsilon();
}

// Exactly what rounding took from `sum`, which is a + b (Knuth's TwoSum).
template <class V>
HARROW_INLINE V lost_from(V sum, V a, V b) {
  const V kept_of_b = sum - a;
  return (a - (sum - kept_of_b)) + (b - kept_of_b);
}

// a + b, as one of many additions to one sum. It is off by less than a last place and has no bias,
// and in the answer an exact sum stays exact.
template <class V>
HARROW_INLINE V add_without_bias(V a, V b, const Dither& dither, std::uint64_t first) {
  using Real = NumberOf<V>;
  const V sum = a + b;
  if (dither.role == Role::kEnclosure) return sum;
  const V lost = lost_from(sum, a, b);
  V size = sizes(sum);
  if (dither.checks()) {
    size = most_of(size, most_of(sizes(a), sizes(b)));
    size = a == 0 ? V() : b == 0 ? V() : size;
  } else {
    constexpr Real kLeast = 0x1p-900;  // Lest the dither underflow.
    size = lost == 0 ? V() : size < kLeast ? V() : size;
  }
  return sum + (lost + draw<V>(dither, first) * last_place(size));
}

// a + b, as the last addition of a sum.
template <class V>
HARROW_INLINE V add_last(V a, V b, const Dither& dither, std::uint64_t first) {
  const V sum = a + b;
  if (!dither.checks()) return sum;
  const V lost = sizeof(NumberOf<V>) == sizeof(double) ? lost_from(sum, a, b) : V();
  return sum + (lost + draw<V>(dither, first) * last_place(most_of(sizes(a), sizes(b))));
}

template <class V>
struct CompensatedSum {
  HARROW_INLINE void add(V term) {
    const V next = plain + term;
    lost += lost_from(next, plain, term);
    plain = next;
    most = most_of(most, sizes(term));
  }

  HARROW_INLINE void add(const CompensatedSum& other) {
    add(other.plain);
    lost += other.lost;
    most = most_of(most, other.most);
  }

  HARROW_INLINE V total(const Dither& dither, std::uint64_t first) const {
    if (dither.role == Role::kEnclosure) return plain;
    if (!dither.checks()) return plain + lost;
    return plain + (lost + draw<V>(dither, first) * last_place(most));
  }

  V plain = {}, lost = {}, most = {};
};

template <std::size_t kDistance, class V, std::size_t... kPlaces>
HARROW_INLINE V exchanged(V numbers, std::index_sequence<kPlaces...>) {
  return __builtin_shufflevector(numbers, numbers, ((kPlaces ^ kDistance) % kCount<V>)...);
}

// Gives each place the largest, or the sum, of its group of kTogether.
template <std::size_t kTogether, bool kAdd, class V>
HARROW_INLINE V among(V numbers) {
  if constexpr (kTogether > 1) {
    const V others = exchanged<kTogether / 2>(numbers, std::make_index_sequence<kCount<V>>());
    return among<kTogether / 2, kAdd>(kAdd ? numbers + others : most_of(numbers, others));
  }
  return numbers;
}

// The least share of the largest that a number other than zero has, among vectors that lie `stride`
// bytes apart, as a count of halvings that is rounded up. Each kTogether neighbouring places are
// compared with each other, and the worst such group counts.
template <class V, std::size_t kTogether>
HARROW_INLINE int spread_log2(const void* first, std::size_t stride, std::size_t vectors,
                              std::size_t in_last = kCount<V>) {
  using Limits = std::numeric_limits<NumberOf<V>>;
  const auto* const bytes = static_cast<const std::byte*>(first);
  V most = sizes(read<V>(bytes + (vectors - 1) * stride, in_last));
  V least = most == 0 ? V() + Limits::max() : most;
#pragma GCC unroll 4
  for (std::size_t k = 0; k + 1 < vectors; ++k) {
    const V size = sizes(read<V>(bytes + k * stride));
    const V counted = size == 0 ? V() + Limits::max() : size;
    most = most_of(most, size);
    least = least < counted ? least : counted;
  }
  most = among<kTogether, false>(most);
  const Bits<V> apart = Bits<V>(most) - Bits<V>(least < most ? least : most);
  return (among<kCount<V>, false>(apart)[0] >> (Limits::digits - 1)) + 1;
}

// The fast kernels add their terms plainly, unless a factor is *lopsided*: more than `allowed` of
// its numbers are smaller than its largest by `ratio`, and are not zero. See kPlainTerms.
struct Lopsidedness {
  HARROW_INLINE explicit Lopsidedness(const Dither& dither)
      : terms_at_once(dither.checks() ? 1 : kPlainTerms),
        allowed(dither.checks() ? 0 : (kPlainTerms - 1) / 2),
        ratio(dither.checks() ? kLopsidedInChecks : kLopsided),
        applies(dither.role == Role::kAnswer ||
                (dither.role == Role::kDoubleCheck && dither.small_terms != SmallTerms::kIgnored)) {}

  // To a check even one complex product is a sum, whose smaller term must not be dropped.
  template <class T>
  HARROW_INLINE bool matters(std::size_t terms) const {
    if (terms_at_once == 1 && !is_real(kTypeOf<T>)) terms *= 2;
    return applies && terms > terms_at_once;
  }

  // Of vectors that lie `stride` bytes apart. Each kTogether neighbouring places are one factor.
  template <class V, std::size_t kTogether>
  HARROW_INLINE bool in_any_lane(const void* first, std::size_t stride, std::size_t vectors,
                                 std::size_t in_last = kCount<V>) const {
    using Real = NumberOf<V>;
    const auto* const bytes = static_cast<const std::byte*>(first);
    const V last = sizes(read<V>(bytes + (vectors - 1) * stride, in_last));
    V most = last, least = last == 0 ? V() + std::numeric_limits<Real>::max() / Real(ratio) : last;
#pragma GCC unroll 4
    for (std::size_t k = 0; k + 1 < vectors; ++k) {
      const V size = sizes(read<V>(bytes + k * stride));
      most = most_of(most, size);
      least = least < size ? least : size;
    }
    most = among<kTogether, false>(most);
    if (!any(least * Real(ratio) < most ? V() + 1 : V())) return false;

    V count = {};
    for (std::size_t k = 0; k < vectors; ++k) {
      const V size = k + 1 == vectors ? last : sizes(read<V>(bytes + k * stride));
      count += size == 0 ? V() : size * Real(ratio) < most ? V() + 1 : V();
    }
    return any(among<kTogether, true>(count) > Real(allowed) ? V() + 1 : V());
  }

  // Of consecutive numbers.
  template <class V>
  HARROW_INLINE bool in(const void* first, std::size_t count) const {
    const std::size_t vectors = divide_up(count, kCount<V>);
    return in_any_lane<V, kCount<V>>(first, sizeof(V), vectors, count - (vectors - 1) * kCount<V>);
  }

  std::size_t terms_at_once, allowed;
  double ratio;
  bool applies;

 private:
  template <class V>
  HARROW_INLINE static bool any(V flags) {
    return among<kCount<V>, false>(flags)[0] != 0;
  }
};

#undef HARROW_INLINE

}  // namespace summation
