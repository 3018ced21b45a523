#include "tensor/guards/audit.h"

#include <gtest/gtest.h>

#include "tensor/guards/growth.h"
#include "tensor/guards/run_audit.h"
#include "tensor/testing/reference.h"

namespace harrow::testing {
namespace {

// Changes each of some numbers in turn, by a billionth of the usual size.
void expect_every_slip_to_show(const Part& part, std::uint64_t numbers, auto is_right) {
  EXPECT_TRUE(is_right());
  for (std::uint64_t place = 0; place < numbers; place += 37) {
    double& number = part.as<double>()[place];
    for (const double slip : {1e-9 * part.magnitude.rms, double{INFINITY}, double{NAN}}) {
      const double before = std::exchange(number, number + slip);
      ASSERT_FALSE(is_right()) << place;
      number = before;
    }
  }
}

TEST(Audit, AFoldIsTheWeightedSumInAnyLayoutAndSealsWhatItReads) {
  Random random(1);
  Workers workers(3);
  for (int trial = 0; trial < 200; ++trial) {
    SCOPED_TRACE(trial);
    const auto type = static_cast<ElementType>(trial % 2);
    Modes layout, unwanted;
    while (volume(layout) < (trial < 12 ? 300'000 : random() % 5000)) {
      layout.push_back({static_cast<std::uint32_t>(layout.size()),
                        static_cast<std::uint32_t>(2 + random() % 4)});
      if (trial % 3 == 0 || random() % 2 == 0) unwanted.push_back(layout.back());
    }
    const std::size_t part_modes = std::min<std::size_t>(random() % 3, layout.size());
    Elements elements(type, random_values(volume(layout), random));
    const Part whole = elements.normalized();
    std::vector<Part> parts(volume({layout.begin(), layout.begin() + part_modes}), whole);
    for (std::size_t i = 0; i < parts.size(); ++i)
      parts[i].data = elements.at(i * volume(layout) / parts.size());

    const Fold fold(type, layout, part_modes, unwanted, static_cast<Fold::Keeps>(trial / 4 % 2));
    Elements found(in_double(type), volume(fold.kept()));
    const Seal seal = fold.apply(parts, whole.magnitude.exp2, found.at(0), workers);
    EXPECT_TRUE(seal == seal_of(whole, volume(layout) * size_of(type)));

    const Layout kept = Layout::dense(fold.kept()),
                 rest = Layout::dense(without(layout, kept.modes));
    const std::vector<double> weights = weights_of(rest.modes);
    std::vector<Complex> expected(volume(kept.modes));
    const auto read = [](ElementType element, const Part& part, std::uint64_t i) {
      return visit_element(element, [&]<class T>(T) { return Complex(part.as<T>()[i]); });
    };
    const Loops loops = loops_over(layout, {&kept, &rest});
    Odometer at(loops);
    for (std::uint64_t i = 0; i < volume(layout); ++i, at.advance())
      expected[at[0]] += read(type, whole, i) * weights[at[1]];
    for (std::uint64_t i = 0; i < expected.size(); ++i) {
      ASSERT_LT(std::abs(read(in_double(type), {found.at(0)}, i) - expected[i]), 1e-10);
    }
  }
}

TEST(Audit, SharesOfASealAddUpToIt) {
  for (const std::uint64_t parts : {1, 2, 3, 1024, 59049}) {
    EXPECT_EQ(Seal(123456789).shared_among(parts) * Seal(parts), Seal(123456789));
  }
}

TEST(Audit, TheGrowthOfAUnitaryIsOneAndThatOfAProjectorItsNorm) {
  const Mode a{0, 2}, b{1, 2};
  const RunShape shape{.input = {a},
                       .steps = {{{a, b}, {2, 1}, {a}}},
                       .output = {b},
                       .element = ElementType::kFloat64};
  for (const auto& [last, norm] : {std::pair(-8.0, 8 * std::sqrt(2)), std::pair(8.0, 16.0)}) {
    Elements matrix(ElementType::kFloat64, std::vector<Complex>{8, 8, 8, last});
    const Part operand = matrix.normalized();
    EXPECT_NEAR(Growth(shape).log2(0, 1, {&operand, 1}), std::log2(norm), 1e-6);
  }
}

TEST(Audit, FindsOneWrongNumberAfterAnyPassOfARun) {
  const Mode idle{0, 30}, a{1, 3}, b{2, 4}, c{3, 5}, d{4, 6}, kept{5, 2}, first{6, 2};
  for (const ElementType type : {ElementType::kFloat64, ElementType::kComplex128}) {
    const RunShape shape{.input = {a, idle, first, kept},
                         .summed_first = {first},
                         .steps = {{{a, b, c}, {20, 5, 1}, {a}}, {{kept, b, d}, {24, 6, 1}, {b}}},
                         .output = {d, kept, idle, c},
                         .element = type};
    Random random(1);
    Elements in(type, random_values(volume(shape.input), random)), out(type, volume(shape.output));
    Elements one(type, random_values(60, random)), other(type, random_values(48, random));
    const Part input = in.normalized(), operands[] = {one.normalized(), other.normalized()};
    Part output{out.at(0)};
    Workers workers(1);
    std::vector<std::byte> workspace(run_cost(shape, 1).workspace_elements * size_of(type));
    std::vector<harrow::Run::Stop> stops;
    const harrow::Run run(shape, 1, &stops);
    const RunAudit audit(shape, run, stops, 1);
    ASSERT_TRUE(!stops.empty() && audit.fits(workspace.size()));
    const Fold signer(type, shape.output, 0, shape.output);
    for (std::size_t spoilt = 0; spoilt <= stops.size(); ++spoilt) {
      RunAudit::Execution execution(audit, operands, workspace, workers);
      std::optional<TileWeights> weights;
      PassWatch watch;
      const auto before_pass = [&](std::size_t pass, const Part& tensor) {
        const TileModes* const modes = run.tile_modes(pass);
        watch = {.weights = modes ? &weights.emplace(type, *modes) : nullptr,
                 .output = {.signs = true, .seals = true}};
        execution.before_pass(pass, {&tensor, 1}, watch);
      };
      before_pass(0, input);
      const auto at_stop = [&](std::size_t stop, Part& tensor) {
        if (stop == spoilt) tensor.as<double>()[7] += 1e-8 * tensor.magnitude.rms;
        execution.after_pass(watch);
        before_pass(stop + 1, tensor);
      };
      run.execute({&input, 1}, operands, {&output, 1}, workspace, workers, {}, 0, at_stop, &watch);
      execution.after_pass(watch);
      const auto [signature, seal] = signer.sign({&output, 1}, workers);
      EXPECT_TRUE(agree(watch.output.signature(output.magnitude, volume(shape.output)), signature));
      EXPECT_EQ(watch.output.seal(), seal);
      EXPECT_EQ(execution.seal_of_input, seal_of(input, volume(shape.input) * size_of(type)));
      const auto outcome = [&] {
        return RunAudit::Execution(execution).finish(signer.sign({&output, 1}, workers).first);
      };
      if (spoilt < stops.size()) {
        EXPECT_EQ(outcome(), AuditOutcome::kFailed);
        continue;
      }
      expect_every_slip_to_show(output, volume(shape.output) * size_of(type) / sizeof(double),
                                [&] { return outcome() == AuditOutcome::kPassed; });
    }
  }
}

TEST(Audit, FindsOneWrongNumberInASumOfProducts) {
  for (const ElementType type : {ElementType::kFloat64, ElementType::kComplex128}) {
    const ProductShape shape{2, 20, 60, 30, type};
    Random random(1);
    Elements lefts(type, random_values(2400, random)), rights(type, random_values(3600, random));
    Elements sums(type, 1200);
    Part left = lefts.normalized(), right = rights.normalized(), sum{sums.at(0)};
    Workers workers(1);
    for (int term = 0; term < 3; ++term, ++left.magnitude.exp2) {
      const ProductAudit audit(shape);
      const auto sign_sum = [&] { return audit.sign_sum(sum, workers).first; };
      ProductAudit::Folded of_left, of_right;
      const Signature expected =
          sign_sum() + audit.sign_product(left, right, of_left, of_right, workers).first;
      add_product(shape, left, right, sum, workers);
      expect_every_slip_to_show(sum, 1200, [&] { return agree(expected, sign_sum()); });
    }
  }
}

}  // namespace
}  // namespace harrow::testing
