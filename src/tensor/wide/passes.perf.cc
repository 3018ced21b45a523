// Times rows of a lattice in doubles and in wide numbers, on one core, beside the cost model.
// With an argument, it leaves AVX-512 unused.
#include <fmt/format.h>
#include <hwy/targets.h>

#include "tensor/testing/reference.h"

namespace harrow {
namespace {

// Each site takes one vertical bond and the horizontal one.
RunShape row_of_lattice(ElementType type, std::uint32_t bond, std::uint32_t sites) {
  RunShape shape{.element = type};
  std::uint32_t ids = 0;
  for (; ids <= sites; ++ids) shape.input.push_back({ids, bond});
  shape.output = shape.input;
  for (std::uint32_t site = 0; site < sites; ++site) {
    const Modes summed{shape.output[site], shape.output[site + 1]};
    const Modes fresh{{ids, bond}, {ids + 1, bond}};
    ids += 2;
    shape.steps.push_back(testing::dense_step(followed_by(summed, fresh), summed));
    std::ranges::copy(fresh, shape.output.begin() + site);
  }
  return shape;
}

double seconds_of(const RunShape& shape, Role role) {
  const DitherScope scope(Dither{role});
  testing::Random random(1);
  std::normal_distribution<double> normal;
  std::vector<testing::Elements> tensors;
  std::vector<Part> parts;
  const auto add = [&](const Modes& modes) {
    const std::span bytes = tensors.emplace_back(shape.element, volume(modes)).bytes();
    auto* const numbers = reinterpret_cast<double*>(bytes.data());
    for (std::size_t i = 0; i < bytes.size() / sizeof(double); ++i)
      numbers[i] = is_wide(shape.element) && i % 2 == 1 ? 0x1p-60 * normal(random) : normal(random);
    parts.push_back(tensors.back().normalized());
  };
  add(shape.input);
  for (const RunStep& step : shape.steps) add(step.operand);
  testing::Elements workspace(shape.element, run_cost(shape, 1).workspace_elements);
  testing::Elements result(shape.element, volume(shape.output));
  const Run run(shape, 1);
  Workers workers(1);
  double best = INFINITY;
  for (int repeat = 0; repeat < 5; ++repeat) {
    Part output{result.at(0)};
    const auto began = Clock::now();
    run.execute(std::span(parts).first(1), std::span(parts).subspan(1), {&output, 1},
                workspace.bytes(), workers);
    best = std::min(best, Seconds(Clock::now() - began).count());
  }
  return best;
}

}  // namespace
}  // namespace harrow

int main(int arguments, char**) {
  using namespace harrow;
  if (arguments > 1) hwy::DisableTargets(HWY_AVX3 | HWY_AVX3_DL);
  fmt::print("bond  numbers  doubles ms  wide ms  wide check ms  ratio  modelled\n");
  for (const auto& [bond, sites] : {std::pair(2, 17), {3, 10}, {4, 8}, {9, 5}, {16, 4}}) {
    for (const ElementType type : {ElementType::kFloat64, ElementType::kComplex128}) {
      const RunShape plain = row_of_lattice(type, bond, sites);
      const RunShape wide = row_of_lattice(in_wide(type), bond, sites);
      const double doubles = seconds_of(plain, Role::kAnswer),
                   own = seconds_of(wide, Role::kAnswer);
      fmt::print(
          "{:4}  {:7}  {:10.2f}  {:7.2f}  {:13.2f}  {:5.1f}  {:8.1f}\n", bond,
          is_real(type) ? "real" : "complex", 1e3 * doubles, 1e3 * own,
          1e3 * seconds_of(wide, Role::kDoubleCheck), own / doubles,
          run_cost(wide, 1).weighted_multiply_adds / run_cost(plain, 1).weighted_multiply_adds);
    }
  }
}
