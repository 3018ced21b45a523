#include "tensor/generated/fused_product.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>
#include <sys/prctl.h>

#include <cstring>
#include <thread>

#include "tensor/testing/reference.h"

namespace harrow::generated {
namespace {

using harrow::testing::Elements;
using harrow::testing::Random;
using harrow::testing::random_values;
using harrow::testing::stored_value;

// A product of random numbers, whose output rows are in the order [column, batch, group].
struct RandomProduct {
  RandomProduct(ElementType type, std::size_t inner, Random& random)
      : batches(1 + random() % 2),
        groups(1 + random() % 19),
        columns(1 + random() % (random() % 2 == 0 ? 30 : 8)),
        input(type, random_values(batches.size() * groups.size() * inner * lanes_of(type), random)),
        matrix(type,
               random_values(2 * batches.size() * columns.size() * inner + kMostLanes, random)),
        weights(batches.size() * inner, 3) {
    RowOffset stride = sizeof(Row);
    for (std::vector<RowOffset>* offsets : {&groups, &batches, &columns}) {
      for (std::size_t i = 0; i < offsets->size(); ++i) (*offsets)[i] = i * stride;
      stride *= offsets->size();
    }
    output.resize(stride / sizeof(Row));
    product = {.input = reinterpret_cast<const Row*>(input.at(0)),
               .matrix = matrix.at(0),
               .output = output.data(),
               .inner = inner,
               .batch_rows = batches,
               .group_rows = groups,
               .column_rows = columns};
    if (random() % 2 == 0) thin_out(type, random);
    zeros = zeros_of(type, matrix.at(0), batches.size(), columns.size() * inner);
    if (inner <= kMostRowTermsForThree && random() % 2 == 0) {
      product.shared =
          simd(type).prepare_three(matrix.at(0), batches.size() * columns.size(), inner, 1);
    }
  }

  // Makes most elements zero, or most of their parts.
  void thin_out(ElementType type, Random& random) {
    const Bytes size = size_of(type) / (is_real(type) ? 1 : 1 + random() % 2);
    for (Bytes place = 0; place < matrix.bytes().size(); place += size) {
      if (random() % 8 > 2) std::memset(matrix.at(0) + place, 0, size);
    }
  }

  Zeros zeros;
  std::vector<RowOffset> batches, groups, columns;
  Elements input, matrix;
  std::vector<double> weights;
  std::vector<Row> output;
  RowProduct product;
};

void with_every_instruction_set(const std::function<void()>& check) {
  for (const auto target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    SCOPED_TRACE(hwy::TargetName(target));
    if (FusedProduct::serves(1)) check();
  }
  hwy::SetSupportedTargetsForTest(0);
}

void expect_portable_bits(ElementType type, Random& random) {
  RandomProduct made(type, 1 + random() % (random() % 4 == 0 ? 256 : 16), random);
  if (made.product.inner > kPlainTerms) made.product.dither.role = Role::kEnclosure;  // Plain sums.
  const Findings found =
      FusedProduct(type, type, made.product, made.zeros)
          .multiply(made.product,
                    {.weights = is_single(type) ? nullptr : made.weights.data(), .measures = true});
  const std::vector<Row> sums = made.output;
  simd(type).multiply(made.product);
  for (std::size_t i = 0; i < sums.size() * lanes_of(type); ++i) {
    ASSERT_EQ(stored_value(type, sums[0].bytes, i), stored_value(type, made.output[0].bytes, i));
  }

  const Extent extent = simd(type).measure(std::as_bytes(std::span(sums)));
  EXPECT_EQ(found.output.largest, extent.largest);
  EXPECT_NEAR(found.output.squares, extent.squares, 1e-4 * extent.squares);
  if (is_single(type)) return;
  const double squares = simd(type).measure(made.input.bytes()).squares;
  EXPECT_NEAR(found.input.squares, squares, 1e-12 * squares);
  EXPECT_NEAR(found.input.weighted_squares, 3 * squares, 1e-12 * squares);
}

TEST(FusedProduct, GivesThePortableKernelsBitsEvenAsItsCacheOverflows) {
  with_every_instruction_set([] {
    Random random(1);
    const std::uint64_t before = KernelCache::of_this_thread()->clearings();
    for (int trial = 0; trial < 150; ++trial) {
      for (const ElementType type : harrow::testing::kAllTypes) expect_portable_bits(type, random);
    }
    EXPECT_GT(KernelCache::of_this_thread()->clearings(), before);
  });
}

TEST(FusedProduct, InACheckItFindsOneTinyNumberButPassesOverZeros) {
  with_every_instruction_set([] {
    Random random(2);
    for (int trial = 0; trial < 100; ++trial) {
      const ElementType type = trial % 2 == 0 ? ElementType::kFloat64 : ElementType::kComplex128;
      RandomProduct made(type, 2 + random() % 40, random);
      made.product.dither.role = Role::kDoubleCheck;
      const std::span numbers(reinterpret_cast<double*>(made.input.at(0)),
                              made.input.bytes().size() / sizeof(double));
      std::ranges::fill(numbers, -1);
      double& chosen = numbers[random() % numbers.size()];
      for (const double number : {1e-5, 0.0, 1e-7, -1e-300}) {
        chosen = number;
        EXPECT_EQ(FusedProduct(type, type, made.product)
                      .multiply(made.product, {.screens = true})
                      .spread_log2,
                  number == 0 ? 1 : -std::ilogb(number));
      }
    }
  });
}

TEST(FusedProductDeathTest, ARunIsRightWhereNoGeneratedCodeMayRun) {
  constexpr int kSetMdwe = 65, kGetMdwe = 66;  // What systemd's MemoryDenyWriteExecute uses.
  if (prctl(kGetMdwe, 0L, 0L, 0L, 0L) < 0) GTEST_SKIP() << "this needs Linux 6.3";
  const auto is_right_without = [] {
    const Mode row{0, 4096}, term{1, 8}, column{2, 8};
    const RunShape shape{.input = {term, row},
                         .steps = {harrow::testing::dense_step({term, column}, {term})},
                         .output = {column, row}};
    harrow::testing::WholeRun run(
        shape, {std::vector<Complex>(volume(shape.input), 3), std::vector<Complex>(64, 5)});
    return harrow::testing::true_value(run.execute(), 77) == 120.0L && !FusedProduct::serves(8);
  };
  const auto try_it = [&] {
    prctl(kSetMdwe, 1L, 0L, 0L, 0L);
    std::thread([&] { _exit(is_right_without() ? 0 : 1); }).join();
  };
  EXPECT_EXIT(try_it(), ::testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace harrow::generated
