// The decisions of a search for a matrix's largest eigenvalues. It sees only small matrices, and
// says what to do with the large vectors. docs/eigenvalues.md is the user's view.
//
// It is the Krylov-Schur method (Stewart, 2001). The basis V is orthonormal, and A V = V H + v b,
// where v is the next vector to multiply. A full basis shrinks to the Schur vectors of the larger
// half of its Ritz values.
//
// One start finds each eigenvalue only once, and may overlook one. So when the wanted Ritz values
// have converged, their vectors are *locked*, and the search starts afresh, orthogonally to them.
// The other vectors are *active*. If an active Ritz value ranks among the wanted, it is converged
// and locked in turn. The search ends when a start has shown that nothing larger is left
// (exclusion.h).
//
// A small residual does not make a non-normal matrix's eigenvalue right. That is left to the job's
// further runs, which have other starts, other roundings and a smaller residual.
#pragma once

#include <span>

#include "execute/krylov/exclusion.h"
#include "execute/krylov/schur.h"
#include "tensor/dither.h"

namespace harrow::krylov {

struct Goal {
  std::uint32_t eigenvalues = 1, vectors = 0, most_products = 0;  // As in Krylov.
  std::uint64_t dimension = 0;
  bool is_real = false;
  double tolerance = 0;
  bool is_check = false, gives_vectors = false;
};

// Eigenvalues of about this modulus count as equal if they differ by less.
double tie_at(double modulus, const Goal& goal, double scale);

// A change of the basis: from `first` on, it becomes its old vectors times the matrix.
struct Rotation {
  std::uint32_t first = 0;
  Matrix matrix;
  bool keeps_next = true;  // The vector that followed the old ones then follows the new.
};

// A record, so that a checkpoint can hold it.
struct Search {
  // A random vector of this norm, orthogonal to the basis, has been normalised to be the next.
  void start(double norm);

  // The product of the next vector had these overlaps with the basis and that vector. What remained
  // had this norm, and has been normalised to follow them.
  Rotation advance(const Goal& goal, std::span<const Complex> overlaps, double norm);

  // Once it is finished: for each of `values`, the error that other runs may share, and so need not
  // show. `atol` is in their units.
  std::vector<double> doubts(const Goal& goal, double atol, const Dither& dither) const;

  // Once it is finished: how far a last place of the scale moves each of these Ritz values.
  std::vector<double> radii(std::span<const Complex> ritz_values, const Dither& dither) const;

  std::uint32_t size = 0, locked = 0;  // Vectors, without the next one.
  std::uint32_t products = 0;
  std::uint32_t given_up = 0;  // So many of the last eigenvalues, to save the others.
  bool needs_start = true;
  Matrix projection;  // H, with b below it.
  double scale = 0;   // The largest norm of a product.

  // For exclusion.h, since the last start.
  std::vector<Complex> discarded;
  double level = 0;

  bool is_finished = false;
  std::vector<Complex> values;  // The best so far, in order.
  std::uint32_t settled = 0;    // Once it is finished: how many of the first can be trusted.

  Restart restart;  // The last since the last start.

  static constexpr std::size_t kFirstFields = 12;
};

}  // namespace harrow::krylov
