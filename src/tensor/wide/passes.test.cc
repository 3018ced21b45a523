#include <gtest/gtest.h>

#include <boost/multiprecision/cpp_bin_float.hpp>

#include "tensor/testing/reference.h"
#include "tensor/wide/sums.h"

namespace harrow::wide {
namespace {

using Exact = boost::multiprecision::cpp_bin_float_50;
using testing::Elements;
using testing::Random;

constexpr ElementType kWideTypes[] = {ElementType::kWideReal, ElementType::kWideComplex};

// Real and imaginary parts take turns, whatever the type.
struct ExactTensor {
  Modes modes;
  std::vector<Exact> numbers = std::vector<Exact>(2 * volume(modes));
};

ExactTensor contract(const ExactTensor& left, const ExactTensor& right, const Modes& output) {
  ExactTensor result{output};
  testing::for_each_element(
      followed_by(left.modes, without(right.modes, left.modes)),
      {Layout::dense(left.modes), Layout::dense(right.modes), Layout::dense(output)},
      [&](const Locations& at) {
        const Exact *a = &left.numbers[2 * at[0]], *b = &right.numbers[2 * at[1]];
        result.numbers[2 * at[2]] += a[0] * b[0] - a[1] * b[1];
        result.numbers[2 * at[2] + 1] += a[0] * b[1] + a[1] * b[0];
      });
  return result;
}

// In parts, each with its own exponent.
struct WideTensor {
  WideTensor(ElementType element, const Modes& layout, std::size_t part_modes = 0)
      : type(element),
        modes(layout),
        memory(type, volume(modes)),
        parts(volume({modes.begin(), modes.begin() + part_modes})) {
    for (std::size_t i = 0; i < parts.size(); ++i) parts[i].data = memory.at(i * part_elements());
  }

  std::uint64_t part_elements() const { return volume(modes) / parts.size(); }

  // Entry i is multiplied by 2^log2_of(i).
  void fill(Random& random, const std::function<int(std::uint64_t)>& log2_of = {}) {
    std::uniform_real_distribution<double> uniform(-1, 1);
    auto* const numbers = reinterpret_cast<Number*>(memory.at(0));
    for (std::uint64_t i = 0; i < volume(modes) * parts_of(type); ++i) {
      const int log2 = log2_of ? log2_of(i / parts_of(type)) : 0;
      numbers[i] =
          exact_sum(std::ldexp(uniform(random), log2), std::ldexp(uniform(random), log2 - 54));
    }
    for (Part& part : parts) {
      part.magnitude = normalize(type, {part.data, part_elements() * size_of(type)});
      part.magnitude.exp2 += 3000 + random() % 4;
    }
  }

  ExactTensor exact() const {
    ExactTensor tensor{modes};
    const std::uint64_t count = parts_of(type), per_part = count * part_elements();
    for (std::uint64_t i = 0; i < count * volume(modes); ++i) {
      const Part& part = parts[i / per_part];
      const Number number = part.as<Number>()[i % per_part];
      tensor.numbers[i * 2 / count] = ldexp(Exact(number.high) + number.low, part.magnitude.exp2);
    }
    return tensor;
  }

  ElementType type;
  Modes modes;
  Elements memory;
  std::vector<Part> parts;
};

double difference(const ExactTensor& actual, const ExactTensor& expected) {
  Exact error = 0, largest = 0;
  for (std::size_t i = 0; i < expected.numbers.size(); ++i) {
    if (isnan(actual.numbers[i])) return INFINITY;
    error = std::max<Exact>(error, abs(actual.numbers[i] - expected.numbers[i]));
    largest = std::max<Exact>(largest, abs(expected.numbers[i]));
  }
  return double(error / largest);
}

ExactTensor execute(const RunShape& shape, const WideTensor& input,
                    const std::vector<WideTensor>& operands, unsigned threads = 1) {
  WideTensor output(shape.element, shape.output, shape.output_part_modes);
  std::vector<Part> parts;
  for (const WideTensor& operand : operands) parts.push_back(operand.parts.front());
  Elements workspace(shape.element, run_cost(shape, threads).workspace_elements);
  Workers workers(threads);
  Run(shape, threads).execute(input.parts, parts, output.parts, workspace.bytes(), workers);
  return output.exact();
}

ExactTensor expected_of(const RunShape& shape, const WideTensor& input,
                        const std::vector<WideTensor>& operands) {
  ExactTensor running =
      contract(input.exact(), {{}, {1, 0}}, without(shape.input, shape.summed_first));
  for (std::size_t i = 0; i < operands.size(); ++i) {
    const Modes both = followed_by(running.modes, without(operands[i].modes, running.modes));
    running = contract(running, operands[i].exact(), without(both, shape.steps[i].summed));
  }
  return contract(running, {{}, {1, 0}}, shape.output);
}

RunShape random_shape(ElementType type, Random& random) {
  std::uint32_t ids = 0;
  const auto new_mode = [&] { return Mode{ids++, random() % 4 == 0 ? 3u : 2u}; };
  RunShape shape{.element = type};
  for (std::size_t count = random() % 10; count > 0; --count) shape.input.push_back(new_mode());
  shape.input_part_modes = random() % (std::min<std::size_t>(shape.input.size(), 3) + 1);
  if (!shape.input.empty() && random() % 6 == 0) shape.summed_first = {shape.input.back()};
  Modes modes = without(shape.input, shape.summed_first);
  for (std::size_t count = random() % 5; count > 0; --count) {
    std::ranges::shuffle(modes, random);
    const std::size_t most = random() % 8 == 0 ? 8 : 2;
    Modes operand(modes.begin(), modes.begin() + random() % (std::min(modes.size(), most) + 1));
    const Modes summed(operand.begin() + (!operand.empty() && random() % 3 == 0), operand.end());
    modes = without(modes, summed);
    for (auto fresh = random() % (most + 1);
         fresh > 0 && volume(modes) < 400 && volume(operand) < 1000; --fresh)
      operand.push_back(modes.emplace_back(new_mode()));
    std::ranges::shuffle(operand, random);
    shape.steps.push_back(testing::dense_step(operand, summed));
  }
  std::ranges::shuffle(modes, random);
  shape.output = modes;
  shape.output_part_modes = random() % (std::min<std::size_t>(modes.size(), 3) + 1);
  return shape;
}

TEST(WideRun, HasTwentySevenDigitsInAnyShapeAndOtherBitsInACheck) {
  Random random(1);
  for (int trial = 0; trial < 200; ++trial) {
    SCOPED_TRACE(trial);
    const RunShape shape = random_shape(kWideTypes[trial % 2], random);
    WideTensor input(shape.element, shape.input, shape.input_part_modes);
    input.fill(random);
    std::vector<WideTensor> operands;
    for (const RunStep& step : shape.steps)
      operands.emplace_back(shape.element, step.operand).fill(random);
    const ExactTensor expected = expected_of(shape, input, operands);
    const ExactTensor answer = execute(shape, input, operands);
    EXPECT_LT(difference(answer, expected), 1e-27);

    const DitherScope of_check(Dither{Role::kDoubleCheck}.at(trial));
    const ExactTensor check = execute(shape, input, operands);
    EXPECT_LT(difference(check, expected), 1e-26);
    EXPECT_GT(difference(check, answer), 0);
  }
}

// A row of a lattice, with bonds of 2.
RunShape row_of_sites(ElementType type, std::uint32_t bonds, std::uint32_t sites) {
  RunShape shape{.element = type};
  for (std::uint32_t id = 0; id < bonds; ++id) shape.input.push_back({id, 2});
  shape.output = shape.input;
  for (std::uint32_t site = 0; site < sites; ++site) {
    const Mode fresh{bonds + site, 2};
    shape.steps.push_back(testing::dense_step({shape.output[site], fresh}, {shape.output[site]}));
    shape.output[site] = fresh;
  }
  return shape;
}

TEST(WideRun, GivesTheSameBitsOnAnyNumberOfThreads) {
  Random random(2);
  const DitherScope of_check(Dither{Role::kDoubleCheck});
  for (const std::uint32_t sites : {1, 6}) {
    const RunShape shape = row_of_sites(ElementType::kWideComplex, 15, sites);
    WideTensor input(shape.element, shape.input);
    input.fill(random);
    std::vector<WideTensor> operands;
    for (const RunStep& step : shape.steps)
      operands.emplace_back(shape.element, step.operand).fill(random);
    ASSERT_GT(busy_threads(shape, 3), 2);
    EXPECT_TRUE(execute(shape, input, operands, 3).numbers ==
                execute(shape, input, operands).numbers);
  }
}

// Steps favour one value of a bond by 2^400, and the other value, in turn.
TEST(WideRun, KeepsATileThatShrinksBeyondTheRangeOfDoubles) {
  Random random(3);
  const Mode bond{100, 2};
  RunShape shape = row_of_sites(ElementType::kWideReal, 4, 0);
  shape.output = shape.input = followed_by(shape.input, {bond});
  WideTensor input(shape.element, shape.input);
  input.fill(random);
  std::vector<WideTensor> operands;
  for (std::uint64_t step = 0; step < 8; ++step) {
    shape.steps.push_back(testing::dense_step({bond}, {}));
    operands.emplace_back(shape.element, Modes{bond}).fill(random, [&](std::uint64_t i) {
      return i == step % 2 ? -400 : 0;
    });
  }
  EXPECT_LT(difference(execute(shape, input, operands), expected_of(shape, input, operands)),
            1e-28);
}

// Each is far below the last place of the sum's low part, which the answer's rounding drops.
TEST(WideRun, ACheckKeepsSmallTermsOnAverage) {
  constexpr std::uint32_t kSums = 1 << 17, kTerms = 8;
  constexpr double kSmall = 0x1p-107;
  const Mode row{0, kSums}, term{1, kTerms};
  const RunShape shape{.input = {row, term},
                       .steps = {testing::dense_step({term}, {term})},
                       .output = {row},
                       .element = ElementType::kWideReal};
  const auto mean_gain = [&] {
    WideTensor input(shape.element, shape.input);
    std::vector<WideTensor> ones;
    Part &numbers = input.parts[0],
         &weights = ones.emplace_back(shape.element, Modes{term}).parts[0];
    const Number first{1, 0x1.8p-54};
    for (std::uint64_t i = 0; i < kSums * kTerms; ++i)
      numbers.as<Number>()[i] = i % kTerms == 0 ? first : Number{kSmall / 2};
    std::fill_n(weights.as<Number>(), kTerms, Number{1});
    numbers.magnitude = normalize(shape.element, input.memory.bytes());
    weights.magnitude = normalize(shape.element, ones[0].memory.bytes());
    Exact total = 0;
    for (const Exact& sum : execute(shape, input, ones).numbers) total += sum;
    return double((total / kSums - first.high - first.low) / ((kTerms - 1) * kSmall / 2));
  };
  EXPECT_EQ(mean_gain(), 0);
  const DitherScope of_check(Dither{Role::kDoubleCheck}.at(0));
  EXPECT_NEAR(mean_gain(), 1, 0.6);
}

TEST(WideSums, AddProductsAndTermsOfAnyScale) {
  Random random(4);
  Workers workers(2);
  const Mode batch{0, 2}, rows{1, 21}, inner{2, 70}, columns{3, 5};
  for (const ElementType type : kWideTypes) {
    WideTensor sum(type, {batch, rows, columns});
    ExactTensor expected{sum.modes};
    for (const int log2 : {-40, 0, -700, 25, -3000}) {
      WideTensor left(type, {batch, rows, inner}), right(type, {batch, inner, columns});
      WideTensor term(type, sum.modes);
      for (WideTensor* tensor : {&left, &right, &term}) tensor->fill(random);
      left.parts[0].magnitude.exp2 += log2;
      term.parts[0].magnitude.exp2 += log2 + 3000;
      harrow::add_product({2, 21, 70, 5, type}, left.parts[0], right.parts[0], sum.parts[0],
                          workers);
      add_to(type, sum.parts[0], term.parts[0], volume(sum.modes));
      const ExactTensor product = contract(left.exact(), right.exact(), sum.modes),
                        other = term.exact();
      for (std::size_t i = 0; i < expected.numbers.size(); ++i)
        expected.numbers[i] += product.numbers[i] + other.numbers[i];
      EXPECT_LT(difference(sum.exact(), expected), 1e-28);
    }
  }
}

}  // namespace
}  // namespace harrow::wide
