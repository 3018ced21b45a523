#include "tensor/correction/pass_correction.h"

#include <gtest/gtest.h>
#include <hwy/highway.h>

#include <random>

#include "tensor/correction/operator_norm.h"
#include "tensor/guards/pass_watch.h"

namespace harrow {
namespace {

using Long = std::complex<long double>;

TEST(OperatorNorm, IsTightForAnIsometryAndNeverTooLow) {
  const std::vector<Complex> unitary{0.6, {0, 0.8}, {0, 0.8}, 0.6}, ones(6, 1);
  EXPECT_GE(operator_norm_bound(unitary, 2), 1);
  EXPECT_LT(operator_norm_bound(unitary, 2), 1 + 1e-9);
  EXPECT_GE(operator_norm_bound(ones, 2), std::sqrt(6));
  EXPECT_GE(operator_norm_bound(ones, 3), std::sqrt(6));
}

TEST(RoundAtRandom, GivesANeighbourAndKeepsTheMeanOnBothSidesOfAPowerOfTwo) {
  for (const double low : {0x1p-55, -0x1p-55, 0.0}) {
    std::vector<wide::Row> rows(4096);
    for (wide::Row& row : rows) {
      std::ranges::fill(row.high, -1.0);
      std::ranges::fill(row.low, low);
    }
    EXPECT_EQ(sampling_kernels().round_at_random(rows, 1), 1);
    double total = 0;
    for (const wide::Row& row : rows) {
      for (const double high : row.high) {
        ASSERT_TRUE(high == -1 || high == std::nextafter(-1.0, low > 0 ? 0 : -2));
        total += high + 1;
      }
    }
    EXPECT_NEAR(total / (rows.size() * wide::kLanes), low, std::abs(low) / 16);
  }
}

// One step on samples that are all the same, so that a plain kernel makes one error in all.
class EqualSamples : public testing::TestWithParam<std::tuple<std::uint32_t, std::uint32_t>> {
 protected:
  EqualSamples() {
    std::mt19937_64 random(terms_.size);
    const auto draw = [&] { return std::uniform_real_distribution(-1.0, 1.0)(random); };
    for (Complex& entry : matrix_) entry = {draw(), draw()};
    for (std::size_t i = 0; i < input_.size(); ++i)
      input_[i] = i < terms_.size ? Complex(draw(), draw()) : input_[i - terms_.size];
    // The exact operand is not the one in doubles.
    operand_.exact = WideTensor::of({columns_, terms_}, matrix_);
    operand_.starts = {0};
    for (wide::Number& number : operand_.exact.numbers) number.low = number.high * 0x1p-55;
    for (std::size_t i = 0; i < matrix_.size(); ++i)
      exact_[i / terms_.size] += Long(matrix_[i]) * Long(input_[i % terms_.size]) * (1 + 0x1p-55L);
    for (std::size_t k = 0; k < terms_.size; ++k) norm_ = std::hypot(norm_, std::abs(input_[k]));
  }

  struct Errors {
    double mean = 0, rms = 0;  // Over the samples, as norms over the columns.
  };

  Errors errors(std::optional<double> noise) {
    const Modes operand{columns_, terms_};
    const RunShape shape{.input = {rows_, terms_},
                         .steps = {{operand, Layout::dense(operand).strides, {terms_}}},
                         .output = {rows_, columns_}};
    std::vector<Row> workspace(run_cost(shape, 1).workspace_elements);
    std::vector<Complex> output(volume(shape.output));
    const auto part = [](std::vector<Complex>& elements) {
      return Part{reinterpret_cast<std::byte*>(elements.data()), {.largest = 1, .rms = 1}};
    };
    const Part from = part(input_), by = part(matrix_);
    Part to = part(output);
    PassCorrection correction{{{.operand = &operand_, .log2_noise = std::log2(noise.value_or(0))}}};
    PassWatch watch{.correction = noise ? &correction : nullptr};
    Workers workers(1);
    const DitherScope plainly(Dither{.small_terms = SmallTerms::kIgnored});
    harrow::Run(shape, 1).execute({&from, 1}, {&by, 1}, {&to, 1},
                                  std::as_writable_bytes(std::span(workspace)), workers, {}, 0, {},
                                  &watch);
    std::vector<Long> sums(columns_.size);
    Errors errors;
    for (std::size_t i = 0; i < output.size(); ++i) {
      const Long error =
          Long(output[i]) * std::ldexp(1.0L, to.magnitude.exp2) - exact_[i % columns_.size];
      sums[i % columns_.size] += error;
      errors.rms += std::norm(error) / rows_.size;
    }
    for (const Long sum : sums) errors.mean += std::norm(sum) / rows_.size / rows_.size;
    return {std::sqrt(errors.mean), std::sqrt(errors.rms)};
  }

  const Mode rows_{0, 1 << 17}, terms_{1, std::get<0>(GetParam())},
      columns_{2, std::get<1>(GetParam())};
  std::vector<Complex> input_ = std::vector<Complex>(volume({rows_, terms_})),
                       matrix_ = std::vector<Complex>(volume({columns_, terms_}));
  std::vector<Long> exact_ = std::vector<Long>(columns_.size);
  double norm_ = 0;
  ExactOperand operand_;
};

TEST_P(EqualSamples, LoseTheirCommonErrorAndStayWithinTheirNoiseOnEachInstructionSet) {
  for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
    SCOPED_TRACE(hwy::TargetName(target));
    hwy::SetSupportedTargetsForTest(target | HWY_STATIC_TARGET);
    const Errors plain = errors(std::nullopt), heavy = errors(0);
    const double worst = std::ldexp(operand_.limits.three * norm_, operand_.exact.exp2);
    EXPECT_LT(plain.mean, worst);
    EXPECT_LT(heavy.mean, plain.mean / 20);
    for (const double root_of_weight : {0.9, 0.2, 0.1}) {
      const Errors sampled = errors(worst / root_of_weight);
      // What is left is the noise of a mean of independent draws.
      EXPECT_LT(sampled.mean, 4 * sampled.rms / std::sqrt(rows_.size)) << root_of_weight;
      EXPECT_LT(sampled.mean, plain.mean / 8) << root_of_weight;
      EXPECT_LT(sampled.rms, worst / root_of_weight);
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

INSTANTIATE_TEST_SUITE_P(Shapes, EqualSamples,
                         testing::Values(std::tuple(2, 2), std::tuple(4, 4), std::tuple(8, 8),
                                         std::tuple(3, 5), std::tuple(32, 2)));

TEST(WideTensor, KeepsWhatDoublesCancelAndBoundsItsOwnError) {
  const Mode a{0, 2}, b{1, 2};
  const std::vector<Complex> vector{1, 0x1p-70}, adds{1, 1, 1, 0}, subtracts{1, -1};
  const WideTensor rest = WideTensor::of({a}, vector)
                              .absorbing(WideTensor::of({b, a}, adds), {{b, a}, {2, 1}, {a}})
                              .absorbing(WideTensor::of({b}, subtracts), {{b}, {1}, {b}});
  EXPECT_EQ(std::ldexp(rest.numbers[0].high, rest.exp2), 0x1p-70);
  EXPECT_GT(rest.error, 0x1p-30);
  EXPECT_LT(rest.error, 0x1p-16);
}

}  // namespace
}  // namespace harrow
