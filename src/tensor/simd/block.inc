// Part of simd.cc: the sums of a *block* of groups and columns. They stay in the registers: 24 of
// the 32 with AVX-512, and 12 of the 16 with AVX2.
//
// Complex numbers stay interleaved, and (a, b) is multiplied by c + di in two real loops.
// - With four multiplications the first sums (ad, bd). The parts are exchanged once, and the second
//   goes on to add (ac, bc) to (-bd, ad).
// - With three the first sums d(a - b), which fills half as many vectors. That is copied to both
//   parts, and the second adds (a, b) times (c - d, c + d). See three.h.

constexpr std::size_t kBlockGroups = 4 / kRowVectors;
constexpr std::size_t kBlockColumns = kRowVectors == 1 ? 6 : 3;

enum class Multiplications { kOne, kThree, kFour };

// What a term does with the sum so far.
enum class Sum { kStarted, kContinued, kTurned };

// With 16 registers there is room for the factors and one value at a time.
template <Sum kSum, class V, std::size_t kColumns, std::size_t kVectors>
HWY_INLINE void add_term(V (&sums)[kColumns][kVectors], std::size_t k, auto value, auto factor) {
  constexpr bool kByValue = kRowVectors > 1;
  V values[kVectors], factors[kColumns];
#pragma GCC unroll 24
  for (std::size_t i = 0; i < kColumns * kVectors; ++i) {
    const std::size_t v = kByValue ? i / kColumns : i % kVectors;
    const std::size_t c = kByValue ? i % kColumns : i / kVectors;
    if (c == 0) values[v] = in_register(value(v, k));
    if (v == 0) factors[c] = in_register(factor(c, k));
    V& sum = sums[c][v];
    if (kSum == Sum::kStarted) sum = values[v] * factors[c];
    if (kSum == Sum::kContinued) sum = multiply_add(values[v], factors[c], sum);
    if (kSum == Sum::kTurned) sum = multiply_alternate(values[v], factors[c], swap_parts(sum));
  }
}

// Adds value(v, k) * factor(c, k) to sums[c][v], for each k below `inner`. That is a number, or a
// std::integral_constant.
template <Sum kFirst>
HWY_INLINE void add_terms(auto& sums, auto inner, auto value, auto factor) {
  std::size_t k = 0;
  if (kFirst != Sum::kContinued) {
    add_term<kFirst>(sums, k++, value, factor);
    if (k == inner) return;
  }
  if constexpr (std::is_class_v<decltype(inner)>) {
#pragma GCC unroll 4
    for (; k < decltype(inner)::value; ++k) add_term<Sum::kContinued>(sums, k, value, factor);
  } else {
    do {
      add_term<Sum::kContinued>(sums, k, value, factor);
    } while (++k != inner);
  }
}

// The rows of kGroups groups, which stay in the L1 cache while the matrix's columns go by.
template <class T, Multiplications kKind, std::size_t kGroups, class Inner>
class Groups {
 public:
  using Real = RealOf<T>;
  using V = Vector<Real>;
  static constexpr std::size_t kVectors = kGroups * kRowVectors, kHalves = (kVectors + 1) / 2;

  // Each a - b of the rows, term by term.
  using Differences = V[kKind == Multiplications::kThree ? kMostRowTermsForThree * kHalves : 1];

  HWY_INLINE Groups(const Row* rows, Inner inner, Differences& differences)
      : rows_(rows), inner_(inner), differences_(differences) {
    for (std::size_t k = 0; kKind == Multiplications::kThree && k < inner; ++k) {
#pragma GCC unroll 2
      for (std::size_t h = 0; h < kHalves; ++h) {
        differences[k * kHalves + h] = part_differences(
            value(rows, 2 * h, k), value(rows, std::min(2 * h + 1, kVectors - 1), k));
      }
    }
  }

  template <std::size_t kColumns>
  HWY_INLINE void multiply(const T* factors, const Real* shared, std::size_t stretches,
                           V (&sums)[kColumns][kVectors]) const {
    if constexpr (std::is_class_v<Inner>) {
      sum_stretch(factors, shared, 0, inner_, sums);
    } else {
      V earlier[kColumns * kVectors];
      V* const totals = opaque(earlier);
      for (std::size_t first = 0; true; --stretches) {
        const std::size_t terms = stretches == 1 ? inner_ - first : (inner_ - first) / stretches;
        sum_stretch(factors + first, shared ? shared + first : nullptr, first, terms, sums);
        if (first > 0) {
#pragma GCC unroll 24
          for (std::size_t i = 0; i < kColumns * kVectors; ++i) sums[i / kVectors][i % kVectors] += totals[i];
        }
        if (stretches == 1) return;
#pragma GCC unroll 24
        for (std::size_t i = 0; i < kColumns * kVectors; ++i) totals[i] = sums[i / kVectors][i % kVectors];
        first += terms;
      }
    }
  }

 private:
  template <std::size_t kColumns>
  HWY_INLINE void sum_stretch(const T* factors, const Real* shared, std::size_t first, auto terms,
                              V (&sums)[kColumns][kVectors]) const {
    const Real* const parts = reinterpret_cast<const Real*>(factors);
    if constexpr (kKind == Multiplications::kOne) {
      add_terms<Sum::kStarted>(sums, terms, values(first), numbers<1>(parts));
    } else if constexpr (kKind == Multiplications::kFour) {
      add_terms<Sum::kStarted>(sums, terms, values(first), numbers<2>(parts + 1));
      add_terms<Sum::kTurned>(sums, terms, values(first), numbers<2>(parts));
    } else {
      V halves[kColumns][kHalves];
      add_terms<Sum::kStarted>(halves, terms, differences(first), numbers<1>(shared));
#pragma GCC unroll 24
      for (std::size_t i = 0; i < kColumns * kVectors; ++i) {
        const std::size_t c = i / kVectors, v = i % kVectors;
        const V half = halves[c][v / 2];
        sums[c][v] = v % 2 == 0 ? in_both_parts<0>(half) : in_both_parts<1>(half);
      }
      add_terms<Sum::kContinued>(sums, terms, values(first), pairs(factors));
    }
  }

  HWY_INLINE V value(const Row* rows, std::size_t v, std::size_t k) const {
    return load<V>(rows[v / kRowVectors * inner_ + k].bytes + v % kRowVectors * sizeof(V));
  }

  HWY_INLINE auto values(std::size_t first) const {
    return [this, rows = opaque(rows_ + first)](std::size_t v, std::size_t k)
               HARROW_INLINE_LAMBDA { return value(rows, v, k); };
  }

  HWY_INLINE auto differences(std::size_t term) const {
    return [first = opaque(differences_ + term * kHalves)](std::size_t h, std::size_t k)
               HARROW_INLINE_LAMBDA { return first[k * kHalves + h]; };
  }

  template <std::size_t kStride>
  HWY_INLINE auto numbers(const Real* first) const {
    return [first, inner = inner_](std::size_t c, std::size_t k)
               HARROW_INLINE_LAMBDA { return broadcast(first[(c * inner + k) * kStride]); };
  }

  HWY_INLINE auto pairs(const T* first) const {
    return [first, inner = inner_](std::size_t c, std::size_t k)
               HARROW_INLINE_LAMBDA { return broadcast_pair(first + c * inner + k); };
  }

  const Row* rows_;
  Inner inner_;
  const V* differences_;
};

template <class V, std::size_t kColumns, std::size_t kVectors>
HWY_INLINE void write_block(const V (&sums)[kColumns][kVectors], std::byte* output,
                            const RowOffset* groups, const RowOffset* columns) {
  std::size_t offsets[kColumns];  // So that the compiler knows that no store changes them.
#pragma GCC unroll 6
  for (std::size_t c = 0; c < kColumns; ++c) offsets[c] = columns[c];
#pragma GCC unroll 4
  for (std::size_t g = 0; g < kVectors / kRowVectors; ++g) {
    std::byte* const group = opaque(output + groups[g]);
#pragma GCC unroll 6
    for (std::size_t c = 0; c < kColumns; ++c) {
      std::byte* const row = kRowVectors > 1 ? opaque(group + offsets[c]) : group + offsets[c];
#pragma GCC unroll 4
      for (std::size_t v = 0; v < kRowVectors; ++v) {
        store(sums[c][g * kRowVectors + v], row + v * sizeof(V));
      }
    }
  }
}
