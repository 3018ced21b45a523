#include "network/low_rank.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "network/tunables.h"

namespace harrow {
namespace {

// Its roundings are 2,000 times smaller than a double's, and no product of doubles underflows.
using Wide = std::complex<long double>;
constexpr long double kWideRounding = 0x1p-62L;

long double modulus(Wide value) {
  return std::sqrt(std::norm(value));
}

// Gaussian elimination with complete pivoting. It keeps each row as a combination of the pivots'
// rows, plus a remainder.
class Elimination {
 public:
  Elimination(std::span<const Complex> matrix, std::size_t rows, std::size_t most_rank)
      : matrix_(matrix),
        rows_(rows),
        columns_(matrix.size() / rows),
        most_rank_(most_rank),
        remainder_(matrix.begin(), matrix.end()),
        weights_(rows * most_rank) {}

  // False if there may be no more pivots, or nothing remains.
  bool take_pivot() {
    const auto largest =
        std::ranges::max_element(remainder_, {}, [](Wide value) { return std::norm(value); });
    if (pivots_.size() == most_rank_ || *largest == Wide()) return false;
    const std::size_t place = largest - remainder_.begin(), pivot = place / columns_;
    for (std::size_t row = 0; row < rows_; ++row) {
      if (row != pivot) subtract(row, pivot, remainder(row)[place % columns_] / *largest);
    }
    std::ranges::fill(remainder(pivot), Wide());
    std::ranges::fill(weights(pivot), Wide());
    weights(pivot)[pivots_.size()] = 1;
    pivots_.push_back(pivot);
    return true;
  }

  Factors factors() {
    Factors factors{.rank = pivots_.size()};
    for (std::size_t row = 0; row < rows_; ++row) {
      for (Wide weight : weights(row).first(factors.rank)) factors.left.emplace_back(weight);
    }
    for (std::size_t pivot : pivots_) {
      const auto row = matrix_.subspan(pivot * columns_, columns_);
      factors.right.insert(factors.right.end(), row.begin(), row.end());
    }
    return factors;
  }

 private:
  std::span<Wide> remainder(std::size_t row) { return {&remainder_[row * columns_], columns_}; }
  std::span<Wide> weights(std::size_t row) { return {&weights_[row * most_rank_], most_rank_}; }

  void subtract(std::size_t row, std::size_t pivot, Wide times) {
    for (std::size_t i = 0; i < columns_; ++i) remainder(row)[i] -= times * remainder(pivot)[i];
    for (std::size_t i = 0; i < pivots_.size(); ++i) weights(row)[i] -= times * weights(pivot)[i];
    weights(row)[pivots_.size()] = times;
  }

  std::span<const Complex> matrix_;
  std::size_t rows_, columns_, most_rank_;
  std::vector<Wide> remainder_;
  std::vector<Wide> weights_;
  std::vector<std::size_t> pivots_;
};

// Takes a * b from `rest`, and clears `exact` if that was rounded. The test of a product is a slow
// call of the library, so it comes last.
void subtract_product(long double& rest, long double a, long double b, bool& exact) {
  const long double product = a * b, before = std::exchange(rest, rest - product);
  exact = exact && (product == 0 || (before - rest == product && rest + product == before &&
                                     (std::abs(a) == 1 || std::fma(a, b, -product) == 0)));
}

// Even a long double loses a term that is 1e-20 of the others, so a small error proves nothing.
class Residual {
 public:
  explicit Residual(Complex entry) : real_(entry.real()), imag_(entry.imag()) {}

  void subtract(Complex a, Complex b) {
    subtract_product(real_, a.real(), b.real(), exact_);
    subtract_product(real_, -a.imag(), b.imag(), exact_);
    subtract_product(imag_, a.real(), b.imag(), exact_);
    subtract_product(imag_, a.imag(), b.real(), exact_);
    terms_ += modulus(Wide(a) * Wide(b));
  }

  long double terms() const { return terms_; }

  // Over the terms' moduli. It is 0 only if the entry is exactly their sum.
  long double change() const {
    const long double size = modulus({real_, imag_});
    return exact_ && size == 0 ? 0 : std::max(size / terms_, kWideRounding);
  }

 private:
  long double real_, imag_, terms_ = 0;
  bool exact_ = true;
};

// Judges the factors as they were rounded, so nothing rests on how they were found.
std::optional<double> change_of(std::span<const Complex> matrix, const Factors& factors,
                                double most_change) {
  const std::size_t columns = factors.right.size() / factors.rank;
  long double change = 0;
  for (std::size_t place = 0; place < matrix.size(); ++place) {
    Residual residual(matrix[place]);
    for (std::size_t k = 0; k < factors.rank; ++k) {
      residual.subtract(factors.left[place / columns * factors.rank + k],
                        factors.right[k * columns + place % columns]);
    }
    if (!(residual.terms() <= kMostCancellation * modulus(matrix[place]))) return std::nullopt;
    if (!(residual.change() <= most_change)) return std::nullopt;
    change = std::max(change, residual.change());
  }
  return change;
}

}  // namespace

std::optional<Factors> factor_low_rank(std::span<const Complex> matrix, std::size_t rows,
                                       double most_change) {
  Elimination elimination(matrix, rows, std::min(rows, matrix.size() / rows) / 2);
  while (elimination.take_pivot()) {
    Factors factors = elimination.factors();
    if (const std::optional<double> change = change_of(matrix, factors, most_change)) {
      factors.change = *change;
      return factors;
    }
  }
  return std::nullopt;
}

}  // namespace harrow
