#include "execute/krylov/vector_kernels.h"

#include <array>
#include <cstring>
#include <utility>

#include "tensor/tunables.h"

#define HWY_DISABLED_TARGETS \
  (HWY_SSSE3 | HWY_SSE4 | HWY_SVE | HWY_SVE2 | HWY_SVE_256 | HWY_SVE2_128 | HWY_RVV)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "execute/krylov/vector_kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace harrow::krylov::HWY_NAMESPACE {
namespace {

#include "tensor/simd/vector.inc"

using V = Vector<double>;
constexpr std::size_t kWidth = kNumbersIn<V>, kAtOnce = 4;

// With zeros beyond the `count` that are left.
HWY_INLINE V load_some(const double* place, std::size_t count) {
  V vector = {};
  std::memcpy(&vector, place, count * sizeof(double));
  return vector;
}

// `even` in the real parts, and `odd` in the imaginary ones.
HWY_INLINE V alternating(double even, double odd) {
  V vector = {};
  for (std::size_t lane = 0; lane < kWidth; ++lane) vector[lane] = lane % 2 == 0 ? even : odd;
  return vector;
}

HWY_INLINE double total(V vector) {
  double sum = 0;
  for (std::size_t lane = 0; lane < kWidth; ++lane) sum += vector[lane];
  return sum;
}

// Calls `work(first, count)` for whole vectors, and then for the rest.
template <class Work>
HWY_INLINE void in_vectors(std::size_t size, const Work& work) {
  std::size_t first = 0;
  for (; first + kWidth <= size; first += kWidth) work(first, kWidth);
  if (first < size) work(first, size - first);
}

template <bool IsReal, std::size_t Count>
struct AddSome {
  static void run(std::size_t first, const Complex* multiples, double* const* vectors,
                  std::size_t offset, std::span<double> sum) {
    V straight[Count], crossed[Count];
    const double* from[Count];
    for (std::size_t k = 0; k < Count; ++k) {
      straight[k] = broadcast(multiples[first + k].real());
      crossed[k] = alternating(-multiples[first + k].imag(), multiples[first + k].imag());
      from[k] = vectors[first + k] + offset;
    }
    in_vectors(
        sum.size(), [&](std::size_t i, std::size_t count) __attribute__((always_inline)) {
          V own = load_some(&sum[i], count);
#pragma GCC unroll 4
          for (std::size_t k = 0; k < Count; ++k) {
            const V term = load_some(from[k] + i, count);
            own = multiply_add(straight[k], term, own);
            if constexpr (!IsReal) own = multiply_add(crossed[k], swap_parts(term), own);
          }
          std::memcpy(&sum[i], &own, count * sizeof(double));
        });
  }
};

template <bool IsReal, std::size_t Count>
struct OverlapSome {
  static void run(std::size_t first, double* const* vectors, std::span<const double> other,
                  double* sums) {
    V straight[Count] = {}, crossed[Count] = {};
    in_vectors(
        other.size(), [&](std::size_t i, std::size_t count) __attribute__((always_inline)) {
          const V own = load_some(&other[i], count);
#pragma GCC unroll 4
          for (std::size_t k = 0; k < Count; ++k) {
            const V term = load_some(vectors[first + k] + i, count);
            straight[k] = multiply_add(term, own, straight[k]);
            if constexpr (!IsReal) crossed[k] = multiply_add(term, swap_parts(own), crossed[k]);
          }
        });
#pragma GCC unroll 4
    for (std::size_t k = 0; k < Count; ++k) {
      sums[2 * (first + k)] += total(straight[k]);
      if constexpr (!IsReal) sums[2 * (first + k) + 1] += total(crossed[k] * alternating(1, -1));
    }
  }
};

// Runs the kernel for groups of so many vectors.
template <template <bool, std::size_t> class Kernel, bool IsReal, class... Arguments>
void in_groups(std::size_t count, Arguments... arguments) {
  std::size_t first = 0;
  for (; first + kAtOnce <= count; first += kAtOnce)
    Kernel<IsReal, kAtOnce>::run(first, arguments...);
  if (count - first == 3) Kernel<IsReal, 3>::run(first, arguments...);
  if (count - first == 2) Kernel<IsReal, 2>::run(first, arguments...);
  if (count - first == 1) Kernel<IsReal, 1>::run(first, arguments...);
}

}  // namespace

void add_multiples_with(bool is_real, std::span<const Complex> multiples, double* const* vectors,
                        std::size_t offset, std::span<double> sum) {
  is_real ? in_groups<AddSome, true>(multiples.size(), multiples.data(), vectors, offset, sum)
          : in_groups<AddSome, false>(multiples.size(), multiples.data(), vectors, offset, sum);
}

void add_overlaps_with(bool is_real, std::span<double* const> vectors,
                       std::span<const double> other, double* sums) {
  is_real ? in_groups<OverlapSome, true>(vectors.size(), vectors.data(), other, sums)
          : in_groups<OverlapSome, false>(vectors.size(), vectors.data(), other, sums);
}

}  // namespace harrow::krylov::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace harrow::krylov {

HWY_EXPORT(add_multiples_with);
HWY_EXPORT(add_overlaps_with);

void add_multiples(bool is_real, std::span<const Complex> multiples, double* const* vectors,
                   std::size_t offset, std::span<double> sum) {
  HWY_DYNAMIC_DISPATCH(add_multiples_with)(is_real, multiples, vectors, offset, sum);
}

void add_overlaps(bool is_real, std::span<double* const> vectors, std::span<const double> other,
                  double* sums) {
  HWY_DYNAMIC_DISPATCH(add_overlaps_with)(is_real, vectors, other, sums);
}

double sum_of_squares(std::span<double> vector) {
  std::array<double, 2> sums{};
  add_overlaps(true, std::array{vector.data()}, vector, sums.data());
  return sums[0];
}

}  // namespace harrow::krylov
#endif
