#include "tensor/passes/pass_plan.h"

#include <cmath>
#include <ranges>

#include "tensor/loops.h"
#include "tensor/passes/panel_pass.h"
#include "tensor/passes/tile_fit.h"
#include "tensor/passes/tile_pass.h"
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

void apply(const RunStep& step, Modes& modes) {
  for (Mode mode : step.operand) {
    if (!contains(modes, mode)) modes.push_back(mode);
  }
  std::erase_if(modes, [&](Mode mode) { return contains(step.summed, mode); });
}

PassKind kind_of(const ProductShape& shape, const TileFit& first_step) {
  if (shape.multiply_adds() < kDirectMultiplyAdds) return PassKind::kDirect;
  const bool wide = shape.rows < 2 * kLanes && shape.columns > 2 * shape.rows;
  if (first_step.fits() && !wide) return PassKind::kTile;
  const bool fills_lanes = std::max(shape.rows, shape.columns) >= kLanes / 2 &&
                           shape.multiply_adds() / shape.batch >= kDirectMultiplyAdds;
  return fills_lanes ? PassKind::kPanel : PassKind::kDirect;
}

double weighted_cost(PassKind kind, const ProductShape& shape, const TileFit& tile) {
  const double work = shape.multiply_adds();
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

// Whether a tile should take one more step. It stops short of leaving threads without a tile.
bool may_extend(const TileFit& tile, const TileFit& longer, unsigned threads) {
  const bool starves_threads = longer.spectators() < threads * kLanes &&
                               longer.rows() * kLanes > kElementsPerThread &&
                               longer.spectators() < tile.spectators();
  return longer.fits() && !starves_threads;
}

// A pass that could be made, from some step on.
struct Stretch {
  std::size_t steps = 0;
  double cost = 0;
  std::uint64_t output_elements = 0;
  double lane_use = 1;
};
using Stretches = boost::container::small_vector<Stretch, 4>;

// The longest pass over the first steps, and the shorter ones that may be better: those that end on
// a smaller tensor, or keep more lanes busy, than all the longer ones.
Stretches possible_passes(Modes modes, std::span<const RunStep> steps, unsigned threads) {
  Stretches found;
  TileFit tile(modes);
  tile.add(steps.front().operand, steps.front().summed);
  const PassKind kind = kind_of(shape_of(modes, steps.front()), tile);
  double cost_on_all_lanes = 0;
  for (std::size_t count = 1;; ++count) {
    const double use = lane_use(tile.spectators());
    cost_on_all_lanes += use * weighted_cost(kind, shape_of(modes, steps[count - 1]), tile);
    apply(steps[count - 1], modes);
    const std::uint64_t elements = volume(modes);
    while (!found.empty() && found.back().output_elements >= elements &&
           found.back().lane_use <= use) {
      found.pop_back();
    }
    found.push_back(
        {count, cost_on_all_lanes / use + kCostOfPassElement * elements, elements, use});

    if (kind != PassKind::kTile || count == steps.size()) return found;
    TileFit longer = tile;
    longer.add(steps[count].operand, steps[count].summed);
    if (!may_extend(tile, longer, threads)) return found;
    tile = std::move(longer);
  }
}

// The steps in each pass, from the last pass to the first, for the least cost in all.
std::vector<std::size_t> cut_into_passes(Modes modes, std::span<const RunStep> steps,
                                         unsigned threads) {
  if (steps.size() == 1) return {1};
  std::vector<Stretch> ending_at(steps.size() + 1);  // With the cost of all the passes so far.
  for (std::size_t done = 0; done < steps.size(); apply(steps[done++], modes)) {
    if (done > 0 && ending_at[done].steps == 0) continue;
    for (Stretch pass : possible_passes(modes, steps.subspan(done), threads)) {
      pass.cost += ending_at[done].cost;
      Stretch& best = ending_at[done + pass.steps];
      if (best.steps == 0 || pass.cost < best.cost) best = pass;
    }
  }
  std::vector<std::size_t> counts;
  for (std::size_t end = steps.size(); end > 0; end -= counts.back()) {
    counts.push_back(ending_at[end].steps);
  }
  return counts;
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
  std::span steps = shape.steps;
  const std::vector<std::size_t> counts = cut_into_passes(modes_, steps, threads);
  for (const std::size_t count : counts | std::views::reverse) {
    add_pass(steps.first(count));
    steps = steps.subspan(count);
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
  PassPlan pass{.kind = kind_of(first, tile), .steps = steps, .first_shape = first};
  for (const RunStep& step : steps.subspan(1)) tile.add(step.operand, step.summed);

  double weighted = 0;
  cost_.elements_moved += volume(modes_);
  for (const RunStep& step : pass.steps) {
    const ProductShape shape = shape_of(modes_, step);
    cost_.multiply_adds += shape.multiply_adds();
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
