#include "tensor/wide/kernel.h"

#include <algorithm>
#include <cstring>

#include "base/hang_detection/tick.h"
#include "tensor/dither.h"

// Highway includes this file again for each instruction set. Vectors need a known size.
#define HWY_DISABLED_TARGETS \
  (HWY_SSSE3 | HWY_SSE4 | HWY_SVE | HWY_SVE2 | HWY_SVE_256 | HWY_SVE2_128 | HWY_RVV)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "tensor/wide/kernel.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace harrow::wide::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

using Doubles = hn::ScalableTag<double>;
using Words = hn::RebindToUnsigned<Doubles>;
using Vector = hn::Vec<Doubles>;

constexpr Doubles kDoubles;
constexpr Words kWords;
constexpr std::size_t kWidth = hn::MaxLanes(kDoubles);
constexpr std::size_t kMostColumns = kWidth == 8 ? 8 : 4;  // Whose sums fit the registers.

HWY_INLINE Vector all(double number) {
  return hn::Set(kDoubles, number);
}

HWY_INLINE Vector load(const double* numbers) {
  return hn::Load(kDoubles, numbers);
}

// With one rounding, on which everything here rests.
HWY_INLINE Vector fused(Vector a, Vector b, Vector c) {
#if HWY_TARGET == HWY_SCALAR || HWY_TARGET == HWY_EMU128
  alignas(64) double first[kWidth], second[kWidth], third[kWidth];
  hn::Store(a, kDoubles, first);
  hn::Store(b, kDoubles, second);
  hn::Store(c, kDoubles, third);
  for (std::size_t i = 0; i < kWidth; ++i) third[i] = std::fma(first[i], second[i], third[i]);
  return load(third);
#else
  return hn::MulAdd(a, b, c);
#endif
}

struct Wide {
  Vector high, low;
};

HWY_INLINE Wide exact_sum(Vector a, Vector b) {
  const Vector sum = a + b, part = sum - a;
  return {sum, (a - (sum - part)) + (b - part)};
}

HWY_INLINE void store(Wide numbers, Row& row, std::size_t lane) {
  hn::Store(numbers.high, kDoubles, row.high + lane);
  hn::Store(numbers.low, kDoubles, row.low + lane);
}

// Constructors are written out, since the compiler's own would lack the instruction set.
struct Extents {
  Extents() : largest(all(0)), squares(all(0)) {}

  // Returns the squares.
  HWY_INLINE Vector include(Vector numbers) {
    const Vector size = hn::Abs(numbers), kept = hn::IfThenElseZero(size > all(0x1p-300), size);
    const Vector own = kept * kept;
    largest = hn::Max(largest, size);
    squares = squares + own;
    return own;
  }

  Extent total() const {
    return {hn::GetLane(hn::MaxOfLanes(kDoubles, largest)),
            hn::GetLane(hn::SumOfLanes(kDoubles, squares))};
  }

  Vector largest, squares;
};

// Uniform in [-1, 1), by Marsaglia's xorshift. Each lane has its own, whatever the vectors' width.
class Draws {
 public:
  Draws() : state_(hn::Zero(kWords)) {}
  Draws(std::uint64_t seed, std::size_t first_lane) {
    alignas(64) std::uint64_t seeds[kWidth];
    for (std::size_t i = 0; i < kWidth; ++i)
      seeds[i] = Dither{.seed = seed}.at(first_lane + i).seed | 1;
    state_ = hn::Load(kWords, seeds);
  }

  HWY_INLINE Vector next() {
    state_ = hn::Xor(state_, hn::ShiftLeft<13>(state_));
    state_ = hn::Xor(state_, hn::ShiftRight<7>(state_));
    state_ = hn::Xor(state_, hn::ShiftLeft<17>(state_));
    return hn::Or(hn::BitCast(kDoubles, hn::ShiftRight<12>(state_)), all(2)) - all(3);
  }

 private:
  hn::Vec<Words> state_;
};

// One vector's lanes of one group, over a stretch of its terms.
struct Stretch {
  const Row* input;
  Row* output;
  std::size_t lane;
  std::span<const Location> terms;
  const Coefficient* matrix;
  bool adds;
};

#define HARROW_EACH_COLUMN _Pragma("GCC unroll 8") for (std::size_t c = 0; c < kColumns; ++c)

template <std::size_t kColumns, bool kLowParts, bool kNoisy>
HWY_INLINE void sum_columns(const Sums& sums, const Stretch& stretch, std::size_t first,
                            Draws& draws) {
  const std::size_t columns = sums.columns.size();
  Vector offset[kColumns], high[kColumns], low[kColumns], noise[kColumns];
  HARROW_EACH_COLUMN offset[c] = low[c] = all(0);
  const Coefficient* a = stretch.matrix + first;
  for (const Location term : stretch.terms) {
    const Vector size = hn::Abs(load(stretch.input[term].high + stretch.lane));
    HARROW_EACH_COLUMN offset[c] = fused(all(a[c].offset), size, offset[c]);
    a += columns;
  }
  HARROW_EACH_COLUMN {
    high[c] = offset[c];
    noise[c] = kNoisy ? offset[c] * all(sums.noise) * draws.next() : all(0);
  }

  a = stretch.matrix + first;
  for (const Location term : stretch.terms) {
    const Wide x{load(stretch.input[term].high + stretch.lane),
                 load(stretch.input[term].low + stretch.lane)};
    HARROW_EACH_COLUMN {
      const Vector factor = all(a[c].high), next = fused(factor, x.high, high[c]);
      const Vector rest = fused(factor, x.high, high[c] - next);
      // The noise meets the smallest parts first, so that no rounding can drop them.
      Vector small = kNoisy ? noise[c] : rest;
      if (kLowParts) small = fused(all(a[c].low), x.high, small);
      small = fused(factor, x.low, small);
      low[c] = low[c] + (kNoisy ? rest + small : small);
      high[c] = next;
    }
    a += columns;
  }

  HARROW_EACH_COLUMN {
    // Exact, since `part` lies on a grid no finer than the last place of the low part.
    const Vector part = high[c] - offset[c], total = part + low[c];
    Wide sum{total * all(sums.scale), (low[c] - (total - part)) * all(sums.scale)};
    Row& row = stretch.output[sums.columns[first + c]];
    Vector size = offset[c] * all(sums.scale);
    if (stretch.adds) {
      const Vector before = load(row.high + stretch.lane);
      size = size + hn::Abs(before);
      const Wide both = exact_sum(before, sum.high);
      if (kNoisy)
        sum.low =
            fused(hn::Abs(before) + hn::Abs(sum.high), all(sums.noise) * draws.next(), sum.low);
      sum = exact_sum(both.high, (sum.low + both.low) + load(row.low + stretch.lane));
    }
    if (kNoisy) {
      const Vector rest = fused(size, all(sums.noise * kShareOfLastNoise) * draws.next(), sum.low);
      // Where that is the larger part, this rounds it by only 2^-53 of itself.
      const Vector moved = sum.high + rest;
      sum = {moved, rest - (moved - sum.high)};
    }
    store(sum, row, stretch.lane);
  }
}

#undef HARROW_EACH_COLUMN

template <std::size_t kColumns, bool kLowParts, bool kNoisy>
HWY_INLINE void sum_columns_from(const Sums& sums, const Stretch& stretch, std::size_t first,
                                 Draws& draws) {
  for (; first + kColumns <= sums.columns.size(); first += kColumns)
    sum_columns<kColumns, kLowParts, kNoisy>(sums, stretch, first, draws);
  if constexpr (kColumns > 1)
    sum_columns_from<kColumns / 2, kLowParts, kNoisy>(sums, stretch, first, draws);
}

// The order of a check's draws follows the blocks of columns, so those are alike on any processor.
template <bool kLowParts, bool kNoisy>
HWY_NOINLINE Weighed sum_groups(const Sums sums) {
  constexpr std::size_t kColumns = kNoisy ? 4 : kMostColumns;
  const std::size_t terms = sums.terms.size(), columns = sums.columns.size();
  Extents input;
  Vector products = all(0);
  for (std::size_t lane = 0; lane < kLanes; lane += kWidth) {
    Draws draws = kNoisy ? Draws(sums.seed, lane) : Draws();
    for (const Sums::Group& group : sums.groups) {
      hang_detection::tick();
      const Row* const rows = sums.input + group.input;
      if (sums.matrices.weights) {
        const double* weight = sums.matrices.weights + group.matrix * terms;
        for (const Location term : sums.terms)
          products = fused(input.include(load(rows[term].high + lane)), all(*weight++), products);
      }
      for (std::size_t first = 0; first < terms; first += kStretchTerms) {
        const Stretch stretch{rows,
                              sums.output + group.output,
                              lane,
                              sums.terms.subspan(first, std::min(kStretchTerms, terms - first)),
                              sums.matrices.coefficients + (group.matrix * terms + first) * columns,
                              sums.adds || first > 0};
        sum_columns_from<kColumns, kLowParts, kNoisy>(sums, stretch, 0, draws);
      }
    }
  }
  return {input.total(), hn::GetLane(hn::SumOfLanes(kDoubles, products))};
}

Weighed multiply(const Sums& sums) {
  if (sums.noise > 0) return sum_groups<true, true>(sums);
  return sums.matrices.has_low_parts ? sum_groups<true, false>(sums)
                                     : sum_groups<false, false>(sums);
}

// The distances of whole lanes from the first, if that alone chooses their part.
bool lie_in_one_part(const Places& places, std::ptrdiff_t (&distances)[kLanes]) {
  if (kWidth == 1 || places.lanes.size() < kLanes) return false;
  for (std::size_t lane = 0; lane < kLanes; ++lane) {
    if (part_of(places.lanes[lane]) != part_of(places.lanes[0])) return false;
    distances[lane] = static_cast<std::ptrdiff_t>(places.lanes[lane] - places.lanes[0]);
  }
  return true;
}

#if HWY_TARGET != HWY_SCALAR
// These move every other lane's number, each as one pair of doubles.
template <class Tag>
HWY_INLINE hn::Vec<Tag> load_pairs(Tag tag, const Number* start, const std::ptrdiff_t* distances) {
  if constexpr (hn::MaxLanes(Tag()) == 2) {
    return hn::LoadU(tag, &start[*distances].high);
  } else {
    const hn::Half<Tag> half;
    return hn::Combine(tag, load_pairs(half, start, distances + hn::MaxLanes(half)),
                       load_pairs(half, start, distances));
  }
}

template <class Tag>
HWY_INLINE void store_pairs(Tag tag, hn::Vec<Tag> pairs, Number* start,
                            const std::ptrdiff_t* distances) {
  if constexpr (hn::MaxLanes(Tag()) == 2) {
    hn::StoreU(pairs, tag, &start[*distances].high);
  } else {
    const hn::Half<Tag> half;
    store_pairs(half, hn::LowerHalf(half, pairs), start, distances);
    store_pairs(half, hn::UpperHalf(half, pairs), start, distances + hn::MaxLanes(half));
  }
}
#endif

void gather(std::span<const Stored> tensor, const Places& places, Row* rows) {
  std::ptrdiff_t distances[kLanes];
  [[maybe_unused]] const bool is_whole = lie_in_one_part(places, distances);
  for (const Location location : places.rows) {
    Row& row = *rows++;
#if HWY_TARGET != HWY_SCALAR
    if (is_whole) {
      const Stored& part = tensor[part_of(location + places.lanes[0])];
      const Number* const start = part.numbers + offset_of(location + places.lanes[0]);
      const Vector excess = all(part.scale.excess), most = all(part.scale.most);
      for (std::size_t lane = 0; lane < kLanes; lane += kWidth) {
        const Vector even = load_pairs(kDoubles, start, distances + lane) * excess * most;
        const Vector odd = load_pairs(kDoubles, start, distances + lane + 1) * excess * most;
        store({hn::InterleaveLower(kDoubles, even, odd), hn::InterleaveUpper(kDoubles, even, odd)},
              row, lane);
      }
      continue;
    }
#endif
    for (std::size_t lane = 0; lane < kLanes; lane += kWidth) store({all(0), all(0)}, row, lane);
    for (std::size_t lane = 0; lane < places.lanes.size(); ++lane) {
      const Stored& part = tensor[part_of(location + places.lanes[lane])];
      const Number number = part.numbers[offset_of(location + places.lanes[lane])];
      row.high[lane] = number.high * part.scale.excess * part.scale.most;
      row.low[lane] = number.low * part.scale.excess * part.scale.most;
    }
  }
}

Extent scatter(const Row* rows, const Places& places, std::span<const Stored> tensor) {
  std::ptrdiff_t distances[kLanes];
  [[maybe_unused]] const bool is_whole = lie_in_one_part(places, distances);
  Extents extents;
  for (const Location location : places.rows) {
    const Row& row = *rows++;
    for (std::size_t lane = 0; lane < kLanes; lane += kWidth)
      extents.include(load(row.high + lane));
#if HWY_TARGET != HWY_SCALAR
    if (is_whole) {
      const Location first = location + places.lanes[0];
      Number* const start = tensor[part_of(first)].numbers + offset_of(first);
      for (std::size_t lane = 0; lane < kLanes; lane += kWidth) {
        const Vector high = load(row.high + lane), low = load(row.low + lane);
        store_pairs(kDoubles, hn::InterleaveLower(kDoubles, high, low), start, distances + lane);
        store_pairs(kDoubles, hn::InterleaveUpper(kDoubles, high, low), start,
                    distances + lane + 1);
      }
      continue;
    }
#endif
    for (std::size_t lane = 0; lane < places.lanes.size(); ++lane) {
      const Location place = location + places.lanes[lane];
      tensor[part_of(place)].numbers[offset_of(place)] = {row.high[lane], row.low[lane]};
    }
  }
  return extents.total();
}

constexpr Kernels kKernels{gather, scatter, multiply};

}  // namespace

const Kernels& own_kernels() {
  return kKernels;
}

}  // namespace harrow::wide::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace harrow::wide {

HWY_EXPORT(own_kernels);

const Kernels& kernels() {
  return HWY_DYNAMIC_DISPATCH(own_kernels)();
}

}  // namespace harrow::wide
#endif
