#include "execute/checks/sectors.h"

#include <algorithm>
#include <cmath>

#include "execute/checks/small_tensor.h"
#include "execute/checks/tunables.h"

namespace harrow {
namespace {

using Vector = std::vector<Complex>;
using Block = std::vector<std::size_t>;  // Some values of the index.

// Enough to part eigenvalues that differ by a ten-millionth.
constexpr int kMostSquarings = 30;

Complex dot(const Vector& left, const Vector& right) {
  Complex sum = 0;
  for (std::size_t i = 0; i < left.size(); ++i) sum += times(std::conj(left[i]), right[i]);
  return sum;
}

double length(const Vector& vector) {
  return std::sqrt(dot(vector, vector).real());
}

Vector unit(Vector vector) {
  const double scale = 1 / length(vector);
  for (Complex& value : vector) value *= scale;
  return vector;
}

void project_out(const Vector& direction, Vector& vector) {
  const Complex share = dot(direction, vector);
  for (std::size_t i = 0; i < vector.size(); ++i) vector[i] -= times(share, direction[i]);
}

Vector image(const Density& matrix, const Vector& vector) {
  Vector result(matrix.size);
  for (std::size_t row = 0; row < matrix.size; ++row) {
    for (std::size_t i = 0; i < matrix.size; ++i) {
      result[row] += times(matrix.at(row, i), vector[i]);
    }
  }
  return result;
}

// The weights are unrelated, so that eigenvalues are equal only where a symmetry makes them so.
Density blend(std::span<const Density> operators) {
  Density sum{operators[0].size, Vector(operators[0].values.size())};
  for (double count = 1; const Density& one : operators) {
    const double weight = std::log(++count);
    for (std::size_t i = 0; i < sum.values.size(); ++i) sum.values[i] += weight * one.values[i];
  }
  sum.level();
  return sum;
}

// Squares the matrix until one eigenvalue is left.
Vector top_eigenvector(Density power) {
  const std::size_t size = power.size;
  Density square = power;
  for (int round = 0; round < kMostSquarings; ++round) {
    for (std::size_t i = 0; i < size * size; ++i) {
      Complex sum = 0;
      for (std::size_t k = 0; k < size; ++k) {
        sum += times(power.at(i / size, k), std::conj(power.at(i % size, k)));
      }
      square.values[i] = sum;
    }
    const double purity = square.trace();
    square.level();
    std::swap(power, square);
    if (purity > 1 - 1e-8) break;
  }
  std::size_t best = 0;
  for (std::size_t i = 1; i < size; ++i) {
    if (power.at(i, i).real() > power.at(best, best).real()) best = i;
  }
  Vector column(size);
  for (std::size_t i = 0; i < size; ++i) column[i] = power.at(i, best);
  return unit(std::move(column));
}

// An eigenvector of the blend lies in one sector. So see whether the operators lead from it to all
// of the bond that is in use. Couplings are relative to the weights at both their ends.
bool splits(std::span<const Density> operators) {
  const Density all = blend(operators);
  std::vector<Vector> reached{top_eigenvector(all)}, leads;
  for (double weight_left = 1; reached.size() < all.size;) {
    const Vector& newest = reached.back();
    const double weight = dot(newest, image(all, newest)).real();
    if ((weight_left -= weight) < kUnusedWeight) return false;
    for (Vector& lead : leads) project_out(newest, lead);
    for (const Density& one : operators) {
      Vector& lead = leads.emplace_back(image(one, newest));
      for (const Vector& direction : reached) project_out(direction, lead);
      for (Complex& value : lead) value /= std::sqrt(std::max(weight, kUnusedWeight));
    }
    const Vector& strongest = *std::ranges::max_element(leads, {}, length);
    if (length(strongest) < kWeakCoupling * std::sqrt(weight_left)) return true;
    reached.push_back(unit(strongest));
  }
  return false;
}

// The parts in use between which every operator is exactly zero.
std::vector<Block> exact_blocks(const Density& all) {
  std::vector<Block> blocks;
  std::vector<bool> taken(all.size);
  for (std::size_t first = 0; first < all.size; ++first) {
    if (taken[first] || all.at(first, first) == 0.0) continue;
    Block& block = blocks.emplace_back(1, first);
    taken[first] = true;
    for (std::size_t next = 0; next < block.size(); ++next) {
      for (std::size_t other = 0; other < all.size; ++other) {
        if (taken[other] || all.at(block[next], other) == 0.0) continue;
        block.push_back(other);
        taken[other] = true;
      }
    }
  }
  return blocks;
}

std::vector<Density> restricted(std::span<const Density> operators, const Block& block) {
  std::vector<Density> parts;
  for (const Density& one : operators) {
    Density& part = parts.emplace_back(block.size());
    for (std::size_t row : block) {
      for (std::size_t column : block) part.values.push_back(one.at(row, column));
    }
    part.level();
  }
  return parts;
}

// A symmetry may then exchange the two, as flipping all spins does. No zeros enforce that.
bool alike(std::span<const Density> operators, const Block& first, const Block& second) {
  return first.size() == second.size() && std::ranges::all_of(operators, [&](const Density& one) {
           double sum = 0, difference = 0;
           for (std::size_t i = 0; i < first.size(); ++i) {
             sum += (one.at(first[i], first[i]) + one.at(second[i], second[i])).real();
             difference += (one.at(first[i], first[i]) - one.at(second[i], second[i])).real();
           }
           return std::abs(difference) <= kWeakCoupling * sum;
         });
}

}  // namespace

Sectors find_sectors(std::span<const Density> operators) {
  const std::vector<Block> blocks = exact_blocks(blend(operators));
  for (auto block = blocks.begin(); block != blocks.end(); ++block) {
    const auto is_twin = [&](const Block& other) { return alike(operators, *block, other); };
    if (std::any_of(blocks.begin(), block, is_twin) || splits(restricted(operators, *block))) {
      return Sectors::kHidden;
    }
  }
  return blocks.size() > 1 ? Sectors::kExact : Sectors::kNone;
}

std::size_t dimension_in_use(const Density& own, const Density& far) {
  const double purity = dot(own.values, own.values).real(), rank = std::round(1 / purity);
  const auto is_white = [&](double overlap) {
    return std::abs(overlap * rank - 1) < kUnusedWeight;
  };
  return is_white(purity) && is_white(dot(own.values, far.values).real()) ? rank : own.size;
}

}  // namespace harrow
