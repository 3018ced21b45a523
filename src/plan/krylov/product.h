// A search for the largest eigenvalues of a row (docs/eigenvalues.md), as a program.
//
// Each *slice* is one product of the row with a vector, though no mode is sliced. A KrylovStep
// gives the vector, the operations of an ordinary tree multiply it, and another step takes the
// product into the basis. The basis and the search's state are invariant values, so they stay on
// the gang from slice to slice, and every checkpoint has them. All the slices are one range, which
// ends as soon as the search does: see execute/krylov/.
//
// The plan's network is the row, with two more indices that are on no tensor. The first is its
// output, and counts the eigenvalues. The second gives the state its size. The plan's path is that
// of the product, and so has one more leaf.
//
// The job's first output lists the eigenvalues. Each is also an output by itself, so that it has
// its own exponent and verdict. Any eigenvectors follow.
#pragma once

#include "plan/cost/gang_rates.h"
#include "plan/layout/limits.h"
#include "plan/program.h"

namespace harrow::krylov {

inline constexpr std::uint32_t kMostEigenvalues = 32, kMostVectors = 96, kMostProducts = 20'000;
// Of all the eigenvectors. One member adds them up, and every checkpoint has room for them.
inline constexpr double kMostVectorElements = 1 << 25;

// Each eigenvalue of a real row may take two vectors, and the search needs room beside those.
constexpr std::uint32_t least_vectors(std::uint32_t eigenvalues) {
  return 2 * eigenvalues + 4;
}

// Throws Refused unless the bonds pair up, and all three counts are within their limits.
void check_row(const Network& row, const Krylov& krylov);

// The axes of the outputs after the first.
std::vector<Indices> further_outputs(const Krylov& krylov);

// The most that the state takes: a small matrix, a root for each product, and some numbers.
Bytes state_bytes(const Krylov& krylov);

// The row with the plan's two further indices.
Network with_own_indices(Network row, const Krylov& krylov);

// Its last leaf is the vector, and its output the product.
Network product_network(Network row, const Krylov& krylov);

// These two are for a problem whose network is such a product, with the two further indices.
double basis_elements(const layout::Problem& problem);
Program build_search(const layout::Problem& problem, const layout::Limits& limits,
                     const GangRates& rates);

}  // namespace harrow::krylov
