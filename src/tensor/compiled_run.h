// The inside of a Run, for those who compile one. Its passes write two buffers in turn.
#pragma once

#include "base/small_vector.h"
#include "tensor/passes/pass.h"
#include "tensor/run.h"

namespace harrow {

struct Run::Compiled {
  struct Entry {
    std::unique_ptr<Pass> pass;
    std::size_t operands = 0;  // With none, it multiplies by ones.
  };

  // With no passes and no workspace yet.
  explicit Compiled(const RunShape& shape);

  std::uint64_t buffer(std::size_t passes_done) const { return passes_done % 2 * second_buffer; }

  SmallVector<Entry, 1> passes;
  ElementType element = ElementType::kComplex128;
  std::uint64_t input_parts = 0, output_parts = 0, output_elements = 0, operands = 0;
  std::uint64_t second_buffer = 0, scratch = 0, workspace_elements = 0;
};

}  // namespace harrow
