#include "tensor/small_run.h"

#include "base/error.h"
#include "tensor/compiled_run.h"
#include "tensor/passes/direct_pass.h"

namespace harrow {
namespace {

// Plain loops do about so many multiply-adds while a tile pass is compiled.
constexpr std::uint64_t kMostMultiplyAdds = 2048;
// Of a tensor between two steps, which lies on the stack.
constexpr std::uint64_t kMostElements = 512;

Run with_a_pass_for_each_step(const RunShape& shape) {
  auto run = std::make_unique<Run::Compiled>(shape);
  run->second_buffer = kMostElements;
  run->passes.reserve(shape.steps.size());
  Layout layout = Layout::dense(shape.input);
  for (const RunStep& step : shape.steps) {
    Modes modes = layout.modes;
    apply(step, modes);
    Layout next = Layout::dense(&step == &shape.steps.back() ? shape.output : modes);
    const PassPlan plan{.steps = {&step, 1},
                        .first_shape = shape_of(layout.modes, step, shape.element)};
    visit_element(shape.element, [&]<class T>(T) {
      run->passes.push_back({std::make_unique<DirectPass<T>>(plan, layout, next), 1});
    });
    layout = std::move(next);
  }
  return Run(std::move(run));
}

class SmallPass : public Pass {
 public:
  explicit SmallPass(const RunShape& shape) : steps_(with_a_pass_for_each_step(shape)) {}

  Magnitude execute(const PassData& data, Workers& workers) const override {
    alignas(Row) std::array<std::byte, 2 * kMostElements * sizeof(Complex)> buffers;
    Part output = data.output.front();
    steps_.execute(data.input.parts, data.operands, {&output, 1}, buffers, workers);
    return output.magnitude;
  }

  Bytes table_bytes() const override { return sizeof(*this) + steps_.table_bytes(); }

 private:
  Run steps_;
};

}  // namespace

std::optional<RunCost> small_run_cost(const RunShape& shape) {
  if (shape.steps.empty() || !shape.summed_first.empty() || shape.input_part_modes > 0 ||
      shape.output_part_modes > 0) {
    return std::nullopt;
  }
  RunCost cost;
  Modes modes = shape.input;
  for (const RunStep& step : shape.steps) {
    apply(step, modes);
    cost.multiply_adds += 1.0 * volume(modes) * volume(step.summed);
    if (volume(modes) > kMostElements || cost.multiply_adds > kMostMultiplyAdds)
      return std::nullopt;
  }
  cost.weighted_multiply_adds = kCostOfDirectTerm * cost.multiply_adds;
  return cost;
}

Run small_run(const RunShape& shape) {
  HARROW_CHECK(small_run_cost(shape).has_value());
  auto run = std::make_unique<Run::Compiled>(shape);
  run->passes.push_back({std::make_unique<SmallPass>(shape), shape.steps.size()});
  return Run(std::move(run));
}

}  // namespace harrow
