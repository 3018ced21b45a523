// The cache lines that a thread will soon move, which it requests while it multiplies.
//
// A core that only copies waits for memory most of the time, since it can await just a few lines at
// once. So the steps of a tile request the lines of its own output, and of the next tile's input, a
// few for each block of sums.
#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>

#include "tensor/simd/simd.h"

namespace harrow::sectors {

struct LineRequests {
  static constexpr unsigned kFractionBits = 8;

  // The lines to request each time that so many rows are written.
  std::ptrdiff_t quota(std::size_t rows) const { return (rows * per_row >> kFractionBits) + 1; }

  [[gnu::always_inline]] void make(std::ptrdiff_t quota) {
    constexpr int kIntoL2 = 2;
    for (const auto* const stop = next + std::min(quota, end - next); next != stop; ++next)
      __builtin_prefetch(*next, 0, kIntoL2);
  }

  const std::byte *const *next = nullptr, *const *end = nullptr;
  std::size_t per_row = 0;
};

// Lines beyond its capacity are left out.
class LineList {
 public:
  explicit LineList(std::size_t capacity)
      : lines_(std::make_unique_for_overwrite<const std::byte*[]>(capacity)),
        end_(lines_.get()),
        limit_(end_ + capacity) {}

  void clear() { end_ = lines_.get(); }

  // Room for so many more, which the caller fills. Null if there is none.
  const std::byte** extend(std::size_t count) {
    if (count > static_cast<std::size_t>(limit_ - end_)) return nullptr;
    end_ += count;
    return end_ - count;
  }

  // For steps that write about so many rows.
  LineRequests spread_over(std::size_t rows) const {
    const std::size_t count = end_ - lines_.get();
    return {lines_.get(), end_, (count << LineRequests::kFractionBits) / (rows + 1)};
  }

 private:
  std::unique_ptr<const std::byte*[]> lines_;
  const std::byte **end_, **limit_;
};

}  // namespace harrow::sectors
