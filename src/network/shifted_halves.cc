#include "network/shifted_halves.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "network/norms/wide_numbers.h"
#include "network/tunables.h"

namespace harrow {
namespace {

bool is_in_range(Complex entry) {
  const double size = std::abs(entry);
  return size == 0 || (1 / kLargestShiftedEntry <= size && size <= kLargestShiftedEntry);
}

// The terms cancel to their last bits, so they are summed exactly.
Complex relative_residual(Complex entry, const Factors& factors, std::size_t row,
                          std::size_t column) {
  using norms::Exact;
  const std::size_t columns = factors.right.size() / factors.rank;
  Exact real = entry.real(), imag = entry.imag();
  double terms = 0;
  for (std::size_t k = 0; k < factors.rank; ++k) {
    const Complex a = factors.left[row * factors.rank + k], b = factors.right[k * columns + column];
    real = real + Exact(-a.real()) * b.real() + Exact(a.imag()) * b.imag();
    imag = imag + Exact(-a.real()) * b.imag() + Exact(-a.imag()) * b.real();
    terms += std::abs(a) * std::abs(b);
  }
  return terms == 0 ? 0 : Complex(real.to_ball().high, imag.to_ball().high) / terms;
}

// Of either sign, and between 1/2 and 2 in size. With signs alone, the noise of a few gates would
// have only a few values, and one of them might hide the error.
Complex draw_weight(std::mt19937_64& random, ElementType element) {
  const std::uint64_t bits = random();
  const double size = std::exp2(static_cast<std::int64_t>(bits) * 0x1p-63);
  if (!is_real(element)) return std::polar(size, std::numbers::pi * 0x1p-63 * random());
  return bits & 1 ? size : -size;
}

}  // namespace

std::optional<ShiftedHalves> ShiftedHalves::of(std::span<const Complex> matrix,
                                               const Factors& factors) {
  if (!std::ranges::all_of(factors.left, is_in_range) ||
      !std::ranges::all_of(factors.right, is_in_range)) {
    return std::nullopt;
  }
  ShiftedHalves halves;
  halves.factors_ = factors;
  const std::size_t columns = factors.right.size() / factors.rank;
  for (std::size_t place = 0; place < matrix.size(); ++place) {
    halves.residual_.push_back(
        relative_residual(matrix[place], factors, place / columns, place % columns));
  }
  return halves;
}

// With a random w[i,k] and the relative residual e[i,j]:
//   A[i,k] = |L[i,k]| w[i,k],   B[k,j] = |R[k,j]| * the sum over i of e[i,j] / w[i,k].
// The terms of A B with one w in both add up to the residual, and the others have no mean. Each
// entry of B then gets noise of its own, `width` times the norm of its terms.
std::pair<Factors, Factors> ShiftedHalves::draw(std::mt19937_64& random,
                                                ElementType element) const {
  const std::size_t rank = factors_.rank, columns = factors_.right.size() / rank;
  std::vector<Complex> left(factors_.left.size()), right(factors_.right.size());
  std::vector<double> squares(right.size());
  const double width = is_real(element) ? kWidthOfRealShifts : kWidthOfComplexShifts;
  for (std::size_t row = 0; row < left.size() / rank; ++row) {
    const auto residual = std::span(residual_).subspan(row * columns, columns);
    double largest = 0;
    for (const Complex entry : residual) largest = std::max(largest, std::abs(entry));
    for (std::size_t k = 0; k < rank && largest > 0; ++k) {
      if (factors_.left[row * rank + k] == Complex()) continue;
      const Complex weight = std::sqrt(width * largest) * draw_weight(random, element);
      left[row * rank + k] = weight;
      for (std::size_t j = 0; j < columns; ++j) {
        right[k * columns + j] += residual[j] / weight;
        squares[k * columns + j] += std::norm(residual[j] / weight);
      }
    }
  }
  for (std::size_t i = 0; i < right.size(); ++i)
    right[i] += width * std::sqrt(squares[i]) * draw_weight(random, element);
  const auto shifted = [&](double sign) {
    Factors result = factors_;
    for (std::size_t i = 0; i < left.size(); ++i)
      result.left[i] += sign * std::abs(result.left[i]) * left[i];
    for (std::size_t i = 0; i < right.size(); ++i)
      result.right[i] += sign * std::abs(result.right[i]) * right[i];
    return result;
  };
  return {shifted(1), shifted(-1)};
}

}  // namespace harrow
