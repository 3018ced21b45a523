// One step with a large operand, as a matrix product. Panels are packed straight from the tensors'
// own layouts, so neither is ever permuted as a whole.
//
// The factor with more modes of its own has the *rows*, which go into the SIMD lanes. The other has
// the *columns*.
#pragma once

#include <optional>

#include <array>

#include "tensor/matrix_product.h"
#include "tensor/passes/pass.h"
#include "tensor/passes/pass_plan.h"

namespace harrow {

class PanelPass : public Pass {
 public:
  // As large as the cache allows, unless that would leave threads without one.
  static ProductShape panel_of(const ProductShape& shape, unsigned threads);

  // Where panels are few, threads take *slabs* of their rows, which changes no bit.
  static std::uint64_t most_threads(const ProductShape& shape, const ProductShape& panel);

  // For each thread.
  static std::uint64_t scratch_rows(const ProductShape& panel);

  PanelPass(const PassPlan& plan, const Layout& input, const Layout& output);

  Magnitude execute(const PassData& data, Workers& workers) const override;
  Bytes table_bytes() const override;

 private:
  struct Tally;
  class Panel;

  // Over the factor with the rows, the one with the columns, and the output.
  Loops batch_, rows_, inner_, columns_;
  ProductShape whole_, panel_;
  bool operand_has_rows_;
  std::optional<std::uint64_t> seed_for_three_;  // If three multiplications would pay.
  std::uint64_t thread_rows_;
  unsigned threads_;
  std::uint64_t slab_rows_;
};

}  // namespace harrow
