// The inner loops of sampled correction, for each instruction set. They make the errors of a plain
// step unbiased, whatever its roundings did: docs/proof-for-circuits.md has the argument.
//
// A *sample* is one lane of one group of a RowProduct: the terms from which one matrix makes its
// columns. Its *weight* grows with its squares, and is how often it is drawn, on average. A sample
// that is drawn is done again in wide arithmetic, and gets its correction divided by its weight.
#pragma once

#include <span>
#include <vector>

#include "tensor/simd/simd.h"
#include "tensor/wide/kernel.h"

namespace harrow {

// No sample has less weight, so no correction is enlarged more than 256 times in one draw.
inline constexpr double kLeastWeight = 0x1p-8;

// The complex columns in a wide row.
inline constexpr std::size_t kColumnsInRow = wide::kLanes / 2;

// What one thread needs for one step, and what it has seen there.
struct StepSampler {
  // The exact operand as [matrix][set of columns][term], from the product's first matrix on.
  const wide::Row* matrices = nullptr;
  double scale = 1;  // The power of two by which the plain operand is larger.
  double least_weight = kLeastWeight, gain = 0;  // A weight is the first, plus gain times squares.

  double most_squares = 0;     // Of any sample.
  double largest_rounded = 0;  // Of the numbers that were rounded at random.
};

// For samples that are done again together.
struct SampleRoom {
  struct Drawn {
    std::byte* output = nullptr;  // Its lane, in its group's place.
    double factor = 0;
  };

  // It keeps room for any shape that it was given.
  void fit(std::size_t terms, std::size_t columns);
  static std::size_t most_samples(std::size_t terms, std::size_t columns);

  std::vector<Drawn> drawn;
  std::vector<wide::Coefficient> coefficients;
  std::vector<wide::Sums::Group> groups;
  std::vector<Location> terms;  // 0, 1, 2 and so on.
  std::vector<wide::Row> sums, corrected;
};

struct SamplingKernels {
  // After a plain kernel has made the product, of complex doubles. The coins are its dither's.
  void (*correct)(const RowProduct& product, StepSampler& sampler, SampleRoom& room);
  // Replaces each high part by one of the two doubles next to high + low, with that sum as its
  // mean. Returns the largest modulus of the nearest ones.
  double (*round_at_random)(std::span<wide::Row> rows, std::uint64_t seed);
};

const SamplingKernels& sampling_kernels();

}  // namespace harrow
