#include "tensor/audit.h"

#include <gtest/gtest.h>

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

TEST(Audit, FindsOneWrongNumberInTheOutputOfARun) {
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
    const RunAudit audit(shape, 1);
    const std::optional<Signature> expected =
        audit.expect({&input, 1}, operands, workspace, workers);
    harrow::Run(shape, 1).execute({&input, 1}, operands, {&output, 1}, workspace, workers);
    expect_every_slip_to_show(output, volume(shape.output) * size_of(type) / sizeof(double), [&] {
      return expected && agree(*expected, audit.sign({&output, 1}));
    });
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
      const Signature expected = sign_sum(shape, sum) + sign_product(shape, left, right);
      add_product(shape, left, right, sum, workers);
      expect_every_slip_to_show(sum, 1200, [&] { return agree(expected, sign_sum(shape, sum)); });
    }
  }
}

}  // namespace
}  // namespace harrow::testing
