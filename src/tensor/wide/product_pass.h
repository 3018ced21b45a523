// One wide step of any shape, as a Product. The factor with more modes of its own takes the lanes.
#pragma once

#include "tensor/run.h"
#include "tensor/wide/pass.h"
#include "tensor/wide/product.h"

namespace harrow::wide {

// A step's shape as its Product has it.
ProductShape with_longer_side_in_lanes(ProductShape shape);

class ProductPass : public WidePass {
 public:
  ProductPass(const RunStep& step, const ProductShape& shape, const Layout& input,
              const Layout& output, unsigned threads);

  Bytes table_bytes() const override { return sizeof(*this) + product_.table_bytes(); }

 private:
  std::vector<Seen> compute(const Attempt& attempt, Workers& workers) const override;

  Product product_;
  unsigned threads_;
};

}  // namespace harrow::wide
