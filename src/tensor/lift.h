// Lifted sums: how a check keeps the small terms that the answer drops. docs/accuracy.md has the
// argument, and journal/decisions/lifted-sums.md the figures.
//
// A fused multiply-add rounds without bias if its product has random digits around the sum's last
// place. A term below that place has none there, and is dropped. So a check keeps its running sum u
// about 2^28 times too small, and takes two operations for each term:
//
//   t = a * x + u          Beside so small a u, a term of 2^-81 of the sum still has a digit.
//   u = t * share + u      This product has random digits around u's last place, however small
//                          the term is. And if the term is far larger, a small u tips its rounding.
//
// The second also enlarges u by 1 + share. With a share of 1 / (scale + the number of later terms),
// those gains give every term the weight 1 / scale. So the sum is u * scale.
//
// Each rounding is relative to the sum's own terms. So no gauge makes a lifted sum noisier than a
// plain one, and zeros stay zero. Terms that cancel leave random digits, and need no dither.
//
// If complex numbers have random phases (Dither::turned), neither real product of a term is tiny
// beside the other, and both may go into one t.
#pragma once

#include <array>

#include "tensor/dither.h"
#include "tensor/tunables.h"

namespace harrow {

// The random numbers of some lifted sums. Sums of any lengths may share them.
class Lift {
 public:
  explicit Lift(const Dither& dither, std::size_t terms = 0) : scale_(drawn(dither)) {
    prepare(terms);
  }

  // Sums of so many real terms may then be made.
  void prepare(std::size_t terms) {
    for (int later = prepared_; later < static_cast<int>(terms); ++later)
      shares_[later] = 1 / (scale_ + later);
    if (static_cast<int>(terms) > prepared_) prepared_ = static_cast<int>(terms);
  }

  // By the number of later terms.
  const double* shares() const { return shares_.data(); }
  // Adding a count of terms to it is exact.
  double scale() const { return scale_; }

 private:
  static constexpr std::size_t kMostTerms = 2 * kMostTileExtent;

  // Nothing is rounded here, so it has the same bits on every processor.
  static double drawn(const Dither& dither) {
    constexpr double kLastPlace = kLeastLift * 0x1p-52;
    constexpr auto kChoices = static_cast<std::uint64_t>((kLeastLift - kMostTerms) / kLastPlace);
    return kLeastLift + static_cast<double>(dither.at(kMostTerms).seed % kChoices) * kLastPlace;
  }

  const double scale_;
  int prepared_ = 0;
  std::array<double, kMostTerms> shares_;
};

}  // namespace harrow
