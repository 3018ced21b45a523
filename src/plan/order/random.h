// The search's random numbers: fast, seeded, and the same on every standard library.
#pragma once

#include <cstddef>
#include <cstdint>

namespace harrow::order {

// SplitMix64.
class Random {
 public:
  explicit Random(std::uint64_t seed) : state_(seed) {}

  std::uint64_t bits() {
    std::uint64_t mixed = state_ += 0x9e3779b97f4a7c15;
    mixed = (mixed ^ (mixed >> 30)) * 0xbf58476d1ce4e5b9;
    mixed = (mixed ^ (mixed >> 27)) * 0x94d049bb133111eb;
    return mixed ^ (mixed >> 31);
  }

  std::size_t below(std::size_t end) { return bits() % end; }

  // In (0, 1).
  double fraction() { return (static_cast<std::int64_t>(bits() >> 12) + 0.5) * 0x1p-52; }

  double between(double low, double high) { return low + (high - low) * fraction(); }

 private:
  std::uint64_t state_;
};

}  // namespace harrow::order
