// A kernel that did not tick would be taken for a spinning thread once its block was large enough.
#include <gtest/gtest.h>

#include "base/hang_detection/tick.h"
#include "tensor/matrix_product.h"
#include "tensor/scaling.h"
#include "tensor/simd/simd.h"
#include "tensor/testing/reference.h"

namespace harrow::testing {
namespace {

template <typename Work>
std::uint64_t ticks_in(const Work& work) {
  const std::uint64_t before = hang_detection::own_ticks;
  work();
  return hang_detection::own_ticks - before;
}

std::uint64_t ticks_of(const RunShape& shape) {
  Random random(1);
  std::vector<std::vector<Complex>> tensors{random_values(volume(shape.input), random)};
  for (const RunStep& step : shape.steps) {
    tensors.push_back(random_values(volume(step.operand), random));
  }
  WholeRun run(shape, tensors, 1);
  return ticks_in([&] { run.execute(); });
}

std::uint64_t ticks_of(const ProductShape& shape) {
  std::vector<Complex> left(shape.rows * shape.inner, 1), right(shape.inner * shape.columns, 1);
  std::vector<Complex> sum(shape.rows * shape.columns);
  const auto part_of = [](std::vector<Complex>& elements) {
    return Part{reinterpret_cast<std::byte*>(elements.data()), {.largest = 1, .rms = 1}};
  };
  Part total{part_of(sum).data};
  Workers alone(1);
  return ticks_in([&] { add_product(shape, part_of(left), part_of(right), total, alone); });
}

TEST(Ticks, EveryKindOfPassTicksMoreOftenOnALargerBlock) {
  const auto tile = [](Mode a) {
    const Mode b{1, 400}, c{2, 4}, d{3, 4};
    return RunShape{.input = {a, b, c}, .steps = {dense_step({c, d}, {c})}, .output = {a, b, d}};
  };
  const auto panel = [](Mode a) {
    const Mode b{1, 300}, c{2, 300};
    return RunShape{.input = {a, b}, .steps = {dense_step({a, c}, {a})}, .output = {b, c}};
  };
  const auto direct = [](Mode a) {
    const Mode b{1, 400};
    return RunShape{.input = {a, b}, .steps = {dense_step({a, b}, {a, b})}};
  };
  for (RunShape (*shape)(Mode) : {+tile, +panel, +direct}) {
    EXPECT_GT(ticks_of(shape({0, 1600})), 2 * ticks_of(shape({0, 400})));
  }
}

TEST(Ticks, AProductTicksMoreOftenAsAnyOfItsSidesGrows) {
  const ProductShape small{.rows = 200, .inner = 192, .columns = 200};
  for (auto side : {&ProductShape::rows, &ProductShape::inner, &ProductShape::columns}) {
    ProductShape large = small;
    large.*side *= 16;
    EXPECT_GT(ticks_of(large), 2 * ticks_of(small));
  }
  EXPECT_GT(ticks_of(ProductShape{.inner = 4000}), 2 * ticks_of(ProductShape{.inner = 1000}));
}

TEST(Ticks, EverySweepOverABlockTicks) {
  constexpr ElementType kType = ElementType::kComplex128;
  std::vector<Complex> elements(1024, 1), others(1024);
  const std::span<std::byte> bytes = std::as_writable_bytes(std::span(elements));
  std::byte* const other = reinterpret_cast<std::byte*>(others.data());
  EXPECT_GT(ticks_in([&] { simd(kType).measure(bytes); }), 0u);
  EXPECT_GT(ticks_in([&] { simd(kType).add(bytes, {}, other, {}, {}); }), 0u);
  EXPECT_GT(ticks_in([&] { simd(kType).add_floor(bytes, 0x1p-960, {}); }), 0u);
  EXPECT_GT(ticks_in([&] { multiply_by(kType, bytes, {.most = 2}); }), 0u);
}

}  // namespace
}  // namespace harrow::testing
