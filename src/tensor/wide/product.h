// One wide step of any shape, as matrix products. Panels are gathered straight from the tensors'
// own layouts. The first factor has the *rows*, which go into the lanes, and the second the
// *columns*.
#pragma once

#include "tensor/matrix_product.h"
#include "tensor/wide/step.h"

namespace harrow::wide {

class Product {
 public:
  struct Tensors {
    std::span<const Stored> first;
    std::span<const Stored> second;  // Read as pack() wants it.
    std::span<const Stored> output;
    double scale = 1;
    bool adds = false;            // To the output, as its scale reads it.
    std::int64_t boost_log2 = 0;  // The part of `scale` that enlarges what underflow has taken.
    Dither dither = {};
  };

  struct Tally {
    void include(const Tally& other);

    Weighed first;
    double second = 0;  // Its squares, at the level of 1.
    Extent output;
    bool underflowed = false;
  };

  // The loops are over the first factor, the second and the output.
  Product(ElementType type, Loops batch, Loops rows, Loops inner, Loops columns);
  // Of dense, row-major matrices.
  explicit Product(const ProductShape& shape);

  // From sizes alone. Each thread needs the scratch rows, which are under kPackingBytesPerThread.
  static std::uint64_t scratch_rows(const ProductShape& shape);
  static std::uint64_t panels(const ProductShape& shape);
  static double cost(const ProductShape& shape);  // As RunCost::weighted_multiply_adds.

  // Does one share of the panels. No bit depends on how many shares there are.
  Tally compute(const Tensors& tensors, std::uint64_t share, std::uint64_t shares,
                Row* scratch) const;

  const ProductShape& shape() const { return shape_; }
  Bytes table_bytes() const;

 private:
  class Panel;

  Loops batch_, rows_, inner_, columns_;
  ProductShape shape_, panel_;
};

// left[batch, rows, inner] * right[batch, inner, columns], from doubles, as wide numbers in the
// order [batch, rows, columns]. `shape.element` says whether all are real or complex. Unless it
// underflows, each sum of n real terms is within n * 2^-99 of the sum of its terms' moduli. It runs
// on the caller's thread, allocates, and adds no noise. The thread must round to the nearest.
std::vector<Number> multiply_doubles(const ProductShape& shape, const double* left,
                                     const double* right);

}  // namespace harrow::wide
