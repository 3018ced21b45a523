// The order of eigenvalues, and how sure each one's place in it is.
//
// A place is a claim about all the other eigenvalues. If roundings split a Jordan block at 1 into
// 1 + 1e-8 and 1 - 1e-8, a true eigenvalue i comes between the two, in every run. Its value is
// right, and its place is wrong. So each value has a disc, and a place is sure only if it is the
// same wherever in their discs the eigenvalues are.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "base/units.h"

namespace harrow::krylov {

using Places = std::vector<std::uint32_t>;
// Gives the distance within which two numbers of about this modulus count as equal.
using Tie = std::function<double(double modulus)>;

// By falling modulus, then by falling real part, and then by falling imaginary part. Real parts
// within `noise` of each other are compared by their angles, which tell 1 from exp(1e-9 i). Among
// equal values the first `favoured` lead.
Places ranked(std::span<const Complex> values, std::uint32_t favoured, const Tie& tie,
              double noise);

struct Disc {
  Complex value;
  double radius = 0;  // How far roundings move it.
  double width = 0;   // Of its cluster (clusters.h). Errors leave such a value too large.
};

// What a user has been told of ties.
struct Ties {
  Tie promised;   // Moduli that differ by much less must be ordered as equal ones.
  Tie permitted;  // Those that differ by much more must not.
  Tie conjugate;  // Within it of each other's conjugates, two have exactly one modulus. Or below 0.
};

// For each of the first `count`, which are in order: how far from its value the eigenvalue that has
// its place may be, or 0 if that place is sure. The other discs follow in any order.
std::vector<double> doubts_of_places(std::span<const Disc> discs, std::size_t count,
                                     const Ties& ties);

}  // namespace harrow::krylov
