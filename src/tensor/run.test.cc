#include "tensor/run.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <deque>

#include "base/error.h"
#include "tensor/dither.h"
#include "tensor/testing/reference.h"

namespace harrow::testing {
namespace {

struct Limits {
  std::uint64_t tensor = 0, operand = 0, steps = 0;
};

// A random run, with a random type, parts, views, exponents and staging, and its expected result.
class RandomRun {
 public:
  RandomRun(std::uint64_t seed, const Limits& limits)
      : random_(seed), limits_(limits), type_(kAllTypes[seed % std::size(kAllTypes)]) {
    shape_.element = type_;
    odd_sizes_ = chance(2);
    make_input();
    if (chance(5)) sum_first();
    for (auto steps = below(limits.steps + 1); steps > 0; --steps) add_step();
    shape_.output = shuffled(expected_.modes);
    shape_.output_part_modes = part_modes(shape_.output);
    expected_ = contract(expected_, {{}, {1}}, shape_.output);
  }

  void check(Workers& workers) {
    const unsigned threads = 1 + below(4);
    const harrow::Run run(shape_, threads);
    const std::uint64_t needed = run_cost(shape_, threads).workspace_elements, shift = below(4);
    Elements memory(type_, shift + needed + 1);
    if (chance(2)) stage_input(memory.at(shift + run.input_staging()));

    const std::uint64_t elements = volume(shape_.output);
    Elements own(type_, elements);
    std::byte* place = chance(2) ? own.at(0) : memory.at(shift + run.output_staging());
    std::vector<Part> output(count_parts(shape_.output, shape_.output_part_modes));
    for (std::size_t i = 0; i < output.size(); ++i) {
      output[i].data =
          place + (output.size() - 1 - i) * (elements / output.size()) * size_of(type_);
    }
    run.execute(input_, operands_, output, {memory.at(shift), memory.at(shift + needed)}, workers);

    const std::vector<Precise> values = true_values(output, elements, type_);
    const double error = difference(values, expected_.values);
    ASSERT_LT(error, 1e-11);
    expect_extent(output[0].magnitude, values);
    ASSERT_LT(relative_error(output[0].magnitude), 1e-11);
    ASSERT_LE(error, 30 * relative_error(output[0].magnitude));
    ASSERT_TRUE(std::isnan(stored_value(type_, memory.at(0), shift + needed).real()))
        << "wrote beyond the workspace";
    ASSERT_LT(run.table_bytes(), 256 * KiB);
  }

 private:
  static void expect_extent(const Magnitude& magnitude, const std::vector<Precise>& values) {
    long double largest = 0, squares = 0;
    for (Precise value : values) {
      if (value == Precise()) continue;
      value *= std::ldexp(1.0L, -magnitude.exp2);
      largest = std::max({largest, std::abs(value.real()), std::abs(value.imag())});
      squares += std::norm(value);
    }
    EXPECT_EQ(magnitude.largest, largest);
    EXPECT_NEAR(magnitude.rms, std::sqrt(squares / values.size()), 1e-3 * magnitude.rms);
  }

  std::uint64_t below(std::uint64_t end) { return random_() % end; }
  bool chance(std::uint64_t one_in) { return below(one_in) == 0; }

  Modes shuffled(Modes modes) {
    std::ranges::shuffle(modes, random_);
    return modes;
  }

  // New modes with at most `elements` between them.
  Modes new_modes(std::uint64_t elements) {
    constexpr std::uint32_t kSizes[] = {2, 2, 2, 2, 3, 3, 3, 5, 5, 7, 4, 13};
    Modes modes;
    while (true) {
      const std::uint32_t size = odd_sizes_ ? kSizes[below(std::size(kSizes))] : 2;
      if (volume(modes) * size > elements) return modes;
      modes.push_back({next_id_++, size});
    }
  }

  std::uint64_t any_size(std::uint64_t most) {
    return std::pow(most + 1, std::uniform_real_distribution()(random_));
  }

  std::size_t part_modes(const Modes& modes) {
    return chance(2) ? 0 : below(std::min<std::size_t>(modes.size(), 3) + 1);
  }

  static std::uint64_t count_parts(const Modes& modes, std::size_t part_modes) {
    return volume({modes.begin(), modes.begin() + part_modes});
  }

  Part new_part(std::uint64_t elements, std::int64_t exp2) {
    std::vector<Complex> values = random_values(elements, random_);
    if (chance(5)) std::ranges::for_each(values, [](Complex& value) { value.imag(0); });
    if (chance(60)) std::ranges::fill(values, 0);
    Part part = storage_.emplace_back(type_, values).normalized();
    part.magnitude.exp2 += exp2;
    return part;
  }

  void make_input() {
    shape_.input = new_modes(chance(3) ? any_size(limits_.tensor) : limits_.tensor);
    shape_.input_part_modes = part_modes(shape_.input);
    const std::uint64_t elements = volume(shape_.input);
    const std::uint64_t parts = count_parts(shape_.input, shape_.input_part_modes);
    const std::int64_t exp2 = below(6000) - 3000, spread = chance(4) ? 900 : 4;
    while (input_.size() < parts) {
      input_.push_back(new_part(elements / parts, exp2 + below(spread)));
    }
    expected_ = {shape_.input, true_values(input_, elements, type_)};
  }

  void sum_first() {
    for (Mode mode : shape_.input) {
      if (chance(3)) shape_.summed_first.push_back(mode);
    }
    expected_ = contract(expected_, {{}, {1}}, without(shape_.input, shape_.summed_first));
  }

  void add_step() {
    RunStep step;
    const std::uint64_t shared = any_size(limits_.operand);
    for (Mode mode : shuffled(expected_.modes)) {
      if (volume(step.operand) * mode.size > shared) break;
      step.operand.push_back(mode);
      if (!chance(5)) step.summed.push_back(mode);
    }
    const Modes kept = without(expected_.modes, step.summed);
    const auto room =
        std::min(limits_.tensor / volume(kept), limits_.operand / volume(step.operand));
    const Modes fresh = new_modes(chance(3) ? any_size(room) : room);
    step.operand = shuffled(followed_by(step.operand, fresh));

    const Layout stored = Layout::dense(shuffled(followed_by(step.operand, new_modes(below(4)))));
    for (Mode mode : step.operand) step.strides.push_back(stored.stride(mode));
    const Part& part = operands_.emplace_back(new_part(volume(stored.modes), below(400) - 200));
    Reference operand{step.operand};
    for_each_element(step.operand, {stored}, [&](const Locations& at) {
      operand.values.push_back(true_value(part, at[0], type_));
    });
    expected_ = contract(expected_, operand, followed_by(kept, fresh));
    shape_.steps.push_back(step);
  }

  void stage_input(std::byte* place) {
    const Bytes bytes = volume(shape_.input) / input_.size() * size_of(type_);
    for (Part& part : input_) {
      std::byte* end = std::copy_n(part.data, bytes, place);
      part.data = std::exchange(place, end);
    }
  }

  Random random_;
  Limits limits_;
  ElementType type_;
  bool odd_sizes_ = false;
  std::uint32_t next_id_ = 0;
  RunShape shape_;
  std::deque<Elements> storage_;
  std::vector<Part> input_, operands_;
  Reference expected_;
};

// Each run is checked with every instruction set that this processor has.
void check_random_runs(std::uint64_t count, const Limits& limits) {
  Workers workers(3);
  const std::int64_t supported = hwy::SupportedTargets();
  for (std::uint64_t seed = 0; seed < count && !::testing::Test::HasFailure(); ++seed) {
    const RandomRun original(seed, limits);
    for (std::int64_t rest = supported; rest != 0; rest &= rest - 1) {
      SCOPED_TRACE(fmt::format("seed {} with {}", seed, hwy::TargetName(rest & -rest)));
      hwy::SetSupportedTargetsForTest(rest);
      RandomRun(original).check(workers);
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(Run, TinyRunsMatchANaiveContraction) {
  check_random_runs(3000, {.tensor = 64, .operand = 32, .steps = 6});
}

TEST(Run, LongRunsOfSmallOperandsMatchANaiveContraction) {
  check_random_runs(400, {.tensor = 2000, .operand = 64, .steps = 40});
}

TEST(Run, RunsOfManyTilesMatchANaiveContraction) {
  check_random_runs(40, {.tensor = 150'000, .operand = 64, .steps = 12});
}

TEST(Run, RunsWithLargeOperandsMatchANaiveContraction) {
  check_random_runs(60, {.tensor = 70'000, .operand = 70'000, .steps = 2});
}

// Each step multiplies the second half of the tensor, which is all that there is, by `factor`.
double log2_after_scaling_steps(ElementType type, std::uint32_t spectators, int steps,
                                double factor) {
  const Mode half{0, 2}, spectator{1, spectators};
  RunShape shape{.input = {half, spectator}, .output = {half, spectator}, .element = type};
  std::vector<std::vector<Complex>> tensors{std::vector<Complex>(2 * spectators, 1)};
  std::fill_n(tensors[0].begin(), spectators, 0);
  for (int i = 0; i < steps; ++i) {
    shape.steps.push_back(dense_step({half}, {}));
    tensors.push_back({1, factor});
  }
  WholeRun run(shape, tensors);
  const Part result = run.execute();
  if (factor > 1e-150) {  // Beyond this the estimate cannot rule out underflow.
    EXPECT_LT(relative_error(result.magnitude), 1e-13);
  }
  return std::log2(stored_value(type, result.data, spectators).real()) + result.magnitude.exp2;
}

TEST(Run, ManyStepsNeitherOverflowNorUnderflow) {
  for (const ElementType type : kAllTypes) {
    for (const std::uint32_t spectators : {2, 512}) {
      for (const double factor : {1e300, 1e30, 1.99, 1e-3, 1e-20, 1e-40, 1e-200}) {
        EXPECT_NEAR(log2_after_scaling_steps(type, spectators, 100, factor),
                    100 * std::log2(factor), 1e-9);
      }
    }
  }
}

TEST(Run, TermsThatAllLineUpDoNotOverflow) {
  constexpr int kSteps = 400;
  Modes modes{{0, 16}, {1, 64}};
  RunShape shape{.input = modes, .element = ElementType::kFloat64};
  std::vector<std::vector<Complex>> tensors{std::vector<Complex>(volume(modes), 1.5)};
  for (std::uint32_t step = 0; step < kSteps; ++step) {
    const Mode summed = std::exchange(modes[0], {step + 2, 16});
    shape.steps.push_back(dense_step({summed, modes[0]}, {summed}));
    tensors.emplace_back(256, 1.875);
  }
  shape.output = modes;
  WholeRun run(shape, tensors);
  EXPECT_LT(difference({true_value(run.execute(), 0, shape.element)}, {1.5L * powl(30, kSteps)}),
            1e-12);
}

TEST(Run, ALongInnerProductIsSharedAmongThreads) {
  const Modes modes{{0, 700}, {1, 300}};
  Random random(1);
  const auto left = random_values(volume(modes), random);
  const auto right = random_values(volume(modes), random);
  Precise expected = 0;
  for (std::size_t i = 0; i < left.size(); ++i) expected += Precise(left[i]) * Precise(right[i]);
  WholeRun run({.input = modes, .steps = {dense_step(modes, modes)}}, {left, right}, 3);
  EXPECT_LT(difference({true_value(run.execute(), 0)}, {expected}), 1e-13);
}

TEST(Run, ThreadsChangeNoBitOfARunThatIsCutForOne) {
  Random random(1);
  const Mode batch{0, 2}, row{1, 470}, term{2, 200}, column{3, 90}, other{4, 90}, last{5, 7};
  const std::vector<RunStep> chains[] = {
      {dense_step({term, column}, {term}), dense_step({column, other}, {column}),
       dense_step({other, batch, last}, {other})},
      {dense_step({batch, row, term}, {batch, row, term})}};
  for (const auto& steps : chains) {
    for (const ElementType type : kAllTypes) {
      const RunShape shape{.input = {batch, row, term},
                           .steps = steps,
                           .output = steps.size() == 1 ? Modes() : Modes{last, row, batch},
                           .element = type,
                           .cut_for_one_thread = true};
      std::vector<std::vector<Complex>> tensors{random_values(volume(shape.input), random)};
      for (const RunStep& step : steps)
        tensors.push_back(random_values(volume(step.operand), random));
      const DitherScope check(Dither{.role = Role::kDoubleCheck});
      WholeRun alone(shape, tensors, 1), shared(shape, tensors, 12);
      EXPECT_GT(busy_threads(shape, 12), 2);
      const Part expected = alone.execute(), found = shared.execute();
      for (std::size_t i = 0; i < volume(shape.output); ++i) {
        ASSERT_EQ(true_value(found, i, type), true_value(expected, i, type));
      }
    }
  }
}

TEST(Run, ABoostForAFaintTileDoesNotOverflowAnother) {
  // The first step shrinks the early tiles by 1e-300 and keeps the late ones. The second drops
  // those.
  const Mode spectator{0, 4096}, half{1, 2};
  std::vector<Complex> input(2 * spectator.size);
  for (std::uint32_t i = 0; i < spectator.size; ++i) input[2 * i + (i >= spectator.size / 2)] = 1;
  const RunStep scale = dense_step({half}, {});
  const RunShape shape{
      .input = {spectator, half}, .steps = {scale, scale, scale}, .output = {spectator, half}};
  WholeRun run(shape, {input, {1e-300, 1}, {1, 0}, {1e-300, 1}});
  const Part result = run.execute();
  EXPECT_LT(difference({true_value(result, 0), true_value(result, input.size() - 1)}, {1e-600L, 0}),
            1e-14);
}

// With three real multiplications for each complex one, the rounded sum of the gate's two parts
// would be wrong in the same way at every step, and the errors would add up.
TEST(Run, ARepeatedGateDoesNotRepeatItsRoundingError) {
  constexpr int kSteps = 20000;
  const Mode spectator{0, 256}, qubit{1, 2};
  RunShape shape{.input = {spectator, qubit}, .output = {spectator, qubit}};
  Random random(1);
  std::vector<std::vector<Complex>> tensors{random_values(volume(shape.input), random)};
  const std::vector<Complex> gate{std::polar(1.0, 0.002), std::polar(1.0, -0.003)};
  std::vector<Precise> expected(tensors[0].begin(), tensors[0].end());
  for (int step = 0; step < kSteps; ++step) {
    shape.steps.push_back(dense_step({qubit}, {}));
    tensors.push_back(gate);
    for (std::size_t i = 0; i < expected.size(); ++i) expected[i] *= Precise(gate[i % 2]);
  }
  WholeRun run(shape, tensors);
  const Part result = run.execute();
  EXPECT_LT(difference(true_values({&result, 1}, expected.size()), expected), 7e-14);
}

TEST(Run, AShapeThatLosesAModeIsABug) {
  EXPECT_THROW(harrow::Run({.input = {{0, 2}, {1, 2}}, .output = {{0, 2}}}, 1), Bug);
}

}  // namespace
}  // namespace harrow::testing
