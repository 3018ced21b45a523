#include "execute/krylov/eigenvectors.h"

#include <algorithm>
#include <cmath>

namespace harrow::krylov {
namespace {

// Roundings leave the copies of one eigenvalue within so many of their radii. Physical rows have
// shown up to 206: journal/bugs/9-K4-each-output-has-its-own-goal.md.
constexpr double kRadiiOfCopies = 512;

// The places of the eigenvalues that count as equal to it.
std::vector<std::uint32_t> copies_of(Complex value, double tie, std::span<const Complex> values) {
  std::vector<std::uint32_t> places;
  for (std::uint32_t place = 0; place < values.size(); ++place) {
    if (std::abs(values[place] - value) <= tie) places.push_back(place);
  }
  return places;
}

// From the nearest Ritz value that is not among its `copies`. A further copy is at no distance.
double gap_beside(Complex value, std::size_t copies, std::span<const Complex> values) {
  std::vector<double> distances;
  for (const Complex other : values) distances.push_back(std::abs(other - value));
  std::ranges::sort(distances);
  return copies < distances.size() ? distances[copies] : INFINITY;
}

// How far the row is from a multiple of the identity, on the first so many Schur vectors. If that
// is more than roundings explain, they belong to distinct eigenvalues or to a Jordan chain.
double unevenness_of(const Schur& form, std::uint32_t count) {
  double most = 0;
  for (std::uint32_t column = 1; column < count; ++column) {
    for (std::uint32_t row = 0; row < column; ++row) {
      most = std::max({most, std::abs(form.triangle(row, column)),
                       std::abs(form.values[row] - form.values[column])});
    }
  }
  return most;
}

Matrix adjoint(const Matrix& matrix) {
  Matrix result{matrix.columns, matrix.rows};
  for (std::uint32_t j = 0; j < matrix.columns; ++j) {
    for (std::uint32_t i = 0; i < matrix.rows; ++i) result(j, i) = std::conj(matrix(i, j));
  }
  return result;
}

// Gram-Schmidt, twice. Returns the last column, which is no number if it depends on the others.
Matrix last_orthonormal_column(Matrix columns) {
  Matrix own;
  for (std::uint32_t j = 0; j < columns.columns; ++j) {
    own = columns.part(0, j, columns.rows, 1);
    const Matrix earlier = columns.part(0, 0, columns.rows, j);
    for (int pass = 0; pass < 2; ++pass) {
      const Matrix shadow = earlier * (adjoint(earlier) * own);
      std::ranges::transform(own.entries, shadow.entries, own.entries.begin(), std::minus());
    }
    const double norm = std::sqrt((adjoint(own) * own)(0, 0).real());
    for (Complex& entry : own.entries) entry /= norm;
    columns.put(0, j, own);
  }
  return own;
}

}  // namespace

std::vector<Eigenvector> eigenvectors_of(const Search& search, const Goal& goal,
                                         const Matrix& guides,
                                         const std::function<bool()>& is_positive) {
  std::vector<Eigenvector> vectors(search.values.size());
  if (search.settled == 0) return vectors;
  const auto form_of = [&](std::uint32_t size) {
    return Schur(search.projection.part(0, 0, size, size), /*is_real=*/false);
  };
  // The locked vectors have converged, and so have all if they span the whole space.
  const std::uint32_t known = search.size == goal.dimension ? search.size : search.locked;
  const Schur converged = form_of(known), all = form_of(search.size);
  const std::vector<double> radii = search.radii(search.values, Dither());
  for (std::uint32_t i = 0; i < search.settled; ++i) {
    const Complex value = search.values[i];
    const double tie = tie_at(std::abs(value), goal, search.scale);
    const std::vector<std::uint32_t> copies = copies_of(value, tie, converged.values);
    const auto rank =
        static_cast<std::uint32_t>(copies_of(value, tie, std::span(search.values).first(i)).size());
    if (rank >= copies.size()) continue;
    Schur form = converged;
    const std::uint32_t count = form.bring_forward(copies);
    if (unevenness_of(form, count) > std::min(tie, kRadiiOfCopies * radii[i])) continue;
    if (count > 1 && std::abs(value - search.values[0]) <= tie && is_positive()) continue;
    const Matrix space = form.vectors.part(0, 0, known, count);
    Matrix own =
        space * last_orthonormal_column(adjoint(space) * guides.part(0, 0, known, rank + 1));
    if (goal.is_real &&
        std::abs(value.imag()) <= tie / 2) {  // Its space is real, as the guides are.
      for (Complex& entry : own.entries) entry = entry.real();
    }
    const double doubt = 0x1p-52 * (1 + search.scale / gap_beside(value, count, all.values));
    if (doubt < 1 && std::isfinite(std::abs(own(0, 0)))) vectors[i] = {own.entries, doubt};
  }
  return vectors;
}

}  // namespace harrow::krylov
