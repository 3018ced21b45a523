#include "tensor/simd/sweeps.h"

#include <cstring>
#include <limits>
#include <utility>

#include "base/error.h"
#include "tensor/scaling.h"
#include "tensor/tunables.h"

#define HWY_DISABLED_TARGETS \
  (HWY_SSSE3 | HWY_SSE4 | HWY_SVE | HWY_SVE2 | HWY_SVE_256 | HWY_SVE2_128 | HWY_RVV)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "tensor/simd/sweeps.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#define HARROW_INLINE_LAMBDA __attribute__((always_inline))

HWY_BEFORE_NAMESPACE();
namespace harrow::HWY_NAMESPACE {
namespace {

#include "tensor/simd/summation.inc"
#include "tensor/simd/vector.inc"

// Adds the halves of a vector until it has kBytes.
template <std::size_t kBytes, class V>
HWY_INLINE auto halved_to(V vector) {
  if constexpr (sizeof(V) == kBytes) {
    return vector;
  } else {
    constexpr std::size_t kHalf = kNumbersIn<V> / 2;
    return [&]<std::size_t... kPlaces>(std::index_sequence<kPlaces...>) HARROW_INLINE_LAMBDA {
      return halved_to<kBytes>(__builtin_shufflevector(vector, vector, kPlaces...) +
                               __builtin_shufflevector(vector, vector, (kHalf + kPlaces)...));
    }
    (std::make_index_sequence<kHalf>());
  }
}

// The sum of the products of so many bytes, as a vector of one element.
template <class T, std::size_t kBytes = kVectorBytes>
HWY_INLINE auto dot(const std::byte* numbers, const std::byte* weights, std::size_t bytes) {
  using V = Vector<RealOf<T>, kBytes>;
  const auto product = [&](std::size_t at) HARROW_INLINE_LAMBDA {
    return load<V>(numbers + at) * load<V>(weights + at);
  };
  Vector<RealOf<T>, sizeof(T)> total = {};
  std::size_t done = 0;
  if (bytes >= kBytes) {
    V sum = product(0);
    for (done = kBytes; done + 4 * kBytes <= bytes; done += 4 * kBytes) {
      sum += (product(done) + product(done + kBytes)) +
             (product(done + 2 * kBytes) + product(done + 3 * kBytes));
    }
    for (; done + kBytes <= bytes; done += kBytes) sum += product(done);
    total = halved_to<sizeof(T)>(sum);
  }
  if constexpr (kBytes > sizeof(T)) {
    if (done < bytes) total += dot<T, kBytes / 2>(numbers + done, weights + done, bytes % kBytes);
  }
  return total;
}

template <class T>
HWY_INLINE void fold_groups(const FoldedRow row, std::size_t first, std::size_t bytes) {
  using Sum = Vector<double, sizeof(T)>;
  auto* const target = reinterpret_cast<std::byte*>(row.target);
  for (std::size_t group = first; group < row.groups; ++group) {
    const auto sum = dot<T>(row.source + group * bytes, row.weights, bytes);
    std::byte* const place = target + group * sizeof(Sum);
    store(load<Sum>(place) + __builtin_convertvector(sum, Sum) * row.factor, place);
  }
}

template <class T>
void fold(const FoldedRow& given) {
  const FoldedRow row = given;
  const std::size_t bytes = row.terms * sizeof(T);
  std::size_t done = 0;
  using V = Vector<double>;
  auto* const target = reinterpret_cast<std::byte*>(row.target);
  for (; row.terms == 1 && done + sizeof(V) <= row.groups * bytes; done += sizeof(V)) {
    store(load<V>(target + done) + load<V>(row.source + done) * row.factor, target + done);
  }
  if (bytes == kRowBytes) return fold_groups<T>(row, 0, kRowBytes);
  if (bytes == 2 * kRowBytes) return fold_groups<T>(row, 0, 2 * kRowBytes);
  fold_groups<T>(row, done / sizeof(T), bytes);
}

template <class T>
Complex inner_product(std::span<const std::byte> first, const std::byte* second) {
  using V = Vector<double>;
  V straight = {}, crossed = {};
  for (std::size_t done = 0; done < first.size(); done += sizeof(V)) {
    const std::size_t count = (first.size() - done) / sizeof(double);
    const V one = summation::read<V>(&first[done], count),
            other = summation::read<V>(second + done, count);
    straight += one * other;
    crossed += one * swap_parts(other);
  }
  const auto same = halved_to<sizeof(Complex)>(straight),
             mixed = halved_to<sizeof(Complex)>(crossed);
  return is_real(kTypeOf<T>) ? same[0] + same[1] : Complex(same[0] - same[1], mixed[0] + mixed[1]);
}

// The sum of the words overflows. With that of their high halves, it gives that of their low ones.
struct WordAdder {
  using Words = summation::Numbers<std::uint64_t, kVectorBytes>;

  HWY_INLINE void add(Words some) {
    words += some;
    highs += some >> 32;
  }

  HWY_INLINE Seal total() const {
    const std::uint64_t all = halved_to<8>(words)[0], high = halved_to<8>(highs)[0];
    return Seal(all - (high << 32)) + Seal(high) * Seal(std::uint64_t{1} << 32);
  }

  Words words = {}, highs = {};
};

WordSum sum_words(std::span<const std::byte> numbers, const std::byte* next) {
  using V = Vector<double>;
  using Words = WordAdder::Words;
  WordAdder adder;
  Words count = {};
  const auto add = [&](V some) HARROW_INLINE_LAMBDA {
    const Words counts = Words(some != 0);
    adder.add(Words(some) & counts);
    count -= counts;
  };
  std::size_t done = 0;
  for (; done + kRowBytes <= numbers.size(); done += kRowBytes) {
    __builtin_prefetch(next + done, 0, 2);
#pragma GCC unroll 4
    for (std::size_t v = 0; v < kRowVectors; ++v) add(load<V>(&numbers[done + v * sizeof(V)]));
  }
  for (; done < numbers.size(); done += sizeof(V)) {
    add(summation::read<V>(&numbers[done], (numbers.size() - done) / sizeof(double)));
  }
  return {adder.total(), halved_to<8>(count)[0]};
}

template <class T, std::size_t kLines, bool kWeighs, bool kShadows, bool kSeals>
void watch_as(const WatchedChunk chunk, LaneSums& totals) {
  using Real = RealOf<T>;
  using V = Vector<Real>;
  using Halves = Vector<std::uint32_t>;
  constexpr std::size_t kParts = !kShadows ? 0 : is_real(kTypeOf<T>) ? 1 : 2;
  constexpr std::size_t kSums = kParts + kWeighs;
  constexpr std::size_t kInRow = kLines * kRowVectors;
  // Enough separate sums that no addition waits for the one before.
  constexpr std::size_t kAtOnce = std::max<std::size_t>(1, 8 / (kSums * kInRow));
  V sums[kAtOnce][kSums][kInRow] = {};
  WordAdder adder;
  Halves least = ~Halves();
  const auto add = [&](std::size_t row, V(&own)[kSums][kInRow]) HARROW_INLINE_LAMBDA {
#pragma GCC unroll 8
    for (std::size_t v = 0; v < kInRow; ++v) {
      const V some = in_register(load<V>(chunk.rows->bytes + (row * kInRow + v) * sizeof(V)));
#pragma GCC unroll 3
      for (std::size_t i = 0; i < kSums; ++i) {
        const Real factor = i < kParts
                                ? load<Real>(chunk.shadow + (row * kParts + i) * sizeof(Real))
                                : load<Real>(chunk.weights + row * sizeof(Real));
        own[i][v] = multiply_add(some, broadcast(factor), own[i][v]);
      }
      if constexpr (kSeals) {
        least = in_register(least < Halves(some) ? least : Halves(some));
        adder.add(WordAdder::Words(some));
        adder = {in_register(adder.words), in_register(adder.highs)};
      }
    }
  };
  std::size_t row = 0;
  for (; row + kAtOnce <= chunk.count; row += kAtOnce) {
#pragma GCC unroll 8
    for (std::size_t i = 0; i < kAtOnce; ++i) add(row + i, sums[i]);
  }
  for (; row < chunk.count; ++row) add(row, sums[0]);

#pragma GCC unroll 24
  for (std::size_t place = 0; place < kSums * kInRow; ++place) {
    const std::size_t i = place / kInRow, v = place % kInRow;
    V sum = {};
#pragma GCC unroll 8
    for (std::size_t chain = 0; chain < kAtOnce; ++chain) sum += sums[chain][i][v];
    LaneSums::Sum& lanes = i < kParts ? totals.shadowed[i] : totals.weighted;
    std::byte* const total = reinterpret_cast<std::byte*>(&lanes) + v * sizeof(V);
    store(load<V>(total) + sum * Real(i < kParts ? 1 : chunk.factor), total);
  }
  if constexpr (kSeals) {
    // Zeros are counted only if half a word is zero somewhere.
    const std::span numbers = std::as_bytes(std::span(chunk.rows, chunk.count * kLines));
    totals.words += halved_to<4>(least == 0)[0] != 0
                        ? sum_words(numbers, numbers.data())
                        : WordSum{adder.total(), numbers.size() / sizeof(double)};
  }
}

template <class T, std::size_t kLines = 1>
void watch(const WatchedChunk& chunk, LaneSums& sums) {
  if constexpr (kLines == 1) {
    if (chunk.lines == 2) return watch<T, 2>(chunk, sums);
  }
  HARROW_CHECK(chunk.lines == kLines);
  if (chunk.shadow && chunk.weights) return watch_as<T, kLines, true, true, false>(chunk, sums);
  if (chunk.shadow) return watch_as<T, kLines, false, true, true>(chunk, sums);
  if (chunk.seals) return watch_as<double, kLines, true, false, true>(chunk, sums);
  watch_as<RealOf<T>, kLines, true, false, false>(chunk, sums);
}

template <class T>
Complex sum_lanes(const Row* row, RowForm form, const double* weights) {
  using V = Vector<RealOf<T>>;
  const auto* const bytes = reinterpret_cast<const std::byte*>(row);
  Complex sum;
  for (std::size_t v = 0; v < form.lines * kRowVectors; ++v) {
    const V plain =
        form.parts_apart ? TileRow<RealOf<T>, true>::get(bytes, v) : load<V>(bytes + v * sizeof(V));
    for (const T lane : std::bit_cast<std::array<T, sizeof(V) / sizeof(T)>>(plain))
      sum += Complex(lane) * *weights++;
  }
  return sum;
}

template <class T>
const Sweeps kSweeps{watch<T>, sum_lanes<T>, fold<T>, inner_product<T>, sum_words};

}  // namespace

const Sweeps& sweeps_for(ElementType type) {
  return *visit_element(type, []<class T>(T) { return &kSweeps<T>; });
}

}  // namespace harrow::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace harrow {

HWY_EXPORT(sweeps_for);

const Sweeps& sweeps(ElementType type) {
  return HWY_DYNAMIC_DISPATCH(sweeps_for)(type);
}

}  // namespace harrow
#endif
