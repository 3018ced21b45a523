#include "network/low_rank.h"

#include <algorithm>
#include <cmath>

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

// Judges the factors as they were rounded, so nothing rests on how they were found.
std::optional<double> change_of(std::span<const Complex> matrix, const Factors& factors,
                                double most_change) {
  const std::size_t columns = factors.right.size() / factors.rank;
  long double change = 0;
  for (std::size_t place = 0; place < matrix.size(); ++place) {
    Wide error = matrix[place];
    long double terms = 0;
    for (std::size_t k = 0; k < factors.rank; ++k) {
      const Wide term = Wide(factors.left[place / columns * factors.rank + k]) *
                        Wide(factors.right[k * columns + place % columns]);
      error -= term;
      terms += modulus(term);
    }
    if (!(terms <= kMostCancellation * modulus(matrix[place]))) return std::nullopt;
    if (modulus(error) <= kWideRounding * terms) continue;
    if (!(modulus(error) <= most_change * terms)) return std::nullopt;
    change = std::max(change, modulus(error) / terms);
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
