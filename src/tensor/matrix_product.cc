#include "tensor/matrix_product.h"

#include <cmath>

#include "tensor/noise.h"
#include "tensor/simd/product.h"
#include "tensor/tunables.h"

namespace harrow {
namespace {

struct Tally {
  void include(const Tally& other) {
    sum.include(other.sum);
    underflowed |= other.underflowed;
  }

  Extent sum;
  bool underflowed = false;
};

// The magnitude that the product would have if its terms neither cancelled nor lined up.
// Cancellation shows afterwards, when the sum's norm is measured and its noise stays.
Magnitude expected_product(const ProductShape& shape, const Magnitude& left,
                           const Magnitude& right) {
  const double gain = right.rms * std::sqrt(shape.inner);
  Magnitude product = after_step(left, right, {.signal = gain, .terms = gain, .average = gain});
  product.largest = left.largest * right.largest;
  return product;
}

}  // namespace

void add_product(const ProductShape& shape, const Part& left, const Part& right, Part& sum,
                 Workers& workers) {
  const ElementType type = shape.element;
  const Magnitude left_level = levelled(left.magnitude), right_level = levelled(right.magnitude);
  const Magnitude product = expected_product(shape, left_level, right_level);
  Magnitude total = joined(sum.magnitude, product);

  // The kernel takes one factor for each. The product's excess goes to its left operand, and the
  // sum's is applied at once.
  const std::uint64_t elements = shape.batch * shape.rows * shape.columns;
  const Scale sum_scale = scale_for(sum.magnitude, total.exp2);
  if (sum_scale.excess != 1) {
    multiply_by(type, {sum.data, elements * size_of(type)}, {.excess = sum_scale.excess});
  }
  const std::uint64_t threads = std::clamp<double>(
      shape.multiply_adds() * time_per_multiply_add(type) / kMultiplyAddsPerThread, 1,
      workers.threads());
  const std::uint64_t strips = divide_up(threads, shape.batch);
  const Tally tally = tally_tasks<Tally>(workers, shape.batch * strips, [&](std::uint64_t task) {
    const std::uint64_t batch = task / strips, strip = task % strips;
    const auto start_of = [&](std::uint64_t number) {
      return std::min(round_up(shape.rows * number / strips, kPatchRows), shape.rows);
    };
    const std::uint64_t first = batch * shape.rows + start_of(strip);
    const std::uint64_t rows = start_of(strip + 1) - start_of(strip);
    if (rows == 0) return Tally{};
    const Bytes size = size_of(type);
    const UnderflowWatch watch(type);
    const Scale scale = scale_for(product, total.exp2);
    const Extent extent = multiply_matrices(
        type, {.left = left.data + first * shape.inner * size,
               .right = right.data + batch * shape.inner * shape.columns * size,
               .sum = sum.data + first * shape.columns * size,
               .rows = rows,
               .inner = shape.inner,
               .columns = shape.columns,
               .left_scale = scale_for(left.magnitude, left_level.exp2).most * scale.excess,
               .right_scale = scale_for(right.magnitude, right_level.exp2).most,
               .scale = scale.most,
               .sum_scale = scale_for(sum.magnitude, total.exp2).most,
               .dither = thread_dither(),
               .first_row = first});
    return Tally{extent, watch.underflowed()};
  });

  set_extent(total, tally.sum, elements);
  note_rounding(total, total.rms);
  if (tally.underflowed) cover_underflow(type, {&sum, 1}, elements, total);
  sum.magnitude = total;
  keep_in_range(type, {&sum, 1}, elements);
}

}  // namespace harrow
