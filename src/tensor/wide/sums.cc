#include "tensor/wide/sums.h"

#include "base/error.h"
#include "base/hang_detection/tick.h"
#include "base/pool.h"
#include "tensor/simd/product.h"
#include "tensor/tunables.h"

namespace harrow::wide {
namespace {

Number scaled(Number number, Scale<> scale) {
  return {number.high * scale.excess * scale.most, number.low * scale.excess * scale.most};
}

}  // namespace

void add(std::span<std::byte> sums, Scale<> sum_scale, const std::byte* terms, Scale<> term_scale,
         const Dither& dither) {
  const double noise = noise_of(dither);
  auto* const totals = reinterpret_cast<Number*>(sums.data());
  for (std::size_t i = 0; i < sums.size() / sizeof(Number); ++i) {
    hang_detection::tick();
    const Number sum = scaled(totals[i], sum_scale);
    Number term = scaled(reinterpret_cast<const Number*>(terms)[i], term_scale);
    if (noise == 0 || sum.high == 0 || term.high == 0) {
      totals[i] = sum + term;
      continue;
    }
    const double most = (std::abs(sum.high) + std::abs(term.high)) * noise;
    term.low += most * draw(dither.at(i));
    totals[i] = (sum + term) + Number{most * kShareOfLastNoise * draw(dither.at(i).at(0))};
  }
}

Product::Tally add_product(const ProductShape& shape, const Part& left, const Part& right,
                           const Part& sum, std::int64_t exp2, Workers& workers) {
  const std::int64_t left_exp2 = levelled(left.magnitude).exp2;
  const std::int64_t right_exp2 = at_level_of_one(right.magnitude).exp2;
  // What the scale of a negligible product cannot take, its matrix does. A zero may have any.
  const std::int64_t shift =
      std::min<std::int64_t>(left_exp2 + right_exp2 - exp2, kMatrixLevelLog2);
  const std::int64_t scale_log2 = std::max<std::int64_t>(shift - kMatrixLevelLog2, -1022);
  const std::vector<Stored> first = read_with({&left, 1}, left_exp2);
  const std::vector<Stored> second = read_with({&right, 1}, right_exp2 - (shift - scale_log2));
  const std::vector<Stored> output = read_with({&sum, 1}, exp2);
  const Product::Tensors tensors{.first = first,
                                 .second = second,
                                 .output = output,
                                 .scale = power_of_two(scale_log2),
                                 .adds = sum.magnitude.largest > 0,
                                 .dither = thread_dither()};
  const Product product(shape);
  HARROW_CHECK(Product::scratch_rows(shape) * sizeof(Row) <= kPackingBytesPerThread);
  const std::uint64_t shares =
      std::clamp<double>(Product::cost(shape) / kMultiplyAddsPerThread, 1, workers.threads());
  return tally_tasks<Product::Tally>(workers, shares, [&](std::uint64_t share) {
    // A mapping of its own, so that the system has it back when the thread ends.
    static thread_local const Pool memory(kPackingBytesPerThread, 0);
    return product.compute(tensors, share, shares, reinterpret_cast<Row*>(memory.planned().data()));
  });
}

}  // namespace harrow::wide
