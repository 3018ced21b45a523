#include "tensor/dither.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <functional>

#include "tensor/matrix_product.h"
#include "tensor/run.h"
#include "tensor/scaling.h"
#include "tensor/simd/simd.h"
#include "tensor/testing/reference.h"

namespace harrow::testing {
namespace {

using Entry = std::function<Complex(std::uint32_t outer, std::uint32_t term)>;

// Between them these reach the direct pass, tiles with and without generated kernels, panels and
// both kinds of matrix product.
struct Kernel {
  std::uint32_t rows = 1, columns = 1;
  bool as_matrix_product = false;
};
constexpr Kernel kKernels[] = {{1, 1},   {64, 8},      {64, 1},        {5, 40},
                               {8, 200}, {7, 1, true}, {13, 20, true}, {1024, 8}};

// The true values of left[row, term] * right[column, term], in this thread's role.
std::vector<Precise> product(const Kernel& kernel, ElementType type, std::uint32_t terms,
                             const Entry& left, const Entry& right) {
  std::vector<Complex> lefts, rights;
  for (std::uint32_t i = 0; i < kernel.rows * terms; ++i)
    lefts.push_back(left(i / terms, i % terms));
  for (std::uint32_t i = 0; i < terms * kernel.columns; ++i) {
    rights.push_back(right(i % kernel.columns, i / kernel.columns));
  }
  Elements a(type, lefts), b(type, rights), sums(type, kernel.rows * kernel.columns);
  const Part input = a.normalized(), operand = b.normalized();
  Part output{sums.at(0)};
  Workers workers(1);
  if (kernel.as_matrix_product) {
    add_product({1, kernel.rows, terms, kernel.columns, type}, input, operand, output, workers);
  } else {
    const Mode row{0, kernel.rows}, term{1, terms}, column{2, kernel.columns};
    const RunShape shape{.input = {row, term},
                         .steps = {{{term, column}, {kernel.columns, 1}, {term}}},
                         .output = {row, column},
                         .element = type};
    std::vector<std::byte> workspace(run_cost(shape, 1).workspace_elements * size_of(type));
    Run(shape, 1).execute({&input, 1}, {&operand, 1}, {&output, 1}, workspace, workers);
  }
  return true_values({&output, 1}, kernel.rows * kernel.columns, type);
}

void for_every_kernel(const std::function<void(const Kernel&, ElementType)>& check) {
  for (const auto target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    for (const Kernel& kernel : kKernels) {
      for (const ElementType type : {ElementType::kFloat64, ElementType::kComplex128}) {
        SCOPED_TRACE(fmt::format("{} x {} of {} bytes, {}, {}", kernel.rows, kernel.columns,
                                 size_of(type), kernel.as_matrix_product, hwy::TargetName(target)));
        check(kernel, type);
      }
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

Complex phase_in(ElementType type) {
  return is_real(type) ? Complex(1) : Complex(1, 1);
}

// In last places of 1 and with its sign, of a sum of 1 and many terms below its last place.
double mean_error_of_small_terms(const Kernel& kernel, ElementType type, std::uint32_t terms,
                                 bool on_the_left) {
  constexpr double kSmall = 0x1p-55;
  const Entry lopsided = [&](auto, auto term) { return phase_in(type) * (term == 0 ? 1 : kSmall); };
  const Entry even = [](auto, auto) { return 1; };
  const auto sums = on_the_left ? product(kernel, type, terms, lopsided, even)
                                : product(kernel, type, terms, even, lopsided);
  long double error = 0;
  for (const Precise sum : sums) error += (sum.real() - 1) - (terms - 1) * kSmall;
  return error / sums.size() * 0x1p52;
}

TEST(Dither, NoKernelDropsMoreThanAFewSmallTermsOfALongSum) {
  for_every_kernel([](const Kernel& kernel, ElementType type) {
    for (const std::uint32_t terms : {90, 400, 9000}) {
      if (kernel.rows * terms > 1'000'000) continue;
      for (const bool on_the_left : {false, true}) {
        EXPECT_LT(std::abs(mean_error_of_small_terms(kernel, type, terms, on_the_left)), 5)
            << terms;
      }
    }
  });
}

// Each length is the longest for its number of stretches. A term is half a last place at most, and
// so is the total of a stretch: these are just below that.
TEST(Dither, NoSumInStretchesDropsMoreThanFifteenLastPlaces) {
  for_every_kernel([](const Kernel& kernel, ElementType type) {
    for (const std::uint32_t terms : {31, 32, 60, 61, 87, 112, 256}) {
      for (const double small : {0x1.fp-54, 0x1.fp-58}) {
        const Entry left = [&](auto, auto k) { return phase_in(type) * (k == 0 ? 1 : small); };
        for (const Precise sum : product(kernel, type, terms, left, [](auto, auto) { return 1; }))
          ASSERT_LE(std::abs((sum.real() - 1) - (terms - 1) * small) * 0x1p52, 15.5) << terms;
      }
    }
  });
}

// Care is slow, and one of many random columns is often lopsided by chance. Where care is taken,
// the last bits are others.
TEST(Dither, ALopsidedColumnOfAMatrixProductGetsCareAndDistantOnesDoNot) {
  constexpr std::uint32_t kTerms = 100, kColumns = 200, kNear = 32;
  constexpr double kSmall = 0x1p-55;
  const auto first_row = [&](ElementType type, std::uint32_t lopsided) {
    const Entry right = [&](auto column, auto term) {
      const double small = term == 0 ? 1 : kSmall, usual = 1 / std::sqrt(1.0 + column + term);
      return phase_in(type) * (column == lopsided ? small : usual);
    };
    return product(
        {1, kColumns, true}, type, kTerms, [](auto, auto) { return 1; }, right);
  };
  for_every_kernel([&](const Kernel& kernel, ElementType type) {
    if (kernel.columns != kColumns) return;
    const auto plain = first_row(type, kColumns);
    for (const std::uint32_t lopsided : {0, 77, 199}) {
      const auto sums = first_row(type, lopsided);
      EXPECT_LT(std::abs(sums[lopsided].real() - 1 - (kTerms - 1) * kSmall) * 0x1p52, 5);
      for (std::uint32_t column = 0; column < kColumns; ++column) {
        if (column / kNear == lopsided / kNear) continue;
        ASSERT_EQ(sums[column], plain[column]) << column;
      }
    }
  });
}

// A few sums are noisy, so it takes many checks to show a bias. Plain sums are 1.9 too low.
TEST(Dither, ACheckInDoublesDropsNoSmallTermsEvenOfAShortSum) {
  constexpr int kChecks = 100;
  for_every_kernel([](const Kernel& kernel, ElementType type) {
    for (const bool on_the_left : {false, true}) {
      double bias = 0;
      for (int seed = 0; seed < kChecks; ++seed) {
        const DitherScope check(Dither{Role::kDoubleCheck}.at(seed));
        bias += mean_error_of_small_terms(kernel, type, 16, on_the_left) / kChecks;
      }
      EXPECT_LT(std::abs(bias), 0.5);
    }
  });
}

// Each has one small term, of an eighth of a last place. With one scale for all sums, it would
// change none of them in seven checks of eight.
TEST(Dither, EqualSumsShowTheirSmallTermsInEveryCheck) {
  constexpr Kernel kLarge[] = {{64, 8}, {64, 64}, {32, 600}, {48, 100, true}};
  for_every_kernel([&](const Kernel& kernel, ElementType type) {
    if (kernel.rows != 1 || !simd(type).multiply_lifted) return;
    for (const Kernel& large : kLarge) {
      int misses = 0;
      for (int seed = 0; seed < 40; ++seed) {
        const DitherScope check(Dither{Role::kDoubleCheck}.at(seed));
        const auto sums_with = [&](double small) {
          const Entry left = [&](auto, auto term) { return term == 0 ? 1.3 : small; };
          return product(large, type, 2, left, [](auto, auto) { return 1; });
        };
        misses += sums_with(0x1p-55) == sums_with(0x1p-100);
      }
      EXPECT_LE(misses, 3) << large.rows << " x " << large.columns;
    }
  });
}

// Of the pairs of neighbours, and of those a vector apart, about a third are equal by chance.
TEST(Dither, LiftedSumsOfEqualOperandsDoNotRoundAlike) {
  constexpr Kernel kLarge[] = {{64, 8}, {64, 64}, {32, 600}, {48, 100, true}};
  for_every_kernel([&](const Kernel& kernel, ElementType type) {
    if (kernel.rows != 1 || !simd(type).multiply_lifted) return;
    const Entry left = [](auto, auto term) { return term == 0 ? 1.3 : 0x1p-60; };
    for (const Kernel& large : kLarge) {
      for (const std::size_t apart : {1u, 4u, 8u, large.columns, 8 * large.columns}) {
        double equal = 0, pairs = 0;
        for (int seed = 0; seed < 20; ++seed) {
          const DitherScope check(Dither{Role::kDoubleCheck}.at(seed));
          const auto sums = product(large, type, 2, left, [](auto, auto) { return 1; });
          for (std::size_t i = apart; i < sums.size(); ++i, ++pairs)
            equal += sums[i] == sums[i - apart];
        }
        EXPECT_LT(equal / pairs, 0.6) << large.rows << " x " << large.columns << ", " << apart;
      }
    }
  });
}

// Plain sums are 7.9 last places too low.
TEST(Dither, ACheckFindsOneLopsidedRowOrColumnAmongMany) {
  constexpr std::uint32_t kTerms = 64, kRows = 1024, kChecks = 8;
  constexpr double kSmall = 0x1p-55;
  for_every_kernel([&](const Kernel& kernel, ElementType type) {
    if (kernel.rows != kRows) return;
    const auto with_lopsided = [](std::uint32_t which, Complex phase) -> Entry {
      return
          [=](auto outer, auto term) { return phase * (outer == which && term > 0 ? kSmall : 1); };
    };
    for (const std::uint32_t place : {0, 333, 500, 1023}) {
      const std::uint32_t columns = place == 333 ? 300 : 8;  // So many take panels.
      for (const bool is_row : {false, true}) {
        const std::uint32_t row = is_row ? place : kRows,
                            column = is_row ? columns : place % columns;
        std::vector<double> biases(is_row ? columns : kRows);  // Of all the lopsided sums.
        for (std::uint32_t seed = 0; seed < kChecks; ++seed) {
          const DitherScope check(Dither{Role::kDoubleCheck}.at(seed));
          const auto sums = product({kRows, columns}, type, kTerms, with_lopsided(row, 1),
                                    with_lopsided(column, phase_in(type)));
          for (std::size_t i = 0; i < biases.size(); ++i) {
            const Precise sum = sums[is_row ? row * columns + i : i * columns + column];
            biases[i] += (sum.real() - 1 - (kTerms - 1) * kSmall) / kChecks;
          }
        }
        for (const double bias : biases) ASSERT_LT(std::abs(bias) * 0x1p52, 2) << place << is_row;
      }
    }
  });
}

// In last places of 1, of the real part of sums whose only product is about a * b. Their other
// terms are zero in one factor, and make the other well mixed (simd/product.h).
double mean_error_of_product(const Kernel& kernel, std::uint32_t terms, Complex a, Complex b) {
  constexpr int kTrials = 200;
  Random random(1);
  std::uniform_real_distribution<double> size(1.1, 1.3);
  long double error = 0;
  for (int trial = 0; trial < kTrials; ++trial) {
    const DitherScope check(Dither{Role::kDoubleCheck}.at(trial));
    const Complex left = a * size(random), right = b * size(random), mixed(0.5, 0.5);
    const auto sums = product(
        kernel, ElementType::kComplex128, terms,
        [&](auto, auto k) { return k == 0 ? left : mixed * double(k % 2); },
        [&](auto, auto k) { return k == 0 ? right : mixed * double(1 - k % 2); });
    for (const Precise sum : sums) {
      error += (sum - Precise(left) * Precise(right)).real() / sums.size();
    }
  }
  return std::abs(error / kTrials) * 0x1p52;
}

TEST(Dither, ACheckDropsNoSmallPartOfAComplexProduct) {
  constexpr double kRoot = 0x1p-27, kSmall = 0x1p-54;
  const std::pair<Complex, Complex> factors[] = {{{1, kRoot}, {1, kRoot}},
                                                 {{kRoot, 1}, {kRoot, 1}},
                                                 {{1, 0}, {1, kSmall}},
                                                 {{1, kSmall}, {1, 1}}};
  for_every_kernel([&](const Kernel& kernel, ElementType type) {
    if (is_real(type) || kernel.columns > 20 || kernel.rows > 64) return;
    for (const std::uint32_t terms : {1, 48}) {
      for (const auto& [a, b] : factors) {
        EXPECT_LT(mean_error_of_product(kernel, terms, a, b), 0.17) << terms << a << b;
      }
    }
  });
}

// Generated kernels, panels, matrix products, and a small step.
constexpr Kernel kLiftingKernels[] = {{2048, 8}, {256, 600}, {13, 20, true}, {7, 1, true}, {64, 8}};

// In last places of 1, the mean over many checks of the error of sums of about 1, whose terms but
// one are a third of a last place. Those come from a small row, a small factor, or one of each.
double bias_of_small_terms(const Kernel& kernel, ElementType type, SmallTerms small_terms,
                           std::uint32_t terms, int left_log2) {
  constexpr int kTrials = 12;
  const double left = std::ldexp(1.0, left_log2), right = std::ldexp(1.0, -54 - left_log2);
  long double error = 0;
  for (int trial = 0; trial < kTrials; ++trial) {
    const DitherScope check(Dither{Role::kDoubleCheck, small_terms}.at(trial));
    const auto size = [&](std::uint32_t outer) { return 1.2 + 0.1 * std::sin(trial + outer); };
    const auto sums = product(
        kernel, type, terms,
        [&](auto row, auto k) { return phase_in(type) * size(row) * (k == 0 ? 1 : left); },
        [&](auto column, auto k) { return size(7 * column) * (k == 0 ? 1 : right); });
    for (std::uint32_t i = 0; i < sums.size(); ++i) {
      const long double large = 1.0L * size(i / kernel.columns) * size(7 * (i % kernel.columns));
      error += (sums[i].real() - large - large * (terms - 1) * left * right) / sums.size();
    }
  }
  return std::abs(error / kTrials) * 0x1p52;
}

TEST(Dither, ACheckKeepsTheSmallTermsThatPlainSumsDrop) {
  for_every_kernel([](const Kernel& kernel, ElementType type) {
    if (kernel.rows != 1 || !simd(type).multiply_lifted) return;
    for (const Kernel& large : kLiftingKernels) {
      for (const int left_log2 : {0, -27, -54}) {
        if (large.columns > 100 && left_log2 != -27) continue;
        SCOPED_TRACE(fmt::format("{} x {}, 2^{}", large.rows, large.columns, left_log2));
        EXPECT_LT(bias_of_small_terms(large, type, SmallTerms::kKept, 9, left_log2), 0.2);
      }
    }
    EXPECT_GT(bias_of_small_terms(kLiftingKernels[0], type, SmallTerms::kIgnored, 9, -27), 2);
  });
}

// Both real products of a term then go into the sum together. Plain sums are 2 last places too low.
TEST(Dither, ACheckKeepsSmallTermsThatHaveRandomPhases) {
  constexpr std::uint32_t kTerms = 9, kChecks = 12;
  constexpr double kSmall = 0x1p-54;
  for_every_kernel([&](const Kernel& kernel, ElementType type) {
    if (is_real(type) || kernel.rows < 64) return;
    long double bias = 0;
    for (std::uint32_t seed = 0; seed < kChecks; ++seed) {
      const DitherScope check(Dither{.role = Role::kDoubleCheck, .turned = true}.at(seed));
      const auto of_row = [&](auto row) {
        return std::polar(1.2 + 0.1 * std::sin(row), 1.0 + seed);
      };
      const Complex factor = std::polar(1.1, 0.5 * seed + 0.3);
      const auto sums = product(
          kernel, type, kTerms,
          [&](auto row, auto k) { return of_row(row) * (k == 0 ? 1 : kSmall); },
          [&](auto, auto) { return factor; });
      for (std::uint32_t i = 0; i < sums.size(); ++i) {
        const Precise large = Precise(of_row(i / kernel.columns)) * Precise(factor);
        bias += ((sums[i] / large).real() - 1 - (kTerms - 1) * kSmall) / sums.size() / kChecks;
      }
    }
    EXPECT_LT(std::abs(bias) * 0x1p52, 0.3);
  });
}

TEST(Dither, ACheckGivesTheProductToRounding) {
  for_every_kernel([](const Kernel& kernel, ElementType type) {
    for (const std::uint32_t terms : {1, 2, 4, 5, 37, 200}) {
      Random random(terms);
      const std::vector<Complex> a = random_values(kernel.rows * terms, random);
      std::vector<Complex> b = random_values(kernel.columns * terms, random);
      for (std::size_t i = 1; i < b.size(); i += 3) b[i] *= 1e-17;
      const auto with = [&](SmallTerms small_terms) {
        const DitherScope check(Dither{Role::kDoubleCheck, small_terms}.at(terms));
        return product(
            kernel, type, terms, [&](auto row, auto k) { return a[row * terms + k]; },
            [&](auto column, auto k) { return b[column * terms + k]; });
      };
      const auto lifted = with(SmallTerms::kKept), plain = with(SmallTerms::kIgnored);
      for (std::size_t i = 0; i < lifted.size(); ++i)
        ASSERT_LT(std::abs(lifted[i] - plain[i]), 4e-15 * (terms + 2)) << terms;
    }
  });
}

// The real part of (1 + 2^-27 i)^2 is a quarter of a last place below 1.
TEST(Dither, ACheckDropsNoSmallPartOfALargeComplexProduct) {
  const Complex factor(1, 0x1p-27);
  for_every_kernel([&](const Kernel& kernel, ElementType type) {
    if (is_real(type) || kernel.rows != 1024) return;
    const Kernel large{8192, 8};
    const auto size = [](std::uint32_t outer) { return 1.2 + 0.1 * std::sin(outer); };
    long double error = 0;
    constexpr std::uint32_t kTrials = 20;
    for (std::uint32_t trial = 0; trial < kTrials; ++trial) {
      const DitherScope check(Dither{Role::kDoubleCheck}.at(trial));
      const Entry left = [&](auto row, auto) { return factor * size(row); };
      const Entry right = [&](auto column, auto) { return factor * size(8 * trial + column); };
      const auto sums = product(large, type, 1, left, right);
      for (std::uint32_t i = 0; i < sums.size(); ++i)
        error +=
            (sums[i] - Precise(left(i / 8, 0)) * Precise(right(i % 8, 0))).real() / sums.size();
    }
    EXPECT_LT(std::abs(error / kTrials) * 0x1p52, 0.12);
  });
}

// The two halves of each sum are equal and opposite, and are rounded alike.
TEST(Dither, ACheckSeldomCancelsToExactlyZero) {
  for_every_kernel([](const Kernel& kernel, ElementType type) {
    Random random(1);
    const DitherScope check(Dither{Role::kDoubleCheck});
    for (const std::uint32_t terms : {2, 64, 2000}) {
      const std::vector<Complex> a = random_values(kernel.rows, random);
      const std::vector<Complex> b = random_values(kernel.columns, random);
      const auto sums = product(
          kernel, type, terms,
          [&](auto row, auto k) { return k == 0           ? a[row]
                                         : k + 1 == terms ? -a[row]
                                                          : 0; },
          [&](auto column, auto) { return b[column]; });
      const auto is_zero = [](Precise sum) { return sum.real() == 0; };
      EXPECT_LE(std::ranges::count_if(sums, is_zero), sums.size() / 500) << terms;
    }
  });
}

// Each sum has one term that is not zero, and that is the product of two tiny numbers.
std::vector<Precise> tiny_products(const Kernel& kernel, ElementType type, double on_the_left,
                                   double on_the_right) {
  const Entry left = [&](auto, auto term) { return term == 0 ? 1 : term == 1 ? on_the_left : 0; };
  const Entry right = [&](auto, auto term) { return term == 2 ? 1 : term == 1 ? on_the_right : 0; };
  return product(kernel, type, 4, left, right);
}

// The verdict lets runs that agree excuse an underflow, so the noise must far exceed what one can
// take: in doubles a rounding to 2^-1074, of a factor whose largest is 2^200.
TEST(Dither, ACheckPutsMoreNoiseWhereItUnderflowsThanItLoses) {
  const DitherScope check(Dither{Role::kDoubleCheck});
  for_every_kernel([&](const Kernel& kernel, ElementType type) {
    for (const Precise sum : tiny_products(kernel, type, 0x1p-900, 0x1p-900)) {
      ASSERT_GE(std::abs(sum), 0x1p-1180L);
    }
  });
}

TEST(Dither, ACheckKeepsAllDigitsOfTheLeastNumberThatTheAnswerCanHold) {
  const DitherScope check(Dither{Role::kDoubleCheck});
  for_every_kernel([](const Kernel& kernel, ElementType type) {
    for (const int on_the_left : {1, 537, 1073}) {
      const double left = std::ldexp(1.5, -on_the_left),
                   right = std::ldexp(1.5, on_the_left - 1074);
      for (const Precise sum : tiny_products(kernel, type, left, right)) {
        ASSERT_LT(std::abs(sum / (Precise(left) * Precise(right)) - 1.0L), 1e-14) << on_the_left;
      }
    }
  });
}

// A lifted sum multiplies its first factor by a small share.
TEST(Dither, ACheckKeepsAllDigitsOfAFirstFactorThatIsNearlySubnormal) {
  constexpr double kLeft = 1.3, kRight = 1.1 * 0x1p-1015;
  const DitherScope check(Dither{Role::kDoubleCheck});
  for_every_kernel([&](const Kernel& kernel, ElementType type) {
    const Entry left = [&](auto, auto term) { return term == 0 ? kLeft : 0; };
    const Entry right = [&](auto, auto term) { return term == 0 ? kRight : 1; };
    for (const Precise sum : product(kernel, type, 4, left, right))
      ASSERT_LT(std::abs(sum / (Precise(kLeft) * Precise(kRight)) - 1.0L), 1e-14);
  });
}

// Each term has another power of two on its rows, and the inverse on its factors.
TEST(Dither, NoGaugeMakesACheckNoisier) {
  constexpr std::uint32_t kTerms = 6;
  for_every_kernel([](const Kernel& kernel, ElementType type) {
    Random random(1);
    const std::vector<Complex> a = random_values(kernel.rows * kTerms, random);
    const std::vector<Complex> b = random_values(kernel.columns * kTerms, random);
    const auto under_gauge = [&](int bits) {
      return product(
          kernel, type, kTerms,
          [&](auto row, int k) { return a[row * kTerms + k] * std::ldexp(1.0, -bits * k); },
          [&](auto column, int k) { return b[column * kTerms + k] * std::ldexp(1.0, bits * k); });
    };
    const auto plain = under_gauge(0);
    for (const bool turned : {false, true}) {
      const DitherScope check(Dither{.role = Role::kDoubleCheck, .turned = turned});
      const auto sums = under_gauge(65);
      for (std::size_t i = 0; i < sums.size(); ++i) ASSERT_LT(std::abs(sums[i] - plain[i]), 2e-14);
    }
  });
}

// The second part is stored large, and its true value is just within the range of the first's.
TEST(Dither, NoPartIsDroppedWhileItsNumbersCanBeHeld) {
  constexpr ElementType kType = ElementType::kFloat64;
  Elements elements(kType, std::vector<Complex>{1, 0x1p40});
  Part parts[] = {{elements.at(0), {.largest = 1, .rms = 1}},
                  {elements.at(1), {.exp2 = -1040, .largest = 0x1p40, .rms = 0x1p40}}};
  parts[1].magnitude = unify(kType, parts, 1);
  EXPECT_EQ(true_values({&parts[1], 1}, 1, kType)[0].real(), 0x1p-1000);
}

TEST(Dither, ASumOverManySlicesKeepsItsSmallTerms) {
  constexpr int kSlices = 100'000;
  constexpr ElementType kType = ElementType::kFloat64;
  Elements total(kType, std::vector<Complex>{1}), small(kType, std::vector<Complex>{5e-17});
  Part sum = total.normalized();
  const Part term = small.normalized();
  for (int slice = 0; slice < kSlices; ++slice) {
    const DitherScope of_slice(slice);
    add_to(kType, sum, term, 1);
  }
  EXPECT_NEAR(true_values({&sum, 1}, 1, kType)[0].real() - 1, kSlices * 5e-17, 2e-13);
}

// A few real rows take four multiplications, and the others three.
void expect_same_bits_on_any_threads(const ProductShape& shape) {
  constexpr ElementType kType = ElementType::kComplex128;
  Random random(1);
  std::vector<Complex> values = random_values(shape.rows * shape.inner, random);
  for (std::size_t i = 0; i < values.size(); ++i) {
    if (i / shape.inner % 100 == 3) values[i].imag(0);
    if (i / shape.inner == 124 && i % 2 == 0) values[i] *= 1e-9;
  }
  Elements left(kType, values), right(kType, random_values(shape.inner * shape.columns, random));
  const Part a = left.normalized(), b = right.normalized();
  const auto on = [&](unsigned threads) {
    Workers workers(threads);
    Elements sums(kType, shape.rows * shape.columns);
    Part sum{sums.at(0)};
    add_product(shape, a, b, sum, workers);
    return true_values({&sum, 1}, shape.rows * shape.columns, kType);
  };
  for (const unsigned threads : {2, 3, 7}) EXPECT_TRUE(on(threads) == on(1)) << threads;
}

TEST(Dither, NoBitOfAMatrixProductDependsOnTheThreads) {
  for (const Dither dither : {Dither(), Dither{Role::kDoubleCheck}}) {
    const DitherScope run(dither);
    expect_same_bits_on_any_threads({1, 250, 400, 40});
    expect_same_bits_on_any_threads({1, 16, 9001, 16});
  }
}

}  // namespace
}  // namespace harrow::testing
