#include "execute/accuracy/product_bound.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

#include "execute/accuracy/bound.h"
#include "execute/spare_threads.h"
#include "tensor/tunables.h"

namespace harrow {
namespace {

// With three multiplications, the real terms of either part add up to 2 sqrt(2) times the complex
// term's modulus. The errors of the two parts together are sqrt(2) times that of each.
constexpr double kGrowthOfComplexTerms = 4;

double square(double number) {
  return number * number;
}

double square(Complex number) {
  return square(number.real()) + square(number.imag());
}

template <class T>
struct RightFactor {
  std::vector<T> row_sums;
  double most_squares = 0;  // Of a column.
};

template <class T>
RightFactor<T> survey_right(const ProductShape& shape, const T* right) {
  constexpr std::uint64_t kWidth = 64;
  RightFactor<T> found{std::vector<T>(shape.inner)};
  std::mutex mutex;
  SpareThreads::share_out(shape.inner * shape.columns * sizeof(T), [&](ThreadShare share) {
    for (auto k = share.begin(shape.inner); k < share.end(shape.inner); ++k) {
      found.row_sums[k] = std::reduce(right + k * shape.columns, right + (k + 1) * shape.columns);
    }
    double most = 0;
    const std::uint64_t bands = divide_up(shape.columns, kWidth);
    for (auto band = share.begin(bands); band < share.end(bands); ++band) {
      const std::uint64_t width = std::min(kWidth, shape.columns - band * kWidth);
      std::array<double, kWidth> squares{};
      for (std::uint64_t k = 0; k < shape.inner; ++k) {
        const T* row = right + k * shape.columns + band * kWidth;
        for (std::uint64_t j = 0; j < width; ++j) squares[j] += square(row[j]);
      }
      most = std::max(most, std::ranges::max(squares));
    }
    const std::lock_guard lock(mutex);
    found.most_squares = std::max(found.most_squares, most);
  });
  return found;
}

template <class T>
double bound_error(const ProductShape& shape, const T* left, const T* right, const T* sum) {
  // The norms are rounded too, and their squares may underflow.
  const auto norm = [&](double squares) {
    return std::sqrt(squares * (1 + bound_after(shape.inner + 8.0)) + 0x1p-900);
  };
  const RightFactor<T> factor = survey_right(shape, right);
  const double per_norm = (is_real(shape.element) ? 1 : kGrowthOfComplexTerms) *
                          bound_after(roundings_of_product(shape)) * norm(factor.most_squares);
  // The audit expects roundings to add up as random ones do. A false alarm costs only time.
  const double of_entries = 4 * std::sqrt(shape.columns);
  const double of_sums = bound_after(4 * std::sqrt(shape.inner + shape.columns));

  std::mutex mutex;
  double bound = 0;
  const Bytes size = shape.rows * (shape.inner + shape.columns) * sizeof(T);
  SpareThreads::share_out(size, [&](ThreadShare share) {
    double most = 0;
    for (auto row = share.begin(shape.rows); row < share.end(shape.rows); ++row) {
      const T *first = left + row * shape.inner, *last = first + shape.inner;
      const double error = per_norm * norm(std::transform_reduce(first, last, 0.0, std::plus(),
                                                                 [](T x) { return square(x); }));
      const T due = std::transform_reduce(first, last, factor.row_sums.data(), T{});
      const T made = std::reduce(sum + row * shape.columns, sum + (row + 1) * shape.columns);
      const bool is_sound =
          square(made - due) <= square(of_entries * error) + square(of_sums * due);
      most = is_sound ? std::max(most, error) : INFINITY;
    }
    const std::lock_guard lock(mutex);
    bound = std::max(bound, most);
  });
  return bound;
}

}  // namespace

double roundings_of_product(const ProductShape& shape) {
  constexpr double kOfComplexParts = 4;  // Two differences before the product, and a sum after it.
  // A single column is summed with compensation, which only the sum of its roundings escapes.
  if (shape.columns == 1) return kOfComplexParts + square(2.0 * shape.inner + 32) * 0x1p-52;
  return kOfComplexParts + std::min(shape.inner, kProductDepth) +
         2.0 * divide_up(shape.inner, kProductDepth);
}

double bound_product_error(const ProductShape& shape, const double* left, const double* right,
                           const double* sum) {
  if (is_real(shape.element)) return bound_error(shape, left, right, sum);
  const auto complex = [](const double* numbers) {
    return reinterpret_cast<const Complex*>(numbers);
  };
  return bound_error(shape, complex(left), complex(right), complex(sum));
}

}  // namespace harrow
