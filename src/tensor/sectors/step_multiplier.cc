#include "tensor/sectors/step_multiplier.h"

#include <bit>

#include "tensor/passes/care.h"

namespace harrow::sectors {
namespace {

Row* multiply_portably(const StepCall& call, ElementType type, Sums sums) {
  const StepKernels& kernels = step_kernels(type);
  if (sums == Sums::kPlain) return kernels.multiply_plainly(call);
  return (sums == Sums::kTurned ? kernels.multiply_turned : kernels.multiply_lifted)(call);
}

}  // namespace

StepMultiplier::StepMultiplier(bool generates)
    : cache_(generates ? generated::KernelCache::of_this_thread() : nullptr),
      vector_bytes_(simd().vector_width * sizeof(double)) {}

inline ProductSpec::Kernel StepMultiplier::kernel_for(ProductSpec spec) {
  constexpr std::uint64_t kMixer = 0x9e3779b97f4a7c15;
  const auto bits = std::bit_cast<std::uint64_t>(spec);
  Recent& recent = recent_[(bits * kMixer >> 58) % recent_.size()];
  if (std::bit_cast<std::uint64_t>(recent.spec) == bits) return recent.kernel;
  const std::uint64_t clearings = cache_->clearings();
  const ProductSpec::Kernel kernel = cache_->find(spec);
  if (cache_->clearings() != clearings) recent_ = {};
  recent = {spec, kernel};
  return kernel;
}

Row* StepMultiplier::multiply(const StepCall& call, ElementType type, Sums sums) {
  if (!cache_) return multiply_portably(call, type, sums);
  const std::uint8_t parts = is_real(type) ? 1 : 2;
  if (parts == 1 && sums == Sums::kTurned) sums = Sums::kLifted;
  // A sum of one term has none to drop: see Care.
  const Sums of_one_term = parts == 2 && sums == Sums::kLifted ? sums : Sums::kPlain;
  ProductCursor cursor{call.rows, call.sources, call.output, *call.requests};
  if (call.lift) {
    cursor.shares = call.lift->shares();
    cursor.lift_state = call.lift->state();
  }
  for (const Product& product : call.products) {
    if (product.terms > ProductSpec::kMostTerms) {
      StepCall own = call;
      own.sources = cursor.sources;
      own.products = {&product, 1};
      own.output = cursor.output;
      own.requests = &cursor.requests;
      cursor.output = multiply_portably(own, type, sums);
      cursor.sources += std::size_t{product.groups} * product.terms;
      continue;
    }
    const ProductSpec spec{
        .columns = product.columns,
        .terms = static_cast<std::uint8_t>(product.terms),
        .stretches = static_cast<std::uint8_t>(stretches_of(product.terms, call.role)),
        .parts = parts,
        .sums = product.terms == 1 ? of_one_term : sums,
        .vector_bytes = vector_bytes_};
    kernel_for(spec)(&cursor, call.elements + product.first_element * sizeof(double) * parts,
                     product.groups);
  }
  *call.requests = cursor.requests;
  return cursor.output;
}

}  // namespace harrow::sectors
