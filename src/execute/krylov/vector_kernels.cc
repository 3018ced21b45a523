#include "execute/krylov/vector_kernels.h"

#include <array>
#include <cstring>

namespace harrow::krylov {
namespace {

using Pair = double __attribute__((vector_size(2 * sizeof(double))));
constexpr std::size_t kAtOnce = 4;

Pair load(const double* place) {
  Pair pair;
  std::memcpy(&pair, place, sizeof pair);
  return pair;
}

Pair swapped(Pair pair) {
  return Pair{pair[1], pair[0]};
}

template <bool IsReal, std::size_t Count>
void add_some(const Complex* multiples, double* const* vectors, std::size_t offset,
              std::span<double> sum) {
  std::array<Pair, Count> straight{}, crossed{};
  std::array<const double*, Count> from{};
  for (std::size_t k = 0; k < Count; ++k) {
    straight[k] = Pair{multiples[k].real(), multiples[k].real()};
    crossed[k] = Pair{-multiples[k].imag(), multiples[k].imag()};
    from[k] = vectors[k] + offset;
  }
  for (std::size_t i = 0; i + 2 <= sum.size(); i += 2) {
    Pair total = load(&sum[i]);
#pragma GCC unroll 4
    for (std::size_t k = 0; k < Count; ++k) {
      const Pair term = load(from[k] + i);
      total += IsReal ? straight[k] * term : straight[k] * term + crossed[k] * swapped(term);
    }
    std::memcpy(&sum[i], &total, sizeof total);
  }
  for (std::size_t k = 0; k < Count && sum.size() % 2 == 1; ++k)
    sum.back() += straight[k][0] * from[k][sum.size() - 1];
}

template <bool IsReal, std::size_t Count>
void overlap_some(double* const* vectors, std::span<const double> other, double* sums) {
  std::array<Pair, Count> straight{}, crossed{};
  for (std::size_t i = 0; i + 2 <= other.size(); i += 2) {
    const Pair own = load(&other[i]);
#pragma GCC unroll 4
    for (std::size_t k = 0; k < Count; ++k) {
      const Pair term = load(vectors[k] + i);
      straight[k] += term * own;
      if constexpr (!IsReal) crossed[k] += term * swapped(own);
    }
  }
#pragma GCC unroll 4
  for (std::size_t k = 0; k < Count; ++k) {
    const double odd = other.size() % 2 == 1 ? vectors[k][other.size() - 1] * other.back() : 0;
    sums[2 * k] += straight[k][0] + straight[k][1] + odd;
    sums[2 * k + 1] += crossed[k][0] - crossed[k][1];
  }
}

// Calls `work<IsReal, Count>(first)` for groups of the vectors.
template <bool IsReal>
void in_groups(std::size_t count, const auto& work) {
  std::size_t first = 0;
  for (; first + kAtOnce <= count; first += kAtOnce)
    work.template operator()<IsReal, kAtOnce>(first);
  if (count - first == 3) work.template operator()<IsReal, 3>(first);
  if (count - first == 2) work.template operator()<IsReal, 2>(first);
  if (count - first == 1) work.template operator()<IsReal, 1>(first);
}

}  // namespace

void add_multiples(bool is_real, std::span<const Complex> multiples, double* const* vectors,
                   std::size_t offset, std::span<double> sum) {
  const auto work = [&]<bool IsReal, std::size_t Count>(std::size_t first) {
    add_some<IsReal, Count>(&multiples[first], vectors + first, offset, sum);
  };
  is_real ? in_groups<true>(multiples.size(), work) : in_groups<false>(multiples.size(), work);
}

void add_overlaps(bool is_real, std::span<double* const> vectors, std::span<const double> other,
                  double* sums) {
  const auto work = [&]<bool IsReal, std::size_t Count>(std::size_t first) {
    overlap_some<IsReal, Count>(&vectors[first], other, sums + 2 * first);
  };
  is_real ? in_groups<true>(vectors.size(), work) : in_groups<false>(vectors.size(), work);
}

double sum_of_squares(std::span<const double> vector) {
  std::array<Pair, kAtOnce> sums{};
  std::size_t i = 0;
  for (; i + 2 * kAtOnce <= vector.size(); i += 2 * kAtOnce) {
#pragma GCC unroll 4
    for (std::size_t k = 0; k < kAtOnce; ++k)
      sums[k] += load(&vector[i + 2 * k]) * load(&vector[i + 2 * k]);
  }
  const Pair both = (sums[0] + sums[1]) + (sums[2] + sums[3]);
  double total = both[0] + both[1];
  for (; i < vector.size(); ++i) total += vector[i] * vector[i];
  return total;
}

}  // namespace harrow::krylov
