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
// Nearly equal sums with one scale would round alike, and all show their small terms or all hide
// them. So only a few dozen sums are sure to have the same scale.
//
// Those of a block may even have equal operands, as when a check changes two equal columns alike.
// Their noise would then cancel in a difference. So in the last multiplication, each vector of sums
// has its scales *nudged* by a last place at random (Z34 in journal/bugs).
//
// If complex numbers have random phases (Dither::turned), neither real product of a term is tiny
// beside the other, and both may go into one t.
#pragma once

#include <array>
#include <cstring>

#include "tensor/dither.h"
#include "tensor/tunables.h"

namespace harrow {

// The random numbers of some lifted sums, of any lengths: a table of the shares 1 / (base + i).
// Each block of sums draws an offset into it, and each of its lanes reads from the next place.
class Lift {
 public:
  // So many scales serve about 50,000 equal sums. Among more sums they could all
  // miss a loss that is above the noise: see journal/bugs/Z10-equal-sums-round-alike.md.
  static constexpr int kOffsetsLog2 = 5;
  // A draw multiplies the state by this, and takes the top bits.
  static constexpr std::uint32_t kMultiplier = 0x2c9277b5;
  static constexpr int kOffsetShift = 32 - kOffsetsLog2;
  static constexpr std::size_t kScales = (1 << kOffsetsLog2) + kRowBytes / sizeof(double) - 1;
  // A block has no more vectors of sums than there are registers. Each reads from the next place.
  static constexpr std::size_t kMostVectors = 32, kNudges = kScales + kMostVectors - 1;

  // A vector's shares are at `shares + the number of later terms`.
  struct Block {
    const double* scales() const { return shares - kScales; }
    // What is added to those, for one vector of sums.
    const double* nudges(std::size_t vector) const { return scales() - kNudges + vector; }

    const double* shares;
  };

  explicit Lift(const Dither& dither, std::size_t terms = 0)
      : base_(drawn(dither)), state_(dither.at(kMostTerms + 1).seed | 1) {
    if (terms > 0) prepare(terms);
  }

  // Sums of so many real terms may then be made.
  void prepare(std::size_t terms) {
    const int end = static_cast<int>(kScales + terms) - 1;
    if (end <= prepared_) return;
    // Two at a time, since a short step takes hardly longer than this. The scales are exact.
    if (prepared_ == 0) {
      const std::size_t window = (state_ >> 1) % kWindows;
      std::memcpy(table_.data(), &kAllNudges[window], kNudges * sizeof(double));
      Pair scales{base_, base_ + 1};
#pragma GCC unroll 20
      for (std::size_t i = 0; i < kScales; i += 2, scales += 2) set_pair(i, scales);
    }
    int i = prepared_;
    for (Pair scales{base_ + i, base_ + (i + 1)}; i < end; i += 2, scales += 2)
      set_pair(kScales + i, 1 / scales);
    prepared_ = i;
  }

  Block next_block() {
    return {shares() + ((state_ *= kMultiplier) >> kOffsetShift)};
  }

  // For generated kernels, which draw by themselves.
  const double* shares() const {
    return table_.data() + kNudges + kScales;
  }
  std::uint32_t state() const {
    return state_;
  }

 private:
  static constexpr std::size_t kMostTerms = 2 * kMostTileExtent;
  static constexpr double kLastPlace = kLeastLift * 0x1p-52;  // Of a scale.

  // Half are zero. The second half of the cycle is minus the first, so they have no bias.
  static constexpr std::size_t kWindows = 256;
  static constexpr auto kAllNudges = [] {
    std::array<double, kWindows + kNudges> nudges{};
    std::uint32_t state = 1;
    for (std::size_t i = 0; i < nudges.size(); ++i) {
      state *= kMultiplier;
      const int places = static_cast<int>(state >> 31) - static_cast<int>(state >> 30 & 1);
      nudges[i] = i < kWindows / 2 ? places * kLastPlace : -nudges[i - kWindows / 2];
    }
    return nudges;
  }();

  using Pair [[gnu::vector_size(2 * sizeof(double))]] = double;
  void set_pair(std::size_t first, Pair pair) {
    std::memcpy(&table_[kNudges + first], &pair, sizeof pair);
  }

  // Nothing is rounded here, so it has the same bits on every processor.
  static double drawn(const Dither& dither) {
    constexpr auto kChoices =
        static_cast<std::uint64_t>((kLeastLift - kScales - kMostTerms) / kLastPlace);
    return kLeastLift + static_cast<double>(dither.at(kMostTerms).seed % kChoices) * kLastPlace;
  }

  const double base_;
  std::uint32_t state_;
  int prepared_ = 0;
  std::array<double, kNudges + 2 * kScales + kMostTerms> table_;  // Nudges, scales and shares.
};

}  // namespace harrow
