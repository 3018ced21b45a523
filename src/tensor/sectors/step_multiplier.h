// Makes the products of a step by generated kernels where it can, and else by the portable ones.
#pragma once

#include "tensor/generated/kernel_cache.h"
#include "tensor/sectors/product_kernel.h"

namespace harrow::sectors {

// It belongs to the thread that makes it, which must generate no other kernel while it lives.
class StepMultiplier {
 public:
  StepMultiplier(Role role, bool generates);

  // The lines that the next steps request.
  void request(const LineRequests& requests) { cursor_.requests = requests; }

  // `type` is the operand's. The call needs no role and no requests. Returns the end of its output.
  Row* multiply(const StepCall& call, ElementType type, Sums sums);

 private:
  static constexpr int kRecentLog2 = 7;

  struct Recent {
    std::uint64_t key = 0;
    ProductSpec::Kernel kernel = nullptr;  // Null for a product that has none.
  };

  ProductSpec::Kernel kernel_for(const Product& product, ElementType type, Sums sums);
  ProductSpec::Kernel find_kernel(const Product& product, ElementType type, Sums sums);
  Row* multiply_portably(StepCall call, ElementType type, Sums sums);

  generated::KernelCache* cache_;
  Role role_;
  ProductCursor cursor_{};
  std::array<Recent, 1 << kRecentLog2>
      recent_;  // A product is too short for a search in the cache.
};

}  // namespace harrow::sectors
