#include "tensor/sectors/step_kernel.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <cstring>
#include <random>

#include "tensor/passes/care.h"
#include "tensor/sectors/step_multiplier.h"

namespace harrow::sectors {
namespace {

void with_every_instruction_set(const auto& check) {
  for (const auto target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    SCOPED_TRACE(hwy::TargetName(target));
    check();
  }
  hwy::SetSupportedTargetsForTest(0);
}

template <class T, Sums kSums>
Row* multiply_by_generated(const StepCall& call) {
  return StepMultiplier(call.role, true).multiply(call, kTypeOf<T>, kSums);
}

template <class T>
constexpr StepKernels kGenerated{multiply_by_generated<T, Sums::kPlain>,
                                 multiply_by_generated<T, Sums::kLifted>,
                                 multiply_by_generated<T, Sums::kTurned>};

// The portable and the generated ones, for each instruction set.
template <class T>
void with_all_kernels(const auto& check) {
  with_every_instruction_set([&] {
    check(step_kernels(kTypeOf<T>));
    SCOPED_TRACE("generated");
    check(kGenerated<T>);
  });
}

// One product, whose terms are rows in a random order.
template <class T>
struct Example {
  static constexpr std::size_t kLanes = lanes_of(kTypeOf<T>);

  Example(std::uint32_t groups, std::uint16_t terms, std::uint16_t columns)
      : product{0, groups, 0, terms, columns},
        rows(groups * terms),
        sources(rows.size()),
        matrix(terms * columns) {
    std::mt19937 random(groups + terms * columns);
    for (const std::span numbers : {std::span(matrix), std::span(lanes(0), rows.size() * kLanes)}) {
      for (T& number : numbers) {
        std::normal_distribution<double> normal;
        number = cast_element<T>(Complex(normal(random), normal(random)));
      }
    }
    std::iota(sources.begin(), sources.end(), 0);
    std::ranges::shuffle(sources, random);
  }

  T* lanes(std::size_t row) { return reinterpret_cast<T*>(&rows[row]); }

  std::vector<T> multiply(const auto& kernel, Lift* lift = nullptr) {
    std::vector<Row> output(product.groups * product.columns);
    LineRequests requests;
    const Row* const end =
        kernel(StepCall{rows.data(), sources.data(), std::span(&product, 1),
                        std::as_bytes(std::span(matrix)).data(), output.data(),
                        lift ? Role::kDoubleCheck : Role::kAnswer, lift, &requests});
    EXPECT_EQ(end, output.data() + output.size());
    return {reinterpret_cast<const T*>(output.data()), reinterpret_cast<const T*>(end)};
  }

  void expect_right(const std::vector<T>& sums) {
    using Wide = std::complex<long double>;
    for (std::size_t i = 0; i < sums.size(); ++i) {
      const std::size_t group = i / kLanes / product.columns, column = i / kLanes % product.columns;
      Wide sum = 0;
      long double sizes = 0;
      for (std::size_t k = 0; k < product.terms; ++k) {
        const Wide term = Wide(lanes(sources[group * product.terms + k])[i % kLanes]) *
                          Wide(matrix[column * product.terms + k]);
        sum += term;
        sizes += std::abs(term);
      }
      ASSERT_LE(std::abs(Wide(sums[i]) - sum),
                8 * std::numeric_limits<RealOf<T>>::epsilon() * sizes);
    }
  }

  Product product;
  std::vector<Row> rows;
  std::vector<RowNumber> sources;
  std::vector<T> matrix;
};

template <class T>
class StepKernelTest : public testing::Test {};
using Elements = testing::Types<double, Complex>;
TYPED_TEST_SUITE(StepKernelTest, Elements);

TYPED_TEST(StepKernelTest, EveryShapeGivesItsSums) {
  with_all_kernels<TypeParam>([](const StepKernels& kernels) {
    for (const int terms : {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 16, 17, 19, 32, 50}) {
      Lift lift({.seed = 1}, 2 * terms);
      for (const int columns : {1, 2, 3, 4, 5, 6, 7, 8, 9, 17}) {
        for (const int groups : {1, 5, 7}) {
          SCOPED_TRACE(testing::Message() << groups << " x " << terms << " x " << columns);
          Example<TypeParam> example(groups, terms, columns);
          example.expect_right(example.multiply(kernels.multiply_plainly));
          if (!lifts({.role = Role::kDoubleCheck}, kTypeOf<TypeParam>)) continue;
          example.expect_right(example.multiply(kernels.multiply_lifted, &lift));
          example.expect_right(example.multiply(kernels.multiply_turned, &lift));
        }
      }
    }
  });
}

// One multiplier meets more shapes than its thread has room for, and then all of them again.
TYPED_TEST(StepKernelTest, GeneratedKernelsGiveThePortableBits) {
  with_every_instruction_set([] {
    StepMultiplier multiplier(Role::kAnswer, true);
    const std::vector<const std::byte*> lines(5);
    for (int round = 0; round < 2; ++round) {
      for (int terms = 1; terms <= ProductSpec::kMostTerms + 1; ++terms) {
        for (const int columns : {1, 2, 3, 4, 5, 6, 7, 8, 15, 23}) {
          Example<TypeParam> example(6, terms, columns);
          multiplier.request({lines.data(), lines.data() + lines.size(), 100});
          ASSERT_EQ(example.multiply([&](const StepCall& call) {
            return multiplier.multiply(call, kTypeOf<TypeParam>, Sums::kPlain);
          }),
                    example.multiply(step_kernels(kTypeOf<TypeParam>).multiply_plainly))
              << terms << " x " << columns;
        }
      }
    }
  });
}

TEST(StepKernel, RealLiftedSumsKeepSmallTermsOnAverage) {
  constexpr int kDraws = 4000;
  with_all_kernels<double>([](const StepKernels& kernels) {
    if (!lifts({.role = Role::kDoubleCheck}, ElementType::kFloat64)) return;
    for (const int terms : {2, 8, 32}) {
      Example<double> example(1, terms, 1);
      std::ranges::fill(example.matrix, 1);
      for (int k = 0; k < terms; ++k) *example.lanes(example.sources[k]) = k == 0 ? 1.5 : 0x1p-55;
      double kept = 0;
      for (std::uint64_t seed = 0; seed < kDraws; ++seed) {
        Lift lift({.seed = seed}, terms);
        kept += (example.multiply(kernels.multiply_lifted, &lift)[0] - 1.5) * 0x1p55 / kDraws;
      }
      EXPECT_NEAR(kept, terms - 1, 0.35 * std::sqrt(terms));
    }
  });
}

// Each small term is an eighth of the last place of the first, and a plain sum drops them all.
TEST(StepKernel, LiftedSumsKeepSmallTermsOnAverage) {
  constexpr int kDraws = 4000;
  with_all_kernels<Complex>([](const StepKernels& kernels) {
    if (!lifts({.role = Role::kDoubleCheck}, ElementType::kComplex128)) return;
    for (const int terms : {3, 16}) {
      Example<Complex> example(1, terms, 1);
      std::ranges::fill(example.matrix, 1);
      for (int k = 0; k < terms; ++k) *example.lanes(example.sources[k]) = k == 0 ? 1.5 : 0x1p-55;
      EXPECT_EQ(example.multiply(kernels.multiply_plainly)[0], 1.5);
      for (const auto kernel : {kernels.multiply_lifted, kernels.multiply_turned}) {
        double kept = 0;
        for (std::uint64_t seed = 0; seed < kDraws; ++seed) {
          Lift lift({.seed = seed}, 2 * terms);
          kept += (example.multiply(kernel, &lift)[0].real() - 1.5) * 0x1p55 / kDraws;
        }
        EXPECT_NEAR(kept, terms - 1, 0.35 * std::sqrt(terms));
      }
    }
  });
}

// Each has one small term, of an eighth of a last place.
TEST(StepKernel, EqualSumsShowTheirSmallTermsInEveryCheck) {
  with_all_kernels<Complex>([](const StepKernels& kernels) {
    if (!lifts({.role = Role::kDoubleCheck}, ElementType::kComplex128)) return;
    Example<Complex> example(64, 2, 12);
    std::ranges::fill(example.matrix, 1);
    for (const auto kernel : {kernels.multiply_lifted, kernels.multiply_turned}) {
      int misses = 0;
      for (std::uint64_t seed = 0; seed < 100; ++seed) {
        const auto sums_with = [&](double small) {
          for (std::size_t i = 0; i < example.sources.size(); ++i)
            std::fill_n(example.lanes(example.sources[i]), example.kLanes, i % 2 ? small : 1.3);
          Lift lift({.seed = seed}, 4);
          return example.multiply(kernel, &lift);
        };
        misses += sums_with(0x1p-55) == sums_with(0);
      }
      EXPECT_LE(misses, 5);
    }
  });
}

TEST(StepKernel, LiftedSumsOfEqualColumnsDoNotRoundAlike) {
  with_all_kernels<Complex>([](const StepKernels& kernels) {
    if (!lifts({.role = Role::kDoubleCheck}, ElementType::kComplex128)) return;
    Example<Complex> example(64, 2, 2);
    std::ranges::fill(example.matrix, 1);
    for (std::size_t i = 0; i < example.sources.size(); ++i)
      std::fill_n(example.lanes(example.sources[i]), example.kLanes, i % 2 ? 0x1p-60 : 1.3);
    for (const auto kernel : {kernels.multiply_lifted, kernels.multiply_turned}) {
      double equal = 0, pairs = 0;
      for (std::uint64_t seed = 0; seed < 20; ++seed) {
        Lift lift({.seed = seed}, 4);
        const auto sums = example.multiply(kernel, &lift);
        for (std::size_t i = example.kLanes; i < sums.size(); i += 2 * example.kLanes, ++pairs)
          equal += sums[i] == sums[i - example.kLanes];
      }
      EXPECT_LT(equal / pairs, 0.6);
    }
  });
}

TEST(StepKernel, TheAnswerAddsALongSumInStretches) {
  with_every_instruction_set([] {
    Example<double> example(1, 32, 1);
    std::ranges::fill(example.matrix, 1);
    for (int k = 0; k < 32; ++k) *example.lanes(example.sources[k]) = k == 0 ? 1 : 0x1p-55;
    EXPECT_EQ(example.multiply(step_kernels(ElementType::kFloat64).multiply_plainly)[0],
              1 + 16 * 0x1p-55);
  });
}

TYPED_TEST(StepKernelTest, ItWeighsAndMeasuresAsTheDenseKernelsDo) {
  with_every_instruction_set([] {
    constexpr ElementType kType = kTypeOf<TypeParam>;
    Example<TypeParam> example(7, 3, 1);
    const std::vector<double> weights{0.5, 2, 30};
    std::vector<Row> picked;
    for (const RowNumber source : example.sources) picked.push_back(example.rows[source]);
    const WeighedRows dense = simd(kType).weigh(picked.data(), 7, weights),
                      own = step_kernels(kType).weigh(example.rows.data(), example.sources.data(),
                                                      7, weights);
    EXPECT_NEAR(own.squares / dense.squares, 1, 1e-5);
    EXPECT_NEAR(own.weighted_squares / dense.weighted_squares, 1, 1e-5);
    const Extent extent = step_kernels(kType).measure(picked);
    EXPECT_EQ(extent.largest, simd(kType).measure(std::as_bytes(std::span(picked))).largest);
    EXPECT_NEAR(extent.squares / dense.squares, 1, 1e-5);
  });
}

}  // namespace
}  // namespace harrow::sectors
