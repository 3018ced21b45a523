// The inner loops of wide arithmetic, compiled from one source for each instruction set. They give
// the same bits on all of them.
//
// They work on *rows* of real numbers, one in each lane. A complex step of k terms and n columns is
// a real one of 2k terms and 2n columns.
//
// A sum begins at an *offset* of four times its terms' moduli. Its high part then stays within a
// quarter of that offset, so what each addition took from a term is an exact difference, and the
// rest goes into the low part. That is 7 operations a term, where the textbook has 12. Since the
// offset comes from each sum's own terms, a diagonal gauge costs no digit.
//
// A check adds noise to each term. But if the terms cancel, that leaves a whole number of the low
// part's last places, which is 0 once in a hundred times. So it adds a little more to the total.
#pragma once

#include <span>

#include "tensor/loops.h"
#include "tensor/scaling.h"
#include "tensor/wide/number.h"
#include "tensor/wide/tunables.h"

namespace harrow::wide {

struct alignas(64) Row {
  double high[kLanes];
  double low[kLanes];
};

// One part of a tensor, and what to multiply it by when it is read.
struct Stored {
  Number* numbers = nullptr;
  Scale<> scale;
};

// Row r has, in lane l, the real number at lanes[l] + rows[r]. Missing lanes are zeros.
struct Places {
  std::span<const Location> lanes, rows;
};

struct Coefficient {
  double high = 0, low = 0;
  double offset = 0;  // Four times its modulus.
};

// Matrices of one shape, each as [term][column].
struct Matrices {
  Coefficient* coefficients = nullptr;
  // Of each term: its coefficients' squares, brought to the level of 1. Without them, no row is
  // weighed.
  double* weights = nullptr;
  bool has_low_parts = false;
};

// For each group and column:
//   output[group.output + columns[c]] = scale * the sum over t of
//       input[group.input + terms[t]] * matrix[group.matrix][t][c].
struct Sums {
  struct Group {
    std::uint32_t input = 0, output = 0, matrix = 0;
  };

  const Row* input = nullptr;
  Row* output = nullptr;
  Matrices matrices;
  std::span<const Group> groups;
  std::span<const Location> terms, columns;
  double scale = 1;   // A power of two.
  bool adds = false;  // To what the output holds.
  double noise = 0;   // In a check: kNoise, or more.
  std::uint64_t seed = 0;
};

// What was seen of the rows that some sums read.
struct Weighed {
  void include(const Weighed& other) {
    input.include(other.input);
    terms += other.terms;
  }

  Extent input;
  double terms = 0;  // The squares of all the products.
};

// No sum of squares raises the underflow flag.
struct Kernels {
  void (*gather)(std::span<const Stored> tensor, const Places& places, Row* rows);
  Extent (*scatter)(const Row* rows, const Places& places, std::span<const Stored> tensor);
  Weighed (*multiply)(const Sums& sums);
};

// Those for the best instruction set of this processor.
const Kernels& kernels();

}  // namespace harrow::wide
