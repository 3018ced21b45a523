#include "tensor/matrix_product.h"

#include <cmath>

#include "tensor/noise.h"
#include "tensor/simd/product.h"
#include "tensor/simd/simd.h"
#include "tensor/tunables.h"
#include "tensor/wide/sums.h"

namespace harrow {
namespace {

// A segment has at least so many terms, and their sums take at most this much of the stack.
constexpr std::uint64_t kLeastSegmentTerms = 2048;
constexpr Bytes kSegmentSumBytes = 60 * KiB;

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
  Magnitude product = after_step(
      left, right, {.signal = gain, .terms = gain, .average = gain, .element = shape.element});
  product.largest = left.largest * right.largest;
  return product;
}

// A small sum has too few rows to share, so a long inner extent is cut into *segments*, whatever
// the threads. All but the first have sums of their own.
std::uint64_t count_segments(const ProductShape& shape) {
  const Bytes sum = shape.batch * shape.rows * shape.columns * size_of(in_double(shape.element));
  return std::clamp<std::uint64_t>(shape.inner / kLeastSegmentTerms, 1, 1 + kSegmentSumBytes / sum);
}

// Some rows of one matrix of the batch.
MatrixProduct strip_of(MatrixProduct product, Bytes size, std::uint64_t batch, std::uint64_t strip,
                       std::uint64_t strips) {
  const auto start_of = [rows = product.rows, strips](std::uint64_t number) {
    return std::min(round_up(rows * number / strips, kPatchRows), rows);
  };
  product.first_row = batch * product.rows + start_of(strip);
  product.rows = start_of(strip + 1) - start_of(strip);
  product.left =
      static_cast<const std::byte*>(product.left) + product.first_row * product.inner * size;
  product.right =
      static_cast<const std::byte*>(product.right) + batch * product.inner * product.columns * size;
  product.sum = static_cast<std::byte*>(product.sum) + product.first_row * product.columns * size;
  return product;
}

MatrixProduct segment_of(MatrixProduct product, Bytes size, std::uint64_t segment,
                         std::uint64_t segments) {
  const std::uint64_t first = product.inner * segment / segments;
  product.inner = product.inner * (segment + 1) / segments - first;
  product.left = static_cast<const std::byte*>(product.left) + first * size;
  product.right = static_cast<const std::byte*>(product.right) + first * product.columns * size;
  return product;
}

// `whole` is the first product of the batch.
Tally multiply_on_threads(const ProductShape& shape, const MatrixProduct& whole, Workers& workers) {
  const ElementType type = shape.element;
  const Bytes size = size_of(type), sum_bytes = shape.batch * shape.rows * shape.columns * size;
  const std::uint64_t threads = std::clamp<double>(
      shape.multiply_adds() * time_per_multiply_add(type) / kMultiplyAddsPerThread, 1,
      workers.threads());
  const std::uint64_t segments = count_segments(shape);
  const std::uint64_t strips = divide_up(threads, shape.batch * segments);
  alignas(Row) std::byte later_sums[kSegmentSumBytes];
  const auto sum_of = [&](std::uint64_t segment) { return later_sums + (segment - 1) * sum_bytes; };
  const auto dither_of = [&](std::uint64_t segment) {
    return whole.dither.at(shape.inner + segment);
  };
  Tally tally =
      tally_tasks<Tally>(workers, segments * shape.batch * strips, [&](std::uint64_t task) {
        const std::uint64_t segment = task / strips / shape.batch;
        const UnderflowWatch watch;
        MatrixProduct own = whole;
        if (segment > 0) {
          own.sum = sum_of(segment);
          own.sum_scale = 0;
          own.dither = dither_of(segment);
        }
        own = strip_of(own, size, task / strips % shape.batch, task % strips, strips);
        if (own.rows == 0) return Tally{};
        const Extent extent = multiply_matrices(type, segment_of(own, size, segment, segments));
        return Tally{extent, watch.underflowed()};
      });
  if (segments == 1) return tally;

  const UnderflowWatch watch;
  const std::span sum(static_cast<std::byte*>(whole.sum), sum_bytes);
  for (std::uint64_t segment = 1; segment < segments; ++segment) {
    simd(type).add(sum, {}, sum_of(segment), {}, dither_of(segments + segment));
  }
  tally.underflowed |= watch.underflowed();
  tally.sum = simd(type).measure(sum);
  return tally;
}

// It leaves the sum with the exponent `exp2`.
Tally add_in_panels(const ProductShape& shape, const Part& left, const Part& right, const Part& sum,
                    const Magnitude& product, std::int64_t exp2, Workers& workers) {
  const ElementType type = shape.element;
  // The kernel takes one factor for each. The product's excess goes to its left operand, and the
  // sum's is applied at once.
  const std::uint64_t elements = shape.batch * shape.rows * shape.columns;
  const Scale sum_scale = scale_for(sum.magnitude, exp2);
  if (sum_scale.excess != 1) {
    multiply_by(type, {sum.data, elements * size_of(type)}, {.excess = sum_scale.excess});
  }
  MatrixProduct whole{.left = left.data,
                      .right = right.data,
                      .sum = sum.data,
                      .rows = shape.rows,
                      .inner = shape.inner,
                      .columns = shape.columns,
                      .dither = thread_dither()};
  Tally tally;
  {
    const UnderflowWatch watch;
    const Scale scale = scale_for(product, exp2);
    whole.left_scale = scale_for(left.magnitude, levelled(left.magnitude).exp2).most * scale.excess;
    whole.right_scale = scale_for(right.magnitude, levelled(right.magnitude).exp2).most;
    whole.scale = scale.most;
    whole.sum_scale = scale_for(sum.magnitude, exp2).most;
    tally.underflowed = watch.underflowed();
  }
  tally.include(multiply_on_threads(shape, whole, workers));
  return tally;
}

}  // namespace

void add_product(const ProductShape& shape, const Part& left, const Part& right, Part& sum,
                 Workers& workers) {
  const ElementType type = shape.element;
  const Magnitude product =
      expected_product(shape, levelled(left.magnitude), levelled(right.magnitude));
  Magnitude total = joined(sum.magnitude, product);

  Tally tally;
  if (is_wide(type)) {
    const wide::Product::Tally own =
        wide::add_product(shape, left, right, sum, total.exp2, workers);
    tally = {own.output, own.underflowed};
  } else {
    tally = add_in_panels(shape, left, right, sum, product, total.exp2, workers);
  }

  const std::uint64_t elements = shape.batch * shape.rows * shape.columns;
  set_extent_of_sum(total, tally.sum, elements);
  note_rounding(total, total.rms, type);
  if (tally.underflowed) cover_underflow(type, {&sum, 1}, elements, total);
  sum.magnitude = total;
  keep_in_range(type, {&sum, 1}, elements);
}

}  // namespace harrow
