// Mixing: how a quick check sees the small terms that the answer drops, with the fast kernels.
//
// A fused multiply-add rounds without bias if its product has random digits around the sum's last
// place. Only a term that is below that place is dropped. So a quick check changes the basis of
// each sum a little, such that no factor is tiny beside the others:
//
//   rows     x' = x + r (w . x)
//   matrix   m' = m - w (m . r) / (1 + w . r)
//
// Here w is random and about 1, and r is random and about kMixedShare. Then m' . x' = m . x. That
// takes two multiply-adds for each number of the rows, whatever their values. If the matrix is
// complex, so is r, and then no real or imaginary part is tiny either.
//
// The price is a floor: a sum gets noise of about 2^-67 times its largest row and its largest
// factor, even if those never meet, and even if all its terms are zero. That can overstate an
// error, as under a gauge that spans 2^24, and near 2^65 it can shrink one away. So compensated
// runs settle any doubt that a quick one leaves, and check amplified jobs (accuracy/verdict.h).
#pragma once

#include <array>
#include <bit>
#include <functional>
#include <span>
#include <utility>

#include "base/element.h"
#include "tensor/dither.h"
#include "tensor/tunables.h"

namespace harrow {

// The random numbers. A sum of n terms takes the first n of them.
class MixingNumbers {
 public:
  explicit MixingNumbers(const Dither& dither)
      : dither_(dither.at(kMostTileExtent)), tilt_(draw(0) / 2) {}

  // Sums of so many terms may then be mixed, also by whole vectors.
  void prepare(std::size_t terms) {
    constexpr std::size_t kInVector = kRowBytes / sizeof(double);
    for (; drawn_ < terms || drawn_ % kInVector != 0; ++drawn_) {
      weights_[drawn_] = draw(2 * drawn_ + 1);
      shares_[drawn_] = draw(2 * drawn_ + 2) * kMixedShare;
    }
  }

  const double* weights() const { return weights_.data(); }
  // A complex r is these times 1 + i tilt().
  const double* shares() const { return shares_.data(); }
  double tilt() const { return tilt_; }

  // Of w and the shares.
  double overlap(std::size_t terms) const {
    double sum = 0;
    for (std::size_t k = 0; k < terms; ++k) sum += weights_[k] * shares_[k];
    return sum;
  }

 private:
  // Between 1 and 2, with either sign.
  double draw(std::uint64_t place) const {
    const double drawn = static_cast<std::int64_t>(dither_.at(place).seed) * 0x1p-63;
    return drawn < 0 ? drawn - 1 : drawn + 1;
  }

  const Dither dither_;
  const double tilt_;
  std::size_t drawn_ = 0;
  std::array<double, kMostTileExtent> weights_, shares_;
};

// How the sums of one step are mixed. If its matrices are made of blocks, as under a symmetry, the
// terms of each block are mixed by themselves. So the blocks that are exactly zero stay so.
class Mixer {
 public:
  static constexpr std::size_t kMostTermsInBlocks = 64;

  // All the terms of a sum together. The numbers must be prepared for them.
  explicit Mixer(const MixingNumbers& numbers) : numbers_(&numbers) {}

  // For packed columns. It leaves out a block of one term, if that cannot hide a small part.
  template <class T>
  Mixer(const MixingNumbers& numbers, const T* columns, std::size_t count, std::size_t terms,
        bool has_random_phases)
      : Mixer(numbers) {
    if (terms > kMostTermsInBlocks) return;
    std::array<std::uint64_t, kMostTermsInBlocks> blocks{};  // By their first term.
    std::uint64_t last = 0;
    for (std::size_t column = 0; column < count; ++column, columns += terms) {
      std::uint64_t used = 0;
      for (std::size_t k = 0; k < terms; ++k) used |= std::uint64_t{columns[k] != T()} << k;
      if (used == 0 || (used & ~last) == 0) continue;
      for (std::uint64_t& block : std::span(blocks).first(terms)) {
        if ((block & used) != 0) used |= std::exchange(block, 0);
      }
      if (std::cmp_equal(std::popcount(used), terms) && terms > 1) return;
      last = blocks[std::countr_zero(used)] = used;
    }
    has_blocks_ = true;
    const int least = is_real(kTypeOf<T>) || has_random_phases ? 2 : 1;
    for (std::size_t placed = 0; std::uint64_t block : std::span(blocks).first(terms)) {
      if (std::popcount(block) < least) continue;
      for (; block != 0; block &= block - 1) order_[placed++] = std::countr_zero(block);
      ends_ |= std::uint64_t{1} << (placed - 1);
    }
  }

  const MixingNumbers& numbers() const { return *numbers_; }
  bool has_blocks() const { return has_blocks_; }
  bool changes_nothing() const { return has_blocks_ && ends_ == 0; }

  // Calls visit(count, term) for each block, where term(k) is the number of its k-th term.
  [[gnu::always_inline]] void for_each_block(std::size_t terms, const auto& visit) const {
    if (!has_blocks_) return visit(terms, std::identity());
    std::size_t first = 0;
    for (std::uint64_t ends = ends_; ends != 0; ends &= ends - 1) {
      const std::size_t end = std::countr_zero(ends) + 1;
      visit(end - first, Terms{&order_[first]});
      first = end;
    }
  }

 private:
  struct Terms {
    [[gnu::always_inline]] std::size_t operator()(std::size_t k) const { return numbers[k]; }
    const std::uint8_t* numbers;
  };

  const MixingNumbers* numbers_;
  bool has_blocks_ = false;
  std::uint64_t ends_ = 0;  // The last place of each block in the order.
  std::array<std::uint8_t, kMostTermsInBlocks> order_;
};

}  // namespace harrow
