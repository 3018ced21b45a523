// Shows that a matrix A has no eigenvalue outside a circle, whether or not it is normal.
//
// A Krylov method, restarts and all, makes from its start r a vector p(A) r of norm 1. It knows p:
// the roots are its Ritz values, present and discarded. If w is a left eigenvector of norm 1 for
// the eigenvalue z, then |p(z)| |w r| = |w p(A) r| <= 1. The parts of r are uniform in [-1, 1], so
// |w r| is below d with a chance of at most 2 d, however large r is. (No section of a unit cube has
// an area above sqrt(2): Ball, 1986.) So where |p| exceeds 1 / d, there is no eigenvalue but with
// that chance.
//
// This is exact for a matrix that differs from A by the roundings of the products. For A
// itself, |w r| may be larger by a rounding times the norm of x, the method's own solution of
// (z - A) x = r. That matters near a Jordan block, where x is as large as 1 over a rounding.
#pragma once

#include <span>

#include "base/units.h"
#include "execute/krylov/schur.h"

namespace harrow::krylov {

inline constexpr double kLeastOverlap = 0x1p-12;  // It is d.

// Whether the product of |z - root| is surely at least exp(`level`) wherever |z| >= radius.
bool is_large_outside(std::span<const Complex> roots, double radius, double level);

struct Restart {
  std::uint32_t kept = 0;  // Active vectors.
  double level = 0;        // The logarithm of the product of all remainders' norms until then.
};

// The logarithm of the norm of what x has gained since the `restart`, for a start of norm 1. It is
// the largest at the points of the circle that lie beside a Ritz value, but not within `reach` of
// one. `active` is the projection on the active vectors.
double log_gain_of_roundings(const Matrix& active, std::span<const Complex> discarded,
                             const Restart& restart, double radius, double reach);

}  // namespace harrow::krylov
