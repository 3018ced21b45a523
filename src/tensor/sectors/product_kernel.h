// A generated kernel: machine code for a step's products with one number of terms and of columns.
//
// Those are so short that the portable kernels (step_kernel.h) spend more instructions on loops and
// addresses than on arithmetic. Its plain sums are theirs, bit for bit.
#pragma once

#include "tensor/sectors/step_kernel.h"

namespace harrow::sectors {

// What the kernels of one step hand on to each other. The first four are as in StepCall.
struct ProductCursor {
  const Row* rows;
  const RowNumber* sources;
  Row* output;
  LineRequests requests;
  const double* shares;  // These two are those of a Lift, if the kernel lifts.
  std::uint32_t lift_state;
};

// All that decides a kernel's code.
struct ProductSpec {
  using Kernel = void (*)(ProductCursor* cursor, const std::byte* matrix, std::uint64_t groups);

  // A longer sum repays its loops, and would take too much code.
  static constexpr std::uint16_t kMostTerms = 32;

  bool operator==(const ProductSpec&) const = default;

  std::uint16_t columns = 0;
  std::uint8_t terms = 0, stretches = 1;
  std::uint8_t parts = 1;  // Of a factor: two if it is complex.
  Sums sums = Sums::kPlain;
  std::uint16_t vector_bytes = 0;
};

// Code that runs at any address. It is valid until the next call, and so for one thread at a time.
std::span<const std::byte> assemble(const ProductSpec& spec);

}  // namespace harrow::sectors
