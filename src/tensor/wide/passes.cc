#include "tensor/wide/passes.h"

#include <optional>

#include "tensor/compiled_run.h"
#include "tensor/passes/pass_plan.h"
#include "tensor/tunables.h"
#include "tensor/wide/product_pass.h"
#include "tensor/wide/tile_pass.h"

namespace harrow::wide {
namespace {

struct PlannedPass {
  std::span<const RunStep> steps;
  std::optional<Tiling> tiling;  // None for a product.
  ProductShape shape;            // Of its first step.
  Modes output;                  // As it lies, unless the pass is the last.
  double cost = 0;
  unsigned threads = 1;
  std::uint64_t scratch_rows = 0;
};

double cost_of(const Tiling& tiling) {
  const double spectators = volume(tiling.spectators);
  const double parts = parts_of(tiling.shapes.front().element);
  const double rows_per_element = parts * divide_up(spectators, kLanes) / spectators;
  const ProductShape &first = tiling.shapes.front(), &last = tiling.shapes.back();
  double per_row =
      kCostOfMovedRow * (first.multiply_adds() / first.columns + last.multiply_adds() / last.inner);
  for (const ProductShape& shape : tiling.shapes)
    per_row += shape.multiply_adds() * (kCostOfRowTerm * parts + kCostOfRow / shape.inner);
  return rows_per_element * per_row + kCostOfCoefficient * tiling.coefficients +
         kCostOfPanel * tiling.shapes.size();
}

// As many of the first steps as one tile holds, or else just the first.
PlannedPass next_pass(const Modes& input, std::span<const RunStep> steps, ElementType type,
                      unsigned threads) {
  PlannedPass pass{.steps = steps.first(1), .shape = shape_of(input, steps.front(), type)};
  for (std::size_t count = 2; count <= steps.size(); ++count) {
    Tiling longer(input, steps.first(count), type);
    if (!longer.fits()) break;
    pass.tiling = std::move(longer);
    pass.steps = steps.first(count);
  }
  pass.output = input;
  for (const RunStep& step : pass.steps) apply(step, pass.output);

  const ProductShape product = with_longer_side_in_lanes(pass.shape);
  pass.cost = pass.tiling ? cost_of(*pass.tiling) : Product::cost(product);
  const std::uint64_t shares =
      pass.tiling ? divide_up(volume(pass.tiling->spectators), kLanes) : Product::panels(product);
  pass.threads = std::clamp<double>(pass.cost / kMultiplyAddsPerThread, 1,
                                    std::clamp<std::uint64_t>(threads, 1, shares));
  pass.scratch_rows = pass.tiling ? pass.tiling->scratch_rows(pass.threads)
                                  : pass.threads * Product::scratch_rows(product);
  return pass;
}

// Passes read and write two buffers in turn, and the first also stages the input.
struct PlannedRun {
  PlannedRun(const RunShape& shape, unsigned threads)
      : ones{shape.summed_first, std::vector<std::uint64_t>(shape.summed_first.size()),
             shape.summed_first},
        begins_with_ones(!shape.summed_first.empty() || shape.steps.empty()) {
    std::uint64_t buffers[2] = {shape.stages_input ? volume(shape.input) : 0, 0}, scratch_rows = 0;
    const auto add_pass = [&](std::span<const RunStep> steps) {
      const Modes input = passes.empty() ? shape.input : passes.back().output;
      const PlannedPass& pass =
          passes.emplace_back(next_pass(input, steps, shape.element, threads));
      std::uint64_t& buffer = buffers[passes.size() % 2];
      buffer = std::max(buffer, volume(pass.output));
      scratch_rows = std::max(scratch_rows, pass.scratch_rows);
      cost.weighted_multiply_adds += pass.cost;
      cost.elements_moved += volume(input) + volume(pass.output);
      return pass.steps.size();
    };
    if (begins_with_ones) add_pass({&ones, 1});
    for (std::span steps = shape.steps; !steps.empty();) steps = steps.subspan(add_pass(steps));
    Modes modes = without(shape.input, shape.summed_first);
    for (const RunStep& step : shape.steps) {
      cost.multiply_adds += shape_of(modes, step, shape.element).multiply_adds();
      cost.elements_moved += volume(step.operand);
      apply(step, modes);
    }
    const std::uint64_t elements_per_row = sizeof(Row) / size_of(shape.element);
    second_buffer = round_up(buffers[0], elements_per_row);
    scratch = second_buffer + round_up(buffers[1], elements_per_row);
    cost.workspace_elements = scratch + (scratch_rows + 1) * elements_per_row;  // One to align it.
  }
  PlannedRun(const PlannedRun&) = delete;

  const RunStep ones;  // Stands for `summed_first`, or for a bare permutation.
  const bool begins_with_ones;
  std::vector<PlannedPass> passes;
  std::uint64_t second_buffer = 0, scratch = 0;
  RunCost cost;
};

}  // namespace

RunCost run_cost(const RunShape& shape, unsigned threads) {
  return PlannedRun(shape, threads).cost;
}

double busy_threads(const RunShape& shape, unsigned threads) {
  const PlannedRun plan(shape, threads);
  double time = 0;
  for (const PlannedPass& pass : plan.passes) time += pass.cost / pass.threads;
  return plan.cost.weighted_multiply_adds / time;
}

void compile(const RunShape& shape, unsigned threads, Run::Compiled& run) {
  const PlannedRun plan(shape, threads);
  run.second_buffer = plan.second_buffer;
  run.scratch = plan.scratch;
  run.workspace_elements = plan.cost.workspace_elements;
  Layout input = Layout::dense(shape.input, shape.input_part_modes);
  for (const PlannedPass& pass : plan.passes) {
    Layout output = &pass == &plan.passes.back()
                        ? Layout::dense(shape.output, shape.output_part_modes)
                        : Layout::dense(pass.output);
    Run::Compiled::Entry entry;
    entry.operands = plan.begins_with_ones && run.passes.empty() ? 0 : pass.steps.size();
    if (pass.tiling) {
      entry.pass =
          std::make_unique<TilePass>(pass.steps, *pass.tiling, input, output, pass.threads);
    } else {
      entry.pass =
          std::make_unique<ProductPass>(pass.steps[0], pass.shape, input, output, pass.threads);
    }
    run.passes.push_back(std::move(entry));
    input = std::move(output);
  }
}

}  // namespace harrow::wide
