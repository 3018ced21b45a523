// A RowProduct by generated kernels, together with the copies and the measurements around it.
#pragma once

#include "tensor/generated/kernel_cache.h"

namespace harrow::generated {

// What is done along with the product.
struct Extras {
  // If it has parts, the rows are first copied from there to the product's input.
  TensorRows source;
  // If it has parts, the sums go there, and not to the product's output.
  TensorRows target;
  const double* weights = nullptr;  // For each batch and term, if the input is to be weighed.
  bool screens = false;             // Only for doubles.
  bool measures = false;
};

struct Findings {
  WeighedRows input;
  Extent output;
  // The screen found that the input's numbers, but for zeros, lie within this power of two.
  int spread_log2 = 0;
};

// Those that all of some packed matrices share. None, unless they are worth a kernel of their own.
Zeros zeros_of(ElementType type, const std::byte* elements, std::size_t matrices,
               std::size_t in_matrix);

// For one thread, and for products of one size.
class FusedProduct {
 public:
  // Whether this thread can run kernels for sums of so many terms.
  static bool serves(std::size_t inner);

  // `factors` is the matrix's type, which is that of the rows or the real one.
  FusedProduct(ElementType rows, ElementType factors, const RowProduct& like, Zeros zeros = {});

  // Its sums are plain, even if the product is `careful`.
  Findings multiply(const RowProduct& product, const Extras& extras);

 private:
  // Some turns of one height, and the kernel that they last had.
  struct Turns {
    std::uint32_t count = 0;
    KernelSpec spec;
    Kernel kernel = nullptr;
    std::uint64_t clearings = 0;
  };

  template <class Real>
  Findings multiply_in(const RowProduct& product, const Extras& extras);
  void run(Turns& turns, Duties duties, KernelCall& call);

  KernelCache* cache_;
  std::array<Turns, 2> turns_;
  std::uint32_t terms_ = 0;  // Of all blocks, turns and batches. Each can request lines.
};

}  // namespace harrow::generated
