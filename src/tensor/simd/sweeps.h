// The inner loops of tensor/guards/. Each goes through consecutive numbers once.
#pragma once

#include <span>

#include "base/element.h"
#include "tensor/guards/seal.h"
#include "tensor/simd/simd.h"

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

// Consecutive rows of a tile, and what to sum them with. It has a shadow or weights, and only one
// of them if it seals.
struct WatchedChunk {
  const Row* rows = nullptr;
  std::size_t count = 0, lines = 1;
  const std::byte* weights = nullptr;  // A real number for each row, which counts `factor` times.
  double factor = 1;
  const std::byte* shadow = nullptr;  // An element for each row. These two serve only doubles.
  bool seals = false;
};

// Sums of such rows, lane by lane.
struct LaneSums {
  using Sum = std::array<Row, 2>;

  Sum weighted{};
  std::array<Sum, 2> shadowed{};  // With the shadow's real parts, and with its imaginary parts.
  WordSum words;
};

struct Sweeps {
  void (*watch)(const WatchedChunk& chunk, LaneSums& sums);
  // The sum of a row's elements, each times its lane's weight.
  Complex (*sum_lanes)(const Row* row, RowForm form, const double* weights);
  void (*fold)(const FoldedRow& row);
  // Of doubles, and with no conjugate.
  Complex (*inner_product)(std::span<const std::byte> first, const std::byte* second);
  // Of fewer than 2^32 doubles. It requests as many bytes from `next` on.
  WordSum (*sum_words)(std::span<const std::byte> numbers, const std::byte* next);
};

const Sweeps& sweeps(ElementType type);

}  // namespace harrow
