// Shifts the two factors of a rounded split, so that contractions of the split network can measure
// what the split has dropped. journal/decisions/checked-splits.md has the argument and the figures.
//
// A tensor G was split as L R, which leaves a residual E = G - L R of a few roundings. No ordinary
// perturbation of L and R shows E, since a network can cancel on both sides of G at once. So the
// shifts A and B are drawn at random, each about 1e-8 of its factor, such that A B is E on average:
//
//   (L + A)(R + B) = L R + A B + (A R + L B)
//   (L - A)(R - B) = L R + A B - (A R + L B)
//
// Every tensor has its own draws, so either product makes a network whose expected value is exactly
// that of the whole one, to all orders. In the mean of the two networks' values the terms of 1e-8
// cancel. What remains of the noise are products of two shifts, which are as small as roundings.
//
// A product of random numbers is far below its mean much more often than a sum is. So B also has
// noise that does not depend on A, and is so wide that every further gate in a product enlarges it.
#pragma once

#include <optional>
#include <random>

#include "base/element.h"
#include "network/low_rank.h"

namespace harrow {

class ShiftedHalves {
 public:
  // None if the entries are so large or small that shifts of them might leave the doubles' range.
  static std::optional<ShiftedHalves> of(std::span<const Complex> matrix, const Factors& factors);

  // The factors plus a draw of the shifts, and minus the same. Zeros stay zeros.
  // In a complex network the shifts have random phases, so that their noise has one too.
  std::pair<Factors, Factors> draw(std::mt19937_64& random,
                                   ElementType element = ElementType::kFloat64) const;

 private:
  Factors factors_;
  // Each entry of the residual, over the sum of the moduli of its terms in the product.
  std::vector<Complex> residual_;
};

}  // namespace harrow
