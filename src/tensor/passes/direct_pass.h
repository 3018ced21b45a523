// One step as plain loops: for tiny tensors, inner products and elementwise products.
#pragma once

#include "tensor/noise.h"
#include "tensor/passes/pass.h"
#include "tensor/passes/pass_plan.h"

namespace harrow {

template <class T>
class DirectPass : public Pass {
 public:
  DirectPass(const PassPlan& plan, const Layout& input, const Layout& output);

  Magnitude execute(const PassData& data, Workers& workers) const override;
  Bytes table_bytes() const override;

 private:
  struct Tally;
  struct Factors;
  struct Sum;

  Sum sum_terms(const Factors& factors, const Odometer& element, std::uint64_t first,
                std::uint64_t end, Tally& tally) const;
  Tally compute(const Factors& factors, std::span<const Part> output, std::uint64_t first,
                std::uint64_t end) const;
  Tally share_outputs(const Factors& factors, std::span<const Part> output, Workers& workers) const;
  Tally share_terms(const Factors& factors, std::span<const Part> output, Workers& workers) const;

  // Both over the input, the operand and the output.
  Loops kept_, summed_;
  std::uint64_t outputs_, terms_;
  ProductShape shape_;
  unsigned threads_;
};

}  // namespace harrow
