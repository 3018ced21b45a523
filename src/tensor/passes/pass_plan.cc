#include "tensor/passes/pass_plan.h"

#include <cmath>

#include "tensor/loops.h"
#include "tensor/passes/panel_pass.h"
#include "tensor/passes/tile_pass.h"
#include "tensor/tile_fit.h"
#include "tensor/tunables.h"

namespace harrow {
namespace {

// A step as a matrix product: the running tensor has the rows, and the operand the columns.
ProductShape shape_of(const Modes& input, const RunStep& step) {
  ProductShape shape{.inner = volume(step.summed)};
  for (Mode mode : step.operand) {
    if (!contains(input, mode)) shape.columns *= mode.size;
  }
  shape.batch = volume(step.operand) / (shape.inner * shape.columns);
  shape.rows = volume(input) / (shape.inner * shape.batch);
  return shape;
}

double multiply_adds(const ProductShape& shape) {
  return static_cast<double>(shape.batch) * shape.rows * shape.inner * shape.columns;
}

void apply(const RunStep& step, Modes& modes) {
  for (Mode mode : step.operand) {
    if (!contains(modes, mode)) modes.push_back(mode);
  }
  std::erase_if(modes, [&](Mode mode) { return contains(step.summed, mode); });
}

PassKind kind_of(const ProductShape& shape, const TileFit& first_step) {
  if (multiply_adds(shape) < kDirectMultiplyAdds) return PassKind::kDirect;
  const bool wide = shape.rows < 2 * kLanes && shape.columns > 2 * shape.rows;
  if (first_step.fits() && !wide) return PassKind::kTile;
  const bool fills_lanes = std::max(shape.rows, shape.columns) >= kLanes / 2 &&
                           multiply_adds(shape) / shape.batch >= kDirectMultiplyAdds;
  return fills_lanes ? PassKind::kPanel : PassKind::kDirect;
}

// Extends a tile that holds the first step, and returns how many it holds. It stops short of
// leaving threads without a tile.
std::size_t extend(TileFit& tile, std::span<const RunStep> steps, unsigned threads) {
  std::size_t count = 1;
  for (const RunStep& step : steps.subspan(1)) {
    TileFit longer = tile;
    longer.add(step.operand, step.summed);
    if (!longer.fits() || lane_use(longer.spectators()) < 0.7 * lane_use(tile.spectators())) break;
    if (longer.spectators() < threads * kLanes && longer.rows() * kLanes > kElementsPerThread &&
        longer.spectators() < tile.spectators()) {
      break;
    }
    tile = longer;
    ++count;
  }
  return count;
}

double weighted_cost(PassKind kind, const ProductShape& shape, const TileFit& tile) {
  const double work = multiply_adds(shape);
  const double tensors = work / shape.columns + work / shape.inner;
  const double operand = work / shape.rows;
  switch (kind) {
    case PassKind::kTile:
      return (kCostOfRowTerm * work + kCostOfTileElement * tensors) / lane_use(tile.spectators()) +
             kCostOfDirectTerm * operand;
    case PassKind::kPanel:
      return kCostOfRowTerm * work / lane_use(std::max(shape.rows, shape.columns)) +
             kCostOfPackedElement * (tensors + operand + work / kPanelRows + work / kPanelColumns);
    case PassKind::kDirect:
      return kCostOfDirectTerm * (work + work / shape.inner);
  }
  return 0;
}

}  // namespace

RunPlan::RunPlan(const RunShape& shape, unsigned threads) : threads_(threads), modes_(shape.input) {
  buffer_elements_[0] = volume(modes_);
  if (!shape.summed_first.empty() || shape.steps.empty()) {
    ones_ = {shape.summed_first, std::vector<std::uint64_t>(shape.summed_first.size()),
             shape.summed_first};
    add_pass({&ones_, 1});
    passes_.back().has_operands = false;
    cost_.multiply_adds = 0;
  }
  for (std::span steps = shape.steps; !steps.empty();) {
    add_pass(steps);
    steps = steps.subspan(passes_.back().steps.size());
  }
  std::uint64_t scratch_rows = 0;
  for (const PassPlan& pass : passes_) scratch_rows = std::max(scratch_rows, pass.scratch_rows);
  for (std::uint64_t& elements : buffer_elements_) {
    if (elements > kLanes) elements = round_up(elements, kLanes / 2);  // Whole cache lines.
  }
  // One row more leaves room to align the scratch.
  cost_.workspace_elements = scratch() + (scratch_rows == 0 ? 0 : (scratch_rows + 1) * kLanes);
}

void RunPlan::add_pass(std::span<const RunStep> steps) {
  const ProductShape first = shape_of(modes_, steps.front());
  TileFit tile(modes_);
  tile.add(steps.front().operand, steps.front().summed);
  PassPlan pass{.kind = kind_of(first, tile), .first_shape = first};
  pass.steps = steps.first(pass.kind == PassKind::kTile ? extend(tile, steps, threads_) : 1);

  double weighted = 0;
  cost_.elements_moved += volume(modes_);
  for (const RunStep& step : pass.steps) {
    const ProductShape shape = shape_of(modes_, step);
    cost_.multiply_adds += multiply_adds(shape);
    weighted += kCostOfStep + weighted_cost(pass.kind, shape, tile);
    apply(step, modes_);
  }
  pass.output_elements = volume(modes_);
  cost_.weighted_multiply_adds += weighted;
  cost_.elements_moved += pass.output_elements + tile.operand_elements();

  pass.threads = std::clamp<double>(weighted / kMultiplyAddsPerThread, 1, std::max(threads_, 1u));
  if (pass.kind == PassKind::kTile) {
    const std::uint64_t tiles = divide_up(tile.spectators(), kLanes);
    pass.threads = std::min<std::uint64_t>(pass.threads, tiles);
    pass.tile_rows = std::min(kTileRows, tile.rows() * (tiles / pass.threads));
    pass.scratch_rows = TilePass::scratch_rows(pass, tile.operand_elements());
  } else if (pass.kind == PassKind::kPanel) {
    pass.scratch_rows = PanelPass::scratch_rows(first, pass.threads) * pass.threads;
  }
  passes_.push_back(pass);
  std::uint64_t& buffer = buffer_elements_[passes_.size() % 2];
  buffer = std::max(buffer, pass.output_elements);
}

}  // namespace harrow
