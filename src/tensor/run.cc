#include "tensor/run.h"

#include "base/error.h"
#include "tensor/passes/direct_pass.h"
#include "tensor/passes/panel_pass.h"
#include "tensor/passes/pass_plan.h"
#include "tensor/passes/tile_pass.h"

namespace harrow {
namespace {

// Throws Bug unless each step sums modes that both sides have, and the output has those left.
void check(const RunShape& shape) {
  HARROW_CHECK(shape.input_part_modes <= shape.input.size());
  HARROW_CHECK(shape.output_part_modes <= shape.output.size());
  Modes modes = shape.input;
  for (Mode mode : shape.summed_first) HARROW_CHECK(std::erase(modes, mode) == 1);
  for (const RunStep& step : shape.steps) {
    HARROW_CHECK(step.strides.size() == step.operand.size());
    for (Mode mode : step.summed) {
      HARROW_CHECK(contains(modes, mode) && contains(step.operand, mode));
    }
    for (Mode mode : step.operand) {
      if (!contains(modes, mode)) modes.push_back(mode);
    }
    for (Mode mode : step.summed) HARROW_CHECK(std::erase(modes, mode) == 1);
  }
  HARROW_CHECK(std::ranges::is_permutation(modes, shape.output));
}

std::unique_ptr<Pass> compile(const PassPlan& plan, Layout& layout, const Layout* output) {
  switch (plan.kind) {
    case PassKind::kTile:
      return std::make_unique<TilePass>(plan, layout, output);
    case PassKind::kPanel:
      return std::make_unique<PanelPass>(plan, layout, output);
    case PassKind::kDirect:
      return std::make_unique<DirectPass>(plan, layout, output);
  }
  throw Bug("a pass has the unknown kind {}", static_cast<int>(plan.kind));
}

std::uint64_t count_parts(const Modes& modes, std::size_t part_modes) {
  std::uint64_t parts = 1;
  for (Mode mode : std::span(modes).first(part_modes)) parts *= mode.size;
  return parts;
}

Row* aligned_rows(Complex* memory) {
  return reinterpret_cast<Row*>(round_up(reinterpret_cast<std::uintptr_t>(memory), alignof(Row)));
}

}  // namespace

struct Run::Compiled {
  struct Stage {
    std::unique_ptr<Pass> pass;
    std::size_t operands = 0;  // With none, it multiplies by ones.
  };

  std::uint64_t buffer(std::size_t passes_done) const { return passes_done % 2 * second_buffer; }

  boost::container::small_vector<Stage, 1> stages;
  std::uint64_t input_parts = 0, output_parts = 0, output_elements = 0, operands = 0;
  std::uint64_t second_buffer = 0, scratch = 0, workspace_elements = 0;
};

RunCost run_cost(const RunShape& shape, unsigned threads) {
  return RunPlan(shape, threads).cost();
}

Run::Run(const RunShape& shape, unsigned threads) : compiled_(std::make_unique<Compiled>()) {
  check(shape);
  const RunPlan plan(shape, threads);
  Compiled& run = *compiled_;
  run.input_parts = count_parts(shape.input, shape.input_part_modes);
  run.output_parts = count_parts(shape.output, shape.output_part_modes);
  run.output_elements = volume(shape.output);
  run.operands = shape.steps.size();
  run.second_buffer = plan.second_buffer();
  run.scratch = plan.scratch();
  run.workspace_elements = plan.cost().workspace_elements;

  Layout layout = Layout::dense(shape.input, shape.input_part_modes);
  const Layout output = Layout::dense(shape.output, shape.output_part_modes);
  run.stages.reserve(plan.passes().size());
  for (const PassPlan& pass : plan.passes()) {
    const bool last = &pass == &plan.passes().back();
    run.stages.push_back({compile(pass, layout, last ? &output : nullptr),
                          pass.has_operands ? pass.steps.size() : 0});
  }
}

Run::Run(Run&&) noexcept = default;
Run::~Run() = default;

std::uint64_t Run::input_staging() const {
  return compiled_->buffer(0);
}

std::uint64_t Run::output_staging() const {
  return compiled_->buffer(compiled_->stages.size());
}

bool Run::frees_input_early() const {
  return compiled_->stages.size() > 1;
}

Bytes Run::table_bytes() const {
  Bytes bytes = sizeof(Compiled) + heap_bytes(compiled_->stages);
  for (const Compiled::Stage& stage : compiled_->stages) bytes += stage.pass->table_bytes();
  return bytes;
}

void Run::execute(std::span<const Part> input, std::span<const Part> operands,
                  std::span<Part> output, std::span<Complex> workspace, Workers& workers,
                  const std::function<void()>& before_writing) const {
  const Compiled& run = *compiled_;
  HARROW_CHECK(input.size() == run.input_parts && output.size() == run.output_parts);
  HARROW_CHECK(operands.size() == run.operands && workspace.size() >= run.workspace_elements);
  Complex one = 1;
  const Part ones{&one, {.largest = 1, .rms = 1}};
  Row* const scratch = aligned_rows(workspace.data() + run.scratch);
  Part buffers[2] = {{workspace.data()}, {workspace.data() + run.second_buffer}};

  for (std::size_t done = 0; done < run.stages.size(); ++done) {
    const Compiled::Stage& stage = run.stages[done];
    const bool last = done + 1 == run.stages.size();
    if (last && before_writing) before_writing();
    const std::span target = last ? output : std::span(&buffers[(done + 1) % 2], 1);
    const Magnitude whole = whole_of(input);
    const PassData data{
        .input = {input, whole.exp2},
        .magnitude = whole,
        .operands = stage.operands == 0 ? std::span(&ones, 1) : operands.first(stage.operands),
        .output = target,
        .scratch = scratch};
    const Magnitude result = stage.pass->execute(data, workers);
    for (Part& part : target) part.magnitude = result;
    input = target;
    operands = operands.subspan(stage.operands);
  }
  for (Part& part : output) keep_in_range(part, run.output_elements / output.size());
}

}  // namespace harrow
