#include "tensor/simd/sweeps.h"

#include <cstring>
#include <limits>
#include <utility>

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
  using Sum = Vector<double, size_of(in_double(kTypeOf<T>))>;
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
  if constexpr (!is_single(kTypeOf<T>)) {
    using V = Vector<double>;
    auto* const target = reinterpret_cast<std::byte*>(row.target);
    for (; row.terms == 1 && done + sizeof(V) <= row.groups * bytes; done += sizeof(V)) {
      store(load<V>(target + done) + load<V>(row.source + done) * row.factor, target + done);
    }
    if (bytes == kRowBytes) return fold_groups<T>(row, 0, kRowBytes);
    if (bytes == 2 * kRowBytes) return fold_groups<T>(row, 0, 2 * kRowBytes);
  }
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
Seal seal(std::span<const std::byte> numbers, const std::byte* next) {
  using Words = summation::Numbers<std::uint64_t, kVectorBytes>;
  Words words = {}, highs = {};
  std::size_t done = 0;
  for (; done + kRowBytes <= numbers.size(); done += kRowBytes) {
    __builtin_prefetch(next + done, 0, 2);
#pragma GCC unroll 4
    for (std::size_t v = 0; v < kRowVectors; ++v) {
      const Words some = load<Words>(&numbers[done + v * sizeof(Words)]);
      words += some;
      highs += some >> 32;
    }
  }
  std::uint64_t all = halved_to<sizeof all>(words)[0], high = halved_to<sizeof all>(highs)[0];
  for (; done < numbers.size(); done += sizeof all) {
    all += load<std::uint64_t>(&numbers[done]);
    high += load<std::uint64_t>(&numbers[done]) >> 32;
  }
  return Seal(all - (high << 32)) + Seal(high) * Seal(std::uint64_t{1} << 32);
}

void roughen(std::span<std::byte> numbers, float width, const Dither& dither) {
  using V = Vector<float>;
  const Dither own = dither;  // So that the compiler knows that no store changes it.
  const auto rough = [&](V smooth, std::size_t done) HARROW_INLINE_LAMBDA {
    const V noise = summation::draw<V>(own, done / sizeof(float));
    return smooth == 0 ? V() : multiply_add(noise, broadcast(width), smooth);
  };
  std::size_t done = 0;
  for (; done + sizeof(V) <= numbers.size(); done += sizeof(V)) {
    store(rough(load<V>(&numbers[done]), done), &numbers[done]);
  }
  if (const std::size_t rest = numbers.size() - done; rest > 0) {
    const V last = rough(summation::read<V>(&numbers[done], rest / sizeof(float)), done);
    std::memcpy(&numbers[done], &last, rest);
  }
}

template <class T>
const Sweeps kSweeps{fold<T>, inner_product<T>, seal, roughen};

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
