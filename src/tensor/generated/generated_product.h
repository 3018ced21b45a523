// A RowProduct by a generated kernel.
#pragma once

#include "tensor/generated/kernel_cache.h"

namespace harrow::generated {

// Those that all of some packed matrices share. None, unless they are worth a kernel of their own.
Zeros zeros_of(ElementType type, const std::byte* elements, std::size_t matrices,
               std::size_t in_matrix);

// The rows that generated kernels need. They are plain ones if this process can run no such kernel.
RowForm form_for(ElementType type);

// For one thread, and for products of one size.
class GeneratedProduct {
 public:
  // Whether this thread can run kernels on such rows.
  static bool serves(ElementType rows, RowForm form);

  // `factors` is the matrix's type, which is that of the rows or the real one.
  GeneratedProduct(ElementType factors, const RowProduct& like, Zeros zeros = {});

  // Its sums are plain, even if the product is `careful`.
  void multiply(const RowProduct& product);

 private:
  KernelCache* cache_;
  KernelSpec spec_;
  Kernel kernel_ = nullptr;
  std::uint64_t clearings_ = 0;
};

}  // namespace harrow::generated
