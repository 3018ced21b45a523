// The wide arithmetic of add_to() and add_product(), which keep the magnitudes themselves.
#pragma once

#include "tensor/wide/product.h"

namespace harrow::wide {

// Uniform in [-1, 1), from the dither's seed alone.
inline double draw(const Dither& dither) {
  return static_cast<double>(static_cast<std::int64_t>(dither.seed)) * 0x1p-63;
}

// sums = sum_scale * sums + term_scale * terms. A check adds its noise wherever that may round.
void add(std::span<std::byte> sums, Scale<> sum_scale, const std::byte* terms, Scale<> term_scale,
         const Dither& dither);

// Adds the product to the sum, and leaves that with the exponent `exp2`.
Product::Tally add_product(const ProductShape& shape, const Part& left, const Part& right,
                           const Part& sum, std::int64_t exp2, Workers& workers);

}  // namespace harrow::wide
