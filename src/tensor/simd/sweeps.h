// The inner loops of tensor/guards/. Each goes through consecutive numbers once.
#pragma once

#include <span>

#include "base/element.h"
#include "tensor/dither.h"
#include "tensor/guards/seal.h"

namespace harrow {

// target[g] += factor * (the sum over k of source[g][k] * weights[k]).
struct FoldedRow {
  const std::byte* source = nullptr;
  std::size_t groups = 0;
  std::size_t terms = 0;
  const std::byte* weights = nullptr;  // In the source's precision, one for each real number.
  double factor = 1;
  double* target = nullptr;  // Real or complex, like the source.
};

struct Sweeps {
  void (*fold)(const FoldedRow& row);
  // Of doubles, and with no conjugate.
  Complex (*inner_product)(std::span<const std::byte> first, const std::byte* second);
  // Of fewer than 2^32 doubles. It requests as many bytes from `next` on.
  Seal (*seal)(std::span<const std::byte> numbers, const std::byte* next);
  // Adds up to half of `width`, with either sign, to each float that is not zero.
  void (*roughen)(std::span<std::byte> numbers, float width, const Dither& dither);
};

const Sweeps& sweeps(ElementType type);

}  // namespace harrow
