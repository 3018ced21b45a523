// A tensor that is small enough for the checks to hold whole. They compare only directions and
// ratios, so it has no exponent.
#pragma once

#include <algorithm>
#include <functional>

#include "network/leaf_file.h"
#include "network/network.h"

namespace harrow {

struct SmallTensor {
  Indices axes;                 // Distinct.
  std::vector<Complex> values;  // Row-major.
};

using ReadTensor = std::function<SmallTensor(std::uint32_t tensor)>;

// Without repeats, in the order of first appearance.
Indices distinct(const Indices& axes);

// By index: how many tensors it is on. The output counts as one.
std::vector<std::uint32_t> count_ends(const Network& network);

// Takes the leaf's diagonals, and scales it so that its largest part is about 1.
SmallTensor read_small_tensor(const Network& network, LeafReader& leaves, std::uint32_t tensor);

// The standard product also looks for infinities, at several times the cost.
inline Complex times(Complex a, Complex b) {
  return {a.real() * b.real() - a.imag() * b.imag(), a.real() * b.imag() + a.imag() * b.real()};
}

// The larger of the two parts' sizes.
inline double largest_part(Complex value) {
  return std::max(std::abs(value.real()), std::abs(value.imag()));
}

}  // namespace harrow
