#include "tensor/run.h"

#include "base/error.h"
#include "base/hang_detection/tick.h"
#include "tensor/compiled_run.h"
#include "tensor/passes/arrangement.h"
#include "tensor/passes/direct_pass.h"
#include "tensor/passes/panel_pass.h"
#include "tensor/passes/pass_plan.h"
#include "tensor/passes/tile_pass.h"
#include "tensor/wide/passes.h"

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

std::unique_ptr<Pass> compile(const PassPlan& plan, const Layout& input, const Layout& output) {
  switch (plan.kind) {
    case PassKind::kTile:
      return std::make_unique<TilePass>(plan, input, output);
    case PassKind::kPanel:
      return std::make_unique<PanelPass>(plan, input, output);
    case PassKind::kDirect:
      return visit_element(plan.first_shape.element, [&]<class T>(T) -> std::unique_ptr<Pass> {
        return std::make_unique<DirectPass<T>>(plan, input, output);
      });
  }
  throw Bug("a pass has the unknown kind {}", static_cast<int>(plan.kind));
}

std::uint64_t count_parts(const Modes& modes, std::size_t part_modes) {
  std::uint64_t parts = 1;
  for (Mode mode : std::span(modes).first(part_modes)) parts *= mode.size;
  return parts;
}

// An input that is nearly level keeps its exponent, so that a pass may read it without a copy.
Magnitude magnitude_to_read(std::span<const Part> input) {
  const Magnitude& first = input.front().magnitude;
  const bool as_stored =
      input.size() == 1 && std::abs(exponent_of(first.largest) - level_log2()) <= kNearlyLevelLog2;
  return as_stored ? first : whole_of(input);
}

Row* aligned_rows(std::byte* memory) {
  return reinterpret_cast<Row*>(round_up(reinterpret_cast<std::uintptr_t>(memory), alignof(Row)));
}

}  // namespace

Run::Compiled::Compiled(const RunShape& shape)
    : element(shape.element),
      input_parts(count_parts(shape.input, shape.input_part_modes)),
      output_parts(count_parts(shape.output, shape.output_part_modes)),
      output_elements(volume(shape.output)),
      operands(shape.steps.size()) {}

RunCost run_cost(const RunShape& shape, unsigned threads) {
  hang_detection::tick();
  if (is_wide(shape.element)) return wide::run_cost(shape, threads);
  return RunPlan(shape, threads).cost();
}

double busy_threads(const RunShape& shape, unsigned threads) {
  if (is_wide(shape.element)) return wide::busy_threads(shape, threads);
  const RunPlan plan(shape, threads);
  double work = 0, time = 0;
  for (const PassPlan& pass : plan.passes()) {
    work += pass.multiply_adds;
    time += pass.multiply_adds / pass.threads;
  }
  return work / time;
}

Run::Run(const RunShape& shape, unsigned threads, std::vector<Stop>* stops)
    : compiled_(std::make_unique<Compiled>(shape)) {
  check(shape);
  if (is_wide(shape.element)) {
    wide::compile(shape, threads, *compiled_);
    return;
  }
  const RunPlan plan(shape, threads);
  Compiled& run = *compiled_;
  run.second_buffer = plan.second_buffer();
  run.scratch = plan.scratch();
  run.workspace_elements = plan.cost().workspace_elements;

  Layout layout = Layout::dense(shape.input, shape.input_part_modes);
  const Layout output = Layout::dense(shape.output, shape.output_part_modes);
  const std::vector<PassPlan>& passes = plan.passes();
  run.passes.reserve(passes.size());
  std::size_t steps_done = 0;
  for (std::size_t i = 0; i < passes.size(); ++i) {
    const std::size_t later = passes.size() - 1 - i;
    Layout next = later == 0 ? output
                             : layout_between(layout, passes[i], passes[i + 1],
                                              later == 1 ? &output : nullptr);
    run.passes.push_back(
        {compile(passes[i], layout, next), passes[i].has_operands ? passes[i].steps.size() : 0});
    layout = std::move(next);
    steps_done += run.passes.back().operands;
    if (stops && later > 0) stops->push_back({steps_done, layout.modes, run.buffer(i + 1)});
  }
}

Run::Run(std::unique_ptr<Compiled> compiled) : compiled_(std::move(compiled)) {}
Run::Run(Run&&) noexcept = default;
Run::~Run() = default;

std::uint64_t Run::input_staging() const {
  return compiled_->buffer(0);
}

std::uint64_t Run::output_staging() const {
  return compiled_->buffer(compiled_->passes.size());
}

bool Run::frees_input_early() const {
  return compiled_->passes.size() > 1;
}

const TileModes* Run::tile_modes(std::size_t pass) const {
  return compiled_->passes[pass].pass->tile_modes();
}

Bytes Run::table_bytes() const {
  Bytes bytes = sizeof(Compiled) + heap_bytes(compiled_->passes);
  for (const Compiled::Entry& entry : compiled_->passes) bytes += entry.pass->table_bytes();
  return bytes;
}

void Run::execute(std::span<const Part> input, std::span<const Part> operands,
                  std::span<Part> output, std::span<std::byte> workspace, Workers& workers,
                  const std::function<void()>& before_writing, std::uint64_t block,
                  const AtStop& at_stop, PassWatch* watch) const {
  const Compiled& run = *compiled_;
  HARROW_CHECK(input.size() == run.input_parts && output.size() == run.output_parts);
  const Bytes size = size_of(run.element);
  HARROW_CHECK(operands.size() == run.operands &&
               workspace.size() >= run.workspace_elements * size);
  alignas(Complex) std::byte one[size_of(ElementType::kWideComplex)] = {};
  visit_element(as_plain_numbers(run.element), [&]<class T>(T) { new (one) T(1); });
  const Part ones{one, {.largest = 1, .rms = 1}};
  Row* const scratch = aligned_rows(workspace.data() + run.scratch * size);
  Part buffers[2] = {{workspace.data()}, {workspace.data() + run.second_buffer * size}};

  for (std::size_t done = 0; done < run.passes.size(); ++done) {
    const Compiled::Entry& entry = run.passes[done];
    const bool last = done + 1 == run.passes.size();
    if (last && before_writing) before_writing();
    const std::span target = last ? output : std::span(&buffers[(done + 1) % 2], 1);
    const DitherScope of_pass(done);
    const Magnitude whole = magnitude_to_read(input);
    const PassData data{
        .element = run.element,
        .input = {input, whole.exp2},
        .magnitude = whole,
        .operands = entry.operands == 0 ? std::span(&ones, 1) : operands.first(entry.operands),
        .output = target,
        .scratch = scratch,
        .block = block,
        .watch = watch};
    const Magnitude result = entry.pass->execute(data, workers);
    for (Part& part : target) part.magnitude = result;
    if (at_stop && !last) at_stop(done, target.front());
    input = target;
    operands = operands.subspan(entry.operands);
  }
  keep_in_range(run.element, output, run.output_elements / output.size());
}

}  // namespace harrow
