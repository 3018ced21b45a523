// Makes the products of a step by generated kernels where it can, and else by the portable ones.
#pragma once

#include "tensor/generated/kernel_cache.h"
#include "tensor/sectors/product_kernel.h"

namespace harrow::sectors {

// It belongs to the thread that makes it, which must generate no other kernel while it lives.
class StepMultiplier {
 public:
  explicit StepMultiplier(bool generates);

  // `type` is the operand's. Returns the end of what it wrote.
  Row* multiply(const StepCall& call, ElementType type, Sums sums);

 private:
  struct Recent {
    ProductSpec spec;
    ProductSpec::Kernel kernel = nullptr;
  };

  ProductSpec::Kernel kernel_for(ProductSpec spec);

  generated::KernelCache* cache_;
  std::uint16_t vector_bytes_;
  std::array<Recent, 64> recent_;  // A product is too short for a search in the cache.
};

}  // namespace harrow::sectors
