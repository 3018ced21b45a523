// Part of step_kernel.cc: the sums of a few groups and a few columns, which stay in the registers
// while their terms go by.

// Beside the sums, the registers hold some terms of each group, a factor, and what lifting needs.
constexpr bool block_fits(Sums sums, std::size_t groups, std::size_t columns, std::size_t terms) {
  const std::size_t values = sums == Sums::kTurned ? 2 * terms : terms;
  const std::size_t others = sums == Sums::kPlain ? 1 : sums == Sums::kLifted ? 3 : 4;
  return groups * kRowVectors * (columns + values) + others <= (kRowVectors == 1 ? 32 : 16);
}

constexpr std::size_t most_groups(Sums sums, std::size_t columns, std::size_t terms) {
  std::size_t groups = 4;
  while (groups > 1 && !block_fits(sums, groups, columns, terms)) --groups;
  return groups;
}

constexpr std::size_t most_columns(Sums sums) {
  std::size_t columns = 6;
  while (columns > 1 && !block_fits(sums, kRowVectors == 1 ? 4 : 1, columns, 1)) --columns;
  return columns;
}

// With more, too few sums would be under way at once.
constexpr std::size_t most_held_terms(Sums sums) {
  std::size_t terms = kRowVectors == 1 ? 8 : 4;
  while (terms > 1 && !block_fits(sums, kRowVectors == 1 ? 3 : 1, 1, terms)) --terms;
  return terms;
}

// A short sum's kHeld terms are loaded once, for all columns. With zero they are loaded as needed.
template <class T, Sums kSums, std::size_t kGroups, std::size_t kColumns, std::size_t kHeld>
class SumBlock {
 public:
  using Real = RealOf<T>;
  using V = Vector<Real>;
  static constexpr std::size_t kParts = sizeof(T) / sizeof(Real), kVectors = kGroups * kRowVectors;
  using Totals = V[kColumns][kVectors];

  HWY_INLINE SumBlock(const Row* rows, const RowNumber* sources, std::size_t terms,
                      const std::byte* factors)
      : rows_(rows),
        sources_(sources),
        terms_(terms),
        factors_(reinterpret_cast<const Real*>(factors)) {
    if constexpr (kHeld > 0) {
#pragma GCC unroll 32
      for (std::size_t i = 0; i < kHeld * kVectors; ++i)
        held_[i] = read(i / kVectors, i % kVectors);
    }
  }

  HWY_INLINE void next_columns() { factors_ += kColumns * terms_ * kParts; }

  // The products by the factors' imaginary parts come first, and are then multiplied by i.
  HWY_INLINE void write_plain(std::size_t stretches, Row* output, std::size_t columns) const {
    std::size_t first = 0;
    do {
      const std::size_t end = stretches == 1 ? terms_ : first + divide(terms_ - first, stretches);
      Totals sums;
      const auto add_later_terms = [&](std::size_t part) HARROW_INLINE_LAMBDA {
        for_terms(first + 1, end, [&](std::size_t k) HARROW_INLINE_LAMBDA {
          take(k, part, sums, [](V sum, V value, V factor) HARROW_INLINE_LAMBDA {
            return multiply_add(value, factor, sum);
          });
        });
      };
      take(first, kParts - 1, sums,
           [](V, V value, V factor) HARROW_INLINE_LAMBDA { return value * factor; });
      add_later_terms(kParts - 1);
      if constexpr (kParts == 2) {
        take(first, 0, sums, [](V sum, V value, V factor) HARROW_INLINE_LAMBDA {
          return multiply_alternate(value, factor, swap_parts(sum));
        });
        add_later_terms(0);
      }
      if (first > 0) {
        for_each(sums, output, columns,
                 [](V& sum, std::byte* place) HARROW_INLINE_LAMBDA { sum += load<V>(place); });
      }
      for_each(sums, output, columns,
               [](V& sum, std::byte* place) HARROW_INLINE_LAMBDA { store(sum, place); });
      first = end;
    } while (--stretches > 0);
  }

  HWY_INLINE void write_lifted(const Lift::Block lift, Row* output, std::size_t columns) const {
    Totals sums;
    if constexpr (kSums == Sums::kTurned) {
      const double* share = lift.shares + terms_ - 1;
      take_turned<true>(0, load_doubles(share), sums);
      for_terms(1, terms_, [&](std::size_t k) HARROW_INLINE_LAMBDA {
        take_turned<false>(k, load_doubles(--share), sums);
      });
    } else {
      const double* share = lift.shares + kParts * terms_;
      // The sums of the imaginary factors change lanes below.
      const auto next_share = [&](std::size_t part) HARROW_INLINE_LAMBDA {
        const V own = load_doubles(--share);
        return part == 0 ? own : swap_parts(own);
      };
      const auto add_terms = [&](std::size_t first, std::size_t part) HARROW_INLINE_LAMBDA {
        for_terms(first, terms_, [&](std::size_t k) HARROW_INLINE_LAMBDA {
          take(k, part, sums,
               [own = next_share(part)](V sum, V value, V factor) HARROW_INLINE_LAMBDA {
                 return multiply_add(multiply_add(value, factor, sum), own, sum);
               });
        });
      };
      take(0, kParts - 1, sums,
           [own = next_share(kParts - 1)](V, V value, V factor)
               HARROW_INLINE_LAMBDA { return value * (factor * own); });
      add_terms(1, kParts - 1);
      if constexpr (kParts == 2) {
        for_each(sums, output, columns, [](V& sum, std::byte*) HARROW_INLINE_LAMBDA {
          sum = multiply_alternate(V(), V(), swap_parts(sum));
        });
        add_terms(0, 0);
      }
    }
    const V scale = load_doubles(lift.scales());
    std::size_t vector = 0;
    for_each(sums, output, columns, [&](V& sum, std::byte* place) HARROW_INLINE_LAMBDA {
      store(sum * (scale + load_doubles(lift.nudges(vector++))), place);
    });
  }

 private:
  static HWY_INLINE void for_terms(std::size_t first, std::size_t end, const auto& visit) {
    if constexpr (kHeld > 0) {
#pragma GCC unroll 8
      for (std::size_t k = first; k < end; ++k) visit(k);
    } else {
      for (std::size_t k = first; k < end; ++k) visit(k);
    }
  }

  // A stretch's length. Dividing 32 bits is far quicker.
  static HWY_INLINE std::uint32_t divide(std::uint32_t terms, std::uint32_t stretches) {
    return stretches == 2 ? terms / 2 : terms / stretches;
  }

  HWY_INLINE V read(std::size_t k, std::size_t v) const {
    const Row& row = rows_[sources_[v / kRowVectors * terms_ + k]];
    return in_register(load<V>(row.bytes + v % kRowVectors * sizeof(V)));
  }

  HWY_INLINE V value(std::size_t k, std::size_t v) const {
    if constexpr (kHeld > 0) return held_[k * kVectors + v];
    return read(k, v);
  }

  HWY_INLINE V factor(std::size_t column, std::size_t k, std::size_t part) const {
    return broadcast(factors_[(column * terms_ + k) * kParts + part]);
  }

  // Each sum becomes next(sum, value, factor), for one part of one term's factors.
  HWY_INLINE void take(std::size_t k, std::size_t part, Totals& sums, const auto& next) const {
    V values[kVectors];
#pragma GCC unroll 16
    for (std::size_t v = 0; v < kVectors; ++v) values[v] = value(k, v);
#pragma GCC unroll 8
    for (std::size_t c = 0; c < kColumns; ++c) {
      const V own = factor(c, k, part);
#pragma GCC unroll 16
      for (std::size_t v = 0; v < kVectors; ++v) sums[c][v] = next(sums[c][v], values[v], own);
    }
  }

  // Both real products of a complex term go into one t. Its real part changes its sign twice.
  template <bool kIsFirst>
  HWY_INLINE void take_turned(std::size_t k, V share, Totals& sums) const {
    V values[kVectors], swapped[kVectors];
#pragma GCC unroll 16
    for (std::size_t v = 0; v < kVectors; ++v) swapped[v] = swap_parts(values[v] = value(k, v));
#pragma GCC unroll 8
    for (std::size_t c = 0; c < kColumns; ++c) {
      const V real = factor(c, k, 0), imaginary = factor(c, k, 1);
#pragma GCC unroll 16
      for (std::size_t v = 0; v < kVectors; ++v) {
        V& sum = sums[c][v];
        const V half =
            kIsFirst ? swapped[v] * imaginary : multiply_alternate(swapped[v], imaginary, sum);
        const V whole = multiply_alternate(values[v], real, half);
        sum = kIsFirst ? whole * share : multiply_add(whole, share, sum);
      }
    }
  }

  // Calls visit(sum, its place in the output).
  static HWY_INLINE void for_each(Totals& sums, Row* output, std::size_t columns,
                                  const auto& visit) {
#pragma GCC unroll 16
    for (std::size_t v = 0; v < kVectors; ++v) {
      if (v % kRowVectors == 0) output = opaque(v == 0 ? output : output + columns);
#pragma GCC unroll 8
      for (std::size_t c = 0; c < kColumns; ++c)
        visit(sums[c][v], output[c].bytes + v % kRowVectors * sizeof(V));
    }
  }

  const Row* rows_;
  const RowNumber* sources_;
  std::size_t terms_;
  const Real* factors_;
  V held_[std::max<std::size_t>(kHeld * kVectors, 1)];
};
