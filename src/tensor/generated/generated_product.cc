#include "tensor/generated/generated_product.h"

#include <bit>

#include "base/error.h"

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
  const bool is_plain = spec.lifting == Lifting::kNone;
  const double differences =
      is_plain && spec.multiplications == Multiplications::kThree ? height / 3 : 0;
  const double cost_of_load = is_plain ? kCostOfLoad : kCostOfLoad / 2;
  const int uneven = (spec.groups % turns != 0) + (spec.columns % blocks != 0);
  return turns * blocks * (1 + kCostOfVariant * uneven * uneven) *
         (std::max(width * height, kSumsInFlight) +
          cost_of_load * (width + height + 2 * differences));
}

// Beside a block's sums, its factors or its rows are in registers. A lifted block has both, and its
// share and its term.
int other_registers(const KernelSpec& spec, int width, int vectors) {
  if (spec.lifting == Lifting::kNone) return std::min(width, vectors) + 1;
  return spec.together() * (vectors + 1) + 2;
}

KernelSpec with_best_blocks(KernelSpec spec) {
  KernelSpec best;
  double least = INFINITY;
  for (spec.height = 1; spec.height <= KernelSpec::kMostHeight; ++spec.height) {
    const int vectors = spec.height * spec.vectors();
    for (int width = 1; width <= spec.columns; ++width) {
      if (width * vectors + other_registers(spec, width, vectors) > spec.registers()) break;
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
  KernelSpec& spec = plain_.spec;
  spec.zeros = like.stretches == 1 ? zeros : Zeros();
  spec.inner = like.inner;
  spec.columns = like.column_rows.size();
  spec.groups = like.group_rows.size();
  spec.stretches = like.stretches;
  spec.row_bytes = like.form.lines * kRowBytes;
  spec.vector_bytes = simd().vector_width * sizeof(double);
  spec.multiplications = is_real(factors) ? kOne : like.shared ? kThree : kFour;
  lifted_.spec = spec;
}

void GeneratedProduct::multiply_lifted(const RowProduct& product) {
  KernelSpec& spec = lifted_.spec;
  if (!lifted_.kernel) {
    HARROW_CHECK(spec.stretches == 1 && spec.inner <= kMostTileExtent);
    const bool in_pairs = product.dither.turned && spec.multiplications != Multiplications::kOne;
    spec.lifting = in_pairs ? Lifting::kInPairs : Lifting::kSingly;
  }
  const Lift lift(product.dither, spec.links() * product.inner);
  run(lifted_, product, &lift);
}

void GeneratedProduct::multiply(const RowProduct& product, const Care& care) {
  const Summation summation = care.summation_for(product);
  if (summation == Summation::kPlain) return multiply_plainly(product);
  summation == Summation::kLifted ? multiply_lifted(product) : care.multiply(product, summation);
}

void GeneratedProduct::run(Variant& variant, const RowProduct& product, const Lift* lift) {
  if (!variant.kernel) variant.spec = with_best_blocks(variant.spec);
  if (!variant.kernel || variant.clearings != cache_->clearings()) {
    variant.kernel = cache_->find(variant.spec);
    variant.clearings = cache_->clearings();
  }
  KernelCall call;
  if (lift) {
    call.shares = lift->shares();
    call.lift_state = lift->state();
  }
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
  variant.kernel(&call);
}

}  // namespace harrow::generated
