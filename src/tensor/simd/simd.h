// The inner loops, compiled from one source for each element type and instruction set.
//
// They work on *rows*. A row is one cache line of elements, 4 complex numbers or 8 real ones,
// each for another choice of the spectators. These are its *lanes*. A step does the same to every
// lane, so it is plain multiply-adds of whole rows by single numbers of the operand.
#pragma once

#include <limits>
#include <span>

#include "tensor/dither.h"
#include "tensor/loops.h"
#include "tensor/scaling.h"
#include "tensor/tunables.h"

namespace harrow {

struct alignas(kRowBytes) Row {
  std::byte bytes[kRowBytes];
};

// From one row of a buffer to another, in bytes, which saves the kernel a multiplication.
using RowOffset = std::uint32_t;

constexpr std::uint64_t lanes_of(ElementType type) {
  return kRowBytes / size_of(type);
}

inline constexpr std::uint64_t kMostLanes = 2 * lanes_of(ElementType::kFloat64);  // Of a wide row.

// Generated kernels need a complex row as one vector of real parts and one of imaginary parts. With
// AVX-512 that is a *wide* row, of two cache lines and twice the lanes.
struct RowForm {
  std::uint8_t lines = 1;
  bool parts_apart = false;
};

// A tensor to read, and the exponent to express it with.
struct Source {
  template <class T>
  T at(Location location) const {
    const Part& part = parts[part_of(location)];
    const auto scale = scale_for<RealOf<T>>(part.magnitude, exp2);
    return part.as<T>()[offset_of(location)] * scale.excess * scale.most;
  }

  std::span<const Part> parts;
  std::int64_t exp2 = 0;
};

// A matrix in a tensor: each element is at the sum of `start`, its column's and its term's.
struct MatrixPlaces {
  Location start = 0;
  std::span<const Location> columns, terms;
};

struct RowPlace {
  Location location = 0;
  std::uint64_t row = 0;
};

// Where the first rows of a buffer lie in a tensor: each element at the sum of `start`, its row's
// location and its lane's.
struct TilePlaces {
  std::span<const Location> lanes;  // Missing lanes are zeros.
  Location start = 0;
  std::span<const RowPlace> rows;
  std::uint64_t stretch = 1;  // As stretch_of(rows).
};

// The largest number such that the rows come in stretches of so many consecutive locations.
std::uint64_t stretch_of(std::span<const RowPlace> rows);

// Cache lines that will soon be needed.
using LinesAhead = std::span<const std::byte* const>;

// output[batch_rows[b] + group_rows[g] + column_rows[c]] =
//     the sum over k of input[b][g][k] * matrix[b][c][k], for k below `inner`.
struct RowProduct {
  const Row* input = nullptr;
  const std::byte* matrix = nullptr;
  const std::byte* shared = nullptr;  // Only if the matrix was prepared for three multiplications.
  Row* output = nullptr;
  std::size_t inner = 0;
  std::span<const RowOffset> batch_rows, group_rows, column_rows;
  Dither dither = {};
  // Requested a few at a time, so that they arrive while the arithmetic goes on.
  LinesAhead ahead = {};
  RowForm form = {};
  // A sum is made in so many even stretches, each from zero, and the longer ones last. A large term
  // then absorbs only the small ones of its own stretch, and the others' totals.
  std::size_t stretches = 1;
};

// A sum of squares starts from this, and is relieved of it at the end. A fused multiply-add then
// never underflows, however small the square is, and the flag speaks of the tensors alone.
template <class Real>
constexpr Real kSquaresFloor =
    std::numeric_limits<Real>::min() / std::numeric_limits<Real>::epsilon();

struct WeighedRows {
  double squares = 0;
  double weighted_squares = 0;
};

// No sum of squares raises the underflow flag, where the processor has a fused multiply-add.
struct SimdKernels {
  void (*gather)(const Source& source, const TilePlaces& places, Row* rows);
  void (*scatter)(const Row* rows, const TilePlaces& places, std::span<const Part> target);
  // Writes matrix[column][term], and for each term the sum of its squares over the columns.
  void (*pack)(const Source& source, const MatrixPlaces& places, std::byte* matrix,
               double* weights);
  // Rewrites a packed matrix for three multiplications, if its numbers allow them, and returns its
  // shared factors. Otherwise it changes nothing, and returns null. It needs room_for_matrix().
  const std::byte* (*prepare_three)(std::byte* matrix, std::size_t columns, std::size_t terms,
                                    std::uint64_t seed);
  // Whether a packed matrix, not yet rewritten, calls for sums with compensation and dither.
  bool (*needs_care)(const std::byte* matrix, std::size_t columns, std::size_t terms,
                     const Dither& dither);
  // Of one column of such a matrix, in a check: see kMostSpreadLog2.
  int (*spread_of_column)(const std::byte* column, std::size_t terms, const Dither& dither);
  // Whether the rows call for compensation.
  bool (*has_lopsided_rows)(const RowProduct& product);
  // passes/care.h chooses among these. The first two are only for plain rows. The second needs
  // doubles and a fused multiply-add, and is otherwise null.
  void (*multiply_plainly)(const RowProduct& product);
  void (*multiply_lifted)(const RowProduct& product);
  void (*multiply_carefully)(const RowProduct& product);
  // sums = sum_scale * sums + term_scale * terms, rounded at random and without bias.
  void (*add)(std::span<std::byte> sums, Scale<> sum_scale, const std::byte* terms,
              Scale<> term_scale, const Dither& dither);
  // These add the noise that stands for an underflow. It is at least `floor`.
  void (*add_floor)(std::span<std::byte> elements, double floor, const Dither& dither);
  void (*add_floor_to_output)(const RowProduct& product, double floor);
  // Each group has a row for each weight.
  WeighedRows (*weigh)(const Row* rows, std::size_t groups, std::span<const double> weights);
  WeighedRows (*weigh_wide)(const Row* rows, std::size_t groups, std::span<const double> weights);
  Extent (*measure)(std::span<const std::byte> elements);

  const char* instruction_set;
  std::size_t vector_width;  // In doubles.
};

// Those for the best instruction set of this processor.
const SimdKernels& simd(ElementType type = ElementType::kComplex128);

}  // namespace harrow
