// A RowProduct by a generated kernel.
#pragma once

#include "tensor/generated/kernel_cache.h"
#include "tensor/lift.h"
#include "tensor/passes/care.h"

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

  void multiply_plainly(const RowProduct& product) { run(plain_, product, nullptr); }
  void multiply_lifted(const RowProduct& product);
  // Compensated sums are left to the portable kernel.
  void multiply(const RowProduct& product, const Care& care);

 private:
  // A kernel is chosen and found when it is first needed.
  struct Variant {
    KernelSpec spec;
    Kernel kernel = nullptr;
    std::uint64_t clearings = 0;
  };

  void run(Variant& variant, const RowProduct& product, const Lift* lift);

  KernelCache* cache_;
  Variant plain_, lifted_;
};

}  // namespace harrow::generated
