#include "tensor/sectors/step_multiplier.h"

#include "tensor/passes/care.h"

namespace harrow::sectors {

StepMultiplier::StepMultiplier(Role role, bool generates)
    : cache_(generates ? generated::KernelCache::of_this_thread() : nullptr), role_(role) {}

Row* StepMultiplier::multiply_portably(StepCall call, ElementType type, Sums sums) {
  call.role = role_;
  call.requests = &cursor_.requests;
  const StepKernels& kernels = step_kernels(type);
  if (sums == Sums::kPlain) return kernels.multiply_plainly(call);
  return (sums == Sums::kTurned ? kernels.multiply_turned : kernels.multiply_lifted)(call);
}

ProductSpec::Kernel StepMultiplier::find_kernel(const Product& product, ElementType type,
                                                Sums sums) {
  if (product.terms > ProductSpec::kMostTerms) return nullptr;
  if (sums == Sums::kTurned && is_real(type)) sums = Sums::kLifted;
  // As in Care, a sum of one term has none to drop.
  if (product.terms == 1 && (sums == Sums::kTurned || is_real(type))) sums = Sums::kPlain;
  const std::uint64_t clearings = cache_->clearings();
  const ProductSpec::Kernel kernel = cache_->find(ProductSpec{
      .columns = product.columns,
      .terms = static_cast<std::uint8_t>(product.terms),
      .stretches = static_cast<std::uint8_t>(stretches_of(product.terms, role_)),
      .parts = static_cast<std::uint8_t>(size_of(type) / sizeof(double)),
      .sums = sums,
      .vector_bytes = static_cast<std::uint16_t>(simd().vector_width * sizeof(double))});
  if (cache_->clearings() != clearings) recent_ = {};
  return kernel;
}

inline ProductSpec::Kernel StepMultiplier::kernel_for(const Product& product, ElementType type,
                                                      Sums sums) {
  constexpr std::uint64_t kMixer = 0x9e3779b97f4a7c15;
  const std::uint64_t key =
      std::uint64_t{product.terms} << 32 | std::uint64_t{product.columns} << 16 |
      static_cast<std::uint64_t>(type) << 8 | static_cast<std::uint64_t>(sums);
  Recent& recent = recent_[key * kMixer >> (64 - kRecentLog2)];
  if (recent.key != key) [[unlikely]]
    recent = {key, find_kernel(product, type, sums)};
  return recent.kernel;
}

Row* StepMultiplier::multiply(const StepCall& call, ElementType type, Sums sums) {
  if (!cache_) return multiply_portably(call, type, sums);
  cursor_.rows = call.rows;
  cursor_.sources = call.sources;
  cursor_.output = call.output;
  if (call.lift) {
    cursor_.shares = call.lift->shares();
    cursor_.lift_state = call.lift->state();
  }
  const Bytes factor_bytes = size_of(type);
  for (const Product& product : call.products) {
    if (const ProductSpec::Kernel kernel = kernel_for(product, type, sums)) [[likely]] {
      kernel(&cursor_, call.elements + product.first_element * factor_bytes, product.groups);
      continue;
    }
    StepCall own = call;
    own.sources = cursor_.sources;
    own.products = {&product, 1};
    own.output = cursor_.output;
    cursor_.output = multiply_portably(own, type, sums);
    cursor_.sources += std::size_t{product.groups} * product.terms;
  }
  return cursor_.output;
}

}  // namespace harrow::sectors
