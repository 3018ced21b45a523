#include "tensor/matrix_product.h"

#include <gtest/gtest.h>

#include "tensor/blas.h"
#include "tensor/testing/reference.h"

namespace harrow::testing {
namespace {

struct Factor {
  Factor(ElementType type, Modes modes, std::int64_t exp2, Random& random)
      : elements(type, random() % 8 == 0 ? std::vector<Complex>(volume(modes))
                                         : random_values(volume(modes), random)),
        part(elements.normalized()) {
    part.magnitude.exp2 += exp2;
    reference = {modes, true_values({&part, 1}, volume(modes), type)};
  }

  Elements elements;
  Part part;
  Reference reference;
};

TEST(MatrixProduct, SumsOfProductsMatchANaiveContraction) {
  Random random(1);
  Workers workers(3);
  for (int trial = 0; trial < 300; ++trial) {
    const auto mode = [&](std::uint32_t id, std::uint32_t most) {
      return Mode{id, static_cast<std::uint32_t>(1 + random() % most)};
    };
    const Mode batch = mode(0, 3), rows = mode(1, trial % 30 ? 20 : 1200);
    const Mode inner = mode(2, trial % 15 == 7 ? 12000 : 40),
               columns = mode(3, inner.size > 40 ? 3 : 40);
    const Modes result{batch, rows, columns};
    const ElementType type = kAllTypes[random() % std::size(kAllTypes)];
    Elements values(type, volume(result));
    std::vector<Precise> expected(volume(result));
    Part sum{values.at(0)};
    const std::int64_t spread = trial % 2 ? 3 : 3000;
    for (int term = 0; term < 3; ++term) {
      const Factor left(type, {batch, rows, inner}, random() % spread, random);
      const Factor right(type, {batch, inner, columns}, -2000, random);
      add_product({batch.size, rows.size, inner.size, columns.size, type}, left.part, right.part,
                  sum, workers);
      const Reference product = contract(left.reference, right.reference, result);
      for (std::size_t i = 0; i < expected.size(); ++i) expected[i] += product.values[i];
    }
    ASSERT_LT(difference(true_values({&sum, 1}, expected.size(), type), expected), 1e-13) << trial;
    ASSERT_LT(relative_error(sum.magnitude), 1e-13) << trial;
  }
}

TEST(Blas, ThreadsNeverShareAPackingBuffer) {
  constexpr std::uint64_t kSize = 12;
  Workers workers(8);
  std::atomic<int> wrong = 0;
  workers.for_each(8, [&](std::uint64_t task) {
    std::vector<Complex> factor(kSize * kSize, task + 1), product(kSize * kSize);
    const MatrixView square{factor.data(), kSize, kSize, kSize};
    for (int i = 0; i < 50'000; ++i) {
      zgemm(1, square, square, 0, {product.data(), kSize, kSize, kSize});
      wrong += product.back() != Complex(kSize * (task + 1) * (task + 1));
    }
  });
  EXPECT_EQ(wrong, 0);
}

TEST(Blas, TheKernelIsNotTheFallbackOnAModernProcessor) {
#if defined(__x86_64__)
  if (__builtin_cpu_supports("avx2")) {
    EXPECT_NE(blas_kernel_name(), "Prescott");
  }
#endif
  EXPECT_GT(measure_zgemm_rate(Seconds(0.01), 64), 0);
}

}  // namespace
}  // namespace harrow::testing
