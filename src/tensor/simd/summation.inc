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

// Random numbers for the sums from place `first` on, whatever the vector's width. They are uniform
// within half the last place of 1, and come two vectors at a time.
template <class V>
class Draws {
 public:
  HARROW_INLINE Draws(const Dither& dither, std::uint64_t first) {
#pragma GCC unroll 16
    for (std::uint32_t i = 0; i < kCount<Words>; ++i) next_[i] = place_of_word(i) * kStep;
    next_ += static_cast<std::uint32_t>(dither.seed + first * kStep);
  }

  // Not std::pair: its constructor lacks the kernel's instruction set, and under the sanitizers
  // g++ 12 crashes on it.
  struct Two {
    V first, second;
  };

  HARROW_INLINE Two next_two() {
    const Words words = (next_ ^ (next_ >> 15)) * 0x85ebca6bu;
    next_ += static_cast<std::uint32_t>(kCount<Words> * kStep);
    constexpr std::make_index_sequence<kCount<Words>> kAll;
    return {numbers_of<0>(words, kAll), numbers_of<1>(words, kAll)};
  }

 private:
  using Words = Numbers<std::uint32_t, sizeof(V)>;
  static constexpr std::uint32_t kStep = 0x9e3779b1;

  // Each 16 bytes have words for the same 16 bytes of both vectors: such shuffles are the cheapest.
  static constexpr std::uint32_t kTogether = std::min<std::size_t>(kCount<V>, 2);
  static constexpr std::uint32_t place_of_word(std::uint32_t i) {
    return i / (2 * kTogether) * kTogether + i % kTogether + i / kTogether % 2 * kCount<V>;
  }

  // A word becomes the low half of 2^-32, whose last place is 2^-84.
  template <std::size_t kWhich, std::size_t... kPlaces>
  HARROW_INLINE static V numbers_of(Words words, std::index_sequence<kPlaces...>) {
    constexpr auto kHigh = static_cast<std::uint32_t>(std::bit_cast<std::uint64_t>(0x1p-32) >> 32);
    const Words both = __builtin_shufflevector(
        words, Words() + kHigh,
        (kPlaces / (2 * kTogether) * 2 * kTogether + kWhich * kTogether + kPlaces / 2 % kTogether +
         kPlaces % 2 * sizeof...(kPlaces))...);
    return V(both) - (0x1p-32 + 0x1p-53);
  }

  Words next_;
};

template <class V>
HARROW_INLINE V draw(const Dither& dither, std::uint64_t first) {
  return Draws<V>(dither, first).next_two().first;
}

// The power of two that each number's size is, or lies just above. It is 0 for a subnormal one.
template <class V>
HARROW_INLINE V binade(V numbers) {
  return V(Bits<V>(numbers) & Bits<V>(V() + std::numeric_limits<double>::infinity()));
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
HARROW_INLINE V add_without_bias(V a, V b, const Dither& dither, V drawn) {
  const V sum = a + b;
  if (dither.role == Role::kEnclosure) return sum;
  const V lost = lost_from(sum, a, b);
  V size = binade(sum);
  if (dither.checks()) {
    size = most_of(size, most_of(binade(a), binade(b)));
    size = a == 0 ? V() : b == 0 ? V() : size;
  } else {
    size = binade(lost) == 0 ? V() : size;  // So the dither cannot underflow either.
  }
  return sum + (lost + drawn * size);
}

// The same for a + (b + c). A check rounds only once, and moves the result by a fraction of the
// last place of the largest term, so it sees what the answer lost in either addition.
template <class V>
HARROW_INLINE V add_without_bias(V a, V b, V c, const Dither& dither, V drawn) {
  const V term = b + c;
  if (!dither.checks()) return add_without_bias(a, term, dither, drawn);
  const V sum = a + term;
  const V size = most_of(most_of(binade(b), binade(c)), most_of(binade(a), binade(sum)));
  return sum + ((lost_from(term, b, c) + lost_from(sum, a, term)) + drawn * size);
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
    return plain + (lost + draw<V>(dither, first) * binade(most));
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
