// A random diagonal gauge on every index of a network, and a random factor on every leaf. They
// cancel in the network's value. But no two entries of any tensor then have the same last digits,
// so their roundings are as good as independent, however regular the network is.
#pragma once

#include <cstdint>
#include <vector>

#include "network/network.h"
#include "tensor/dither.h"

namespace harrow {

// The factors for the values of one axis of a leaf.
struct AxisGauge {
  long double compute(std::uint64_t value) const;

  Dither own, next;  // That of the next axis with the same index.
  std::uint64_t size = 0;
  std::vector<long double> table;  // Empty if few of them are wanted.
};

// The factors for one leaf's elements. Each is within a few percent of 1 in modulus.
struct LeafGauge {
  // `offset` is row-major in the leaf. It rounds once.
  Complex apply(Complex value, std::uint64_t offset) const;

  std::complex<long double> factor = 1;
  std::vector<AxisGauge> by_axis;
};

class Gauges {
 public:
  // If it is `turned`, the leaves' factors have random phases.
  Gauges(const Network& network, bool turned);

  // For so many of its elements. A slice may have far fewer than a sliced index has values.
  LeafGauge of(std::uint32_t leaf, std::uint64_t elements) const;

 private:
  // All leaves' axes are numbered in turn. Those that have the same index form a ring.
  const Network& network_;
  bool turned_;
  std::vector<std::uint32_t> first_axis_;    // By leaf.
  std::vector<std::uint32_t> next_in_ring_;  // By axis.
};

}  // namespace harrow
