#include "tensor/generated/generated_product.h"

#include <bit>

namespace harrow::generated {
namespace {

// Roughly the time of one term of a real product, in multiply-adds. Fewer sums than kSumsInFlight
// wait for each other, and blocks of several sizes make the code longer.
double cost_of(const KernelSpec& spec) {
  constexpr double kSumsInFlight = 10, kCostOfLoad = 0.4, kCostOfVariant = 0.03;
  const int turns = (spec.groups - 1) / spec.height + 1;
  const int blocks = (spec.columns - 1) / spec.width + 1;
  const double height = 1.0 * spec.vectors() * spec.groups / turns;
  const double width = 1.0 * spec.columns / blocks;
  const double differences = spec.multiplications == Multiplications::kThree ? height / 3 : 0;
  const int uneven = (spec.groups % turns != 0) + (spec.columns % blocks != 0);
  return turns * blocks * (1 + kCostOfVariant * uneven * uneven) *
         (std::max(width * height, kSumsInFlight) +
          kCostOfLoad * (width + height + 2 * differences));
}

// The sums of a block must fit the registers, beside their factors or their rows.
KernelSpec with_best_blocks(KernelSpec spec) {
  KernelSpec best;
  double least = INFINITY;
  for (spec.height = 1; spec.height <= KernelSpec::kMostHeight; ++spec.height) {
    const int vectors = spec.height * spec.vectors();
    for (int width = 1; width <= spec.columns; ++width) {
      if (width * vectors + std::min(width, vectors) >= spec.registers()) break;
      spec.width = width;
      if (const double cost = cost_of(spec); cost < least) {
        least = cost;
        best = spec;
      }
    }
  }
  return best;
}

}  // namespace

Zeros zeros_of(ElementType type, const std::byte* elements, std::size_t matrices,
               std::size_t in_matrix) {
  constexpr std::size_t kBits = 64;
  if (in_matrix > kBits) return {};
  const std::uint64_t all = ~std::uint64_t{0} >> (kBits - in_matrix);
  Zeros zeros{all, is_real(type) ? 0 : all};
  visit_element(type, [&]<class T>(T) {
    const auto* next = reinterpret_cast<const T*>(elements);
    for (std::size_t matrix = 0; matrix < matrices; ++matrix) {
      for (std::size_t i = 0; i < in_matrix; ++i, ++next) {
        zeros.real &= ~(std::uint64_t{std::real(*next) != 0} << i);
        zeros.imaginary &= ~(std::uint64_t{std::imag(*next) != 0} << i);
      }
    }
  });
  const std::size_t count = std::popcount(zeros.real) + std::popcount(zeros.imaginary);
  return 2 * count >= (is_real(type) ? 1 : 2) * in_matrix ? zeros : Zeros();
}

RowForm form_for(ElementType type) {
  if (is_real(type) || !KernelCache::of_this_thread()) return {};
  const Bytes two_vectors = 2 * simd().vector_width * sizeof(double);
  return {.lines = static_cast<std::uint8_t>(two_vectors / kRowBytes), .parts_apart = true};
}

bool GeneratedProduct::serves(ElementType rows, RowForm form) {
  return (is_real(rows) || form.parts_apart) && KernelCache::of_this_thread();
}

GeneratedProduct::GeneratedProduct(ElementType factors, const RowProduct& like, Zeros zeros)
    : cache_(KernelCache::of_this_thread()) {
  using enum Multiplications;
  spec_.zeros = like.stretches == 1 ? zeros : Zeros();
  spec_.inner = like.inner;
  spec_.columns = like.column_rows.size();
  spec_.groups = like.group_rows.size();
  spec_.stretches = like.stretches;
  spec_.row_bytes = like.form.lines * kRowBytes;
  spec_.vector_bytes = simd().vector_width * sizeof(double);
  spec_.single = is_single(factors);
  spec_.multiplications = is_real(factors) ? kOne : like.shared ? kThree : kFour;
  spec_ = with_best_blocks(spec_);
}

void GeneratedProduct::multiply(const RowProduct& product) {
  if (!kernel_ || clearings_ != cache_->clearings()) {
    kernel_ = cache_->find(spec_);
    clearings_ = cache_->clearings();
  }
  KernelCall call;
  call.input = product.input;
  call.matrix = product.matrix;
  call.shared = product.shared;
  call.output = product.output;
  call.batch_rows = product.batch_rows.data();
  call.group_rows = product.group_rows.data();
  call.column_rows = product.column_rows.data();
  call.batches = product.batch_rows.size();
  call.lines = product.ahead.data();
  call.line_count = product.ahead.size();
  if (call.batches > 1) call.line_count /= call.batches;
  kernel_(&call);
}

}  // namespace harrow::generated
