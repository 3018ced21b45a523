// The inner loops, compiled from one source for each instruction set and chosen at run time.
//
// They work on rows. A row holds one element for each of kLanes choices of the spectators, with
// real and imaginary parts apart, so that a step is plain multiply-adds with no shuffles.
#pragma once

#include <span>

#include "tensor/loops.h"
#include "tensor/scaling.h"
#include "tensor/tunables.h"

namespace harrow {

// Only the kernels know the order of the lanes.
struct alignas(64) Row {
  double real[kLanes];
  double imaginary[kLanes];
};

// Some elements of an operand, each to be multiplied by `scale`.
struct Column {
  const Complex* start = nullptr;
  std::span<const Location> offsets;
  double scale = 1;
};

// A tensor to read, and the exponent to express it with.
struct Source {
  std::span<const Part> parts;
  std::int64_t exp2 = 0;

  Complex operator[](Location location) const {
    const Part& part = parts[part_of(location)];
    return part.data[offset_of(location)] * scale_for(part.magnitude, exp2);
  }
};

struct RowPlace {
  Location location = 0;
  std::uint64_t row = 0;
};

// Where some rows lie in a tensor: each element at the sum of `start`, its row's and its lane's.
struct TilePlaces {
  std::span<const Location> lanes;  // From 1 to kLanes. Missing lanes are zeros.
  Location start = 0;
  std::span<const RowPlace> rows;
};

// Cache lines that will soon be needed: the one at `offset` elements from each address.
struct LinesAhead {
  std::span<const Complex* const> addresses;
  std::uint64_t offset = 0;
};

// output[group_rows[g] + column_rows[c]] =
//     sum over k of input[g * inner + k] * matrix[c * inner + k]
struct RowProduct {
  const Row* input = nullptr;
  const Complex* matrix = nullptr;
  Row* output = nullptr;
  std::size_t inner = 0;
  std::span<const std::uint16_t> group_rows;
  std::span<const std::uint16_t> column_rows;
  // Cache lines to request, a few at a time, so that they arrive while the arithmetic goes on.
  LinesAhead to_read = {}, to_write = {};
};

struct WeighedRows {
  double squares = 0;
  double weighted_squares = 0;
};

struct SimdKernels {
  // Returns the sum of the squares that it read.
  double (*gather)(const Source& source, const TilePlaces& places, Row* tile);
  Extent (*scatter)(const Row* tile, const TilePlaces& places, std::span<const Part> target);
  // Adds each element's square to its weight.
  void (*pack)(const Column& column, Complex* factors, double* weights);
  void (*multiply)(const RowProduct& product);
  void (*multiply_add)(const RowProduct& product);  // Requests no lines.
  // Each group has a row for each weight.
  WeighedRows (*weigh)(const Row* rows, std::size_t groups, std::span<const double> weights);
  Extent (*measure)(std::span<const Complex> values);

  const char* instruction_set;
  std::size_t vector_width;  // In doubles.
};

// Those for the best instruction set of this processor.
const SimdKernels& simd();

}  // namespace harrow
