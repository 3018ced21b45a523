#include "tensor/passes/pass_plan.h"

#include <cmath>
#include <ranges>

#include "base/small_vector.h"
#include "tensor/loops.h"
#include "tensor/passes/panel_pass.h"
#include "tensor/passes/tile_fit.h"
#include "tensor/passes/tile_pass.h"
#include "tensor/tunables.h"

namespace harrow {
namespace {

// A step as a matrix product: the running tensor has the rows, and the operand the columns.
ProductShape shape_of(const Modes& input, const RunStep& step, ElementType type) {
  ProductShape shape{.inner = volume(step.summed), .element = type};
  for (Mode mode : step.operand) {
    if (!contains(input, mode)) shape.columns *= mode.size;
  }
  shape.batch = volume(step.operand) / (shape.inner * shape.columns);
  shape.rows = volume(input) / (shape.inner * shape.batch);
  return shape;
}

PassKind kind_of(const ProductShape& shape, const TileFit& first_step) {
  if (shape.multiply_adds() < kDirectMultiplyAdds) return PassKind::kDirect;
  const bool wide = shape.rows < 2 * lanes_of(shape.element) && shape.columns > 2 * shape.rows;
  if (first_step.fits() && !wide) return PassKind::kTile;
  const bool fills_lanes = std::max(shape.rows, shape.columns) >= kLeastLanes &&
                           shape.multiply_adds() / shape.batch >= kDirectMultiplyAdds;
  return fills_lanes ? PassKind::kPanel : PassKind::kDirect;
}

// What a step costs, in two parts: one that grows if its tile is slow, and one that does not.
struct StepCost {
  double at_full_speed = 0, fixed = 0;
};

StepCost step_cost(PassKind kind, const ProductShape& shape) {
  const std::uint64_t lanes = lanes_of(shape.element);
  const double work = shape.multiply_adds();
  const double terms = kCostOfRowTerm * (is_real(shape.element) ? 1 : 2) * work / lanes;
  if (kind == PassKind::kDirect) return {0, kCostOfDirectTerm * (work + work / shape.inner)};
  if (kind == PassKind::kTile) {
    const double rows = (work / shape.columns + work / shape.inner) / lanes;
    return {terms + kCostOfTileRow * rows, kCostOfPackedElement * work / shape.rows};
  }
  const auto [shorter, longer] = std::minmax(shape.rows, shape.columns);
  const double rows =
      (work / shorter * divide_up(shorter, kPanelColumns) + work / shape.inner) / lanes;
  const double packed = work / longer * divide_up(longer, kPanelGroups * lanes);
  return {0, (terms + kCostOfPanelRow * rows) / lane_use(longer, lanes) +
                 kCostOfPackedElement * packed};
}

// The share of their full speed at which the steps of a tile run.
double speed_of(const TileFit& tile, std::uint64_t lanes) {
  return lane_use(tile.spectators(), lanes) *
         (tile.rows() > kCachedTileRows ? kSpeedBeyondCache : 1);
}

// Whether a tile should take one more step. It stops short of leaving threads without a tile.
bool may_extend(const TileFit& tile, const TileFit& longer, std::uint64_t threads,
                std::uint64_t lanes) {
  const bool starves_threads = threads > 1 && longer.spectators() < threads * lanes &&
                               longer.rows() > kRowsPerThread &&
                               longer.spectators() < tile.spectators();
  return longer.fits() && !starves_threads;
}

// A pass that could be made, from some step on.
struct Stretch {
  std::size_t steps = 0;
  double cost = 0;
  std::uint64_t output_elements = 0;
  double speed = 1;
};
using Stretches = SmallVector<Stretch, 4>;

// The longest pass over the first steps, and the shorter ones that may be better: those that end on
// a smaller tensor, or run faster, than all the longer ones.
Stretches possible_passes(Modes modes, std::span<const RunStep> steps, unsigned threads,
                          ElementType type) {
  const std::uint64_t lanes = lanes_of(type);
  Stretches found;
  TileFit tile(modes);
  tile.add(steps.front().operand, steps.front().summed);
  const PassKind kind = kind_of(shape_of(modes, steps.front(), type), tile);
  StepCost cost;
  for (std::size_t count = 1;; ++count) {
    const double speed = speed_of(tile, lanes);
    const StepCost step = step_cost(kind, shape_of(modes, steps[count - 1], type));
    cost = {cost.at_full_speed + step.at_full_speed, cost.fixed + step.fixed};
    apply(steps[count - 1], modes);
    const std::uint64_t elements = volume(modes);
    while (!found.empty() && found.back().output_elements >= elements &&
           found.back().speed <= speed) {
      found.pop_back();
    }
    const double moving = kCostOfPassRow * elements / lanes;
    found.push_back({count, cost.at_full_speed / speed + cost.fixed + moving, elements, speed});

    if (kind != PassKind::kTile || count == steps.size()) return found;
    TileFit longer = tile;
    longer.add(steps[count].operand, steps[count].summed);
    if (!may_extend(tile, longer, threads, lanes)) return found;
    tile = std::move(longer);
  }
}

// The steps in each pass, from the last pass to the first, for the least cost in all.
std::vector<std::size_t> cut_into_passes(Modes modes, std::span<const RunStep> steps,
                                         unsigned threads, ElementType type) {
  if (steps.size() == 1) return {1};
  std::vector<Stretch> ending_at(steps.size() + 1);  // With the cost of all the passes so far.
  for (std::size_t done = 0; done < steps.size(); apply(steps[done++], modes)) {
    if (done > 0 && ending_at[done].steps == 0) continue;
    for (Stretch pass : possible_passes(modes, steps.subspan(done), threads, type)) {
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

void apply(const RunStep& step, Modes& modes) {
  for (Mode mode : step.operand) {
    if (!contains(modes, mode)) modes.push_back(mode);
  }
  std::erase_if(modes, [&](Mode mode) { return contains(step.summed, mode); });
}

RunPlan::RunPlan(const RunShape& shape, unsigned threads)
    : threads_(threads),
      cut_for_(shape.cut_for_one_thread ? 1 : std::max(threads, 1u)),
      element_(shape.element),
      modes_(shape.input) {
  buffer_elements_[0] = shape.stages_input ? volume(modes_) : 0;
  if (!shape.summed_first.empty() || shape.steps.empty()) {
    const Modes& summed = shape.summed_first;
    ones_ = std::make_unique<RunStep>(
        RunStep{summed, std::vector<std::uint64_t>(summed.size()), summed});
    add_pass({ones_.get(), 1});
    passes_.back().has_operands = false;
    cost_.multiply_adds = 0;
  }
  std::span steps = shape.steps;
  const std::vector<std::size_t> counts = cut_into_passes(modes_, steps, cut_for_, element_);
  for (const std::size_t count : counts | std::views::reverse) {
    add_pass(steps.first(count));
    steps = steps.subspan(count);
  }
  std::uint64_t scratch_rows = 0;
  for (const PassPlan& pass : passes_) scratch_rows = std::max(scratch_rows, pass.scratch_rows);
  if (scratch_rows > 0) ++scratch_rows;  // Room to align it.
  cost_.workspace_elements = scratch() + scratch_rows * lanes_of(element_);
}

// A buffer of more than a cache line is whole lines.
std::uint64_t RunPlan::buffer_room(std::size_t buffer) const {
  const std::uint64_t elements = buffer_elements_[buffer], lanes = lanes_of(element_);
  return elements > lanes ? round_up(elements, lanes) : elements;
}

void RunPlan::add_pass(std::span<const RunStep> steps) {
  const ProductShape first = shape_of(modes_, steps.front(), element_);
  const std::uint64_t lanes = lanes_of(element_);
  TileFit tile(modes_);
  tile.add(steps.front().operand, steps.front().summed);
  PassPlan pass{.kind = kind_of(first, tile), .steps = steps, .first_shape = first};
  for (const RunStep& step : steps.subspan(1)) tile.add(step.operand, step.summed);

  double weighted = 0;
  cost_.elements_moved += volume(modes_);
  for (const RunStep& step : pass.steps) {
    const ProductShape shape = shape_of(modes_, step, element_);
    const StepCost cost = step_cost(pass.kind, shape);
    cost_.multiply_adds += shape.multiply_adds();
    pass.multiply_adds += shape.multiply_adds();
    weighted += kCostOfStep + cost.at_full_speed / speed_of(tile, lanes) + cost.fixed;
    apply(step, modes_);
  }
  pass.output_elements = volume(modes_);
  cost_.weighted_multiply_adds += weighted;
  cost_.elements_moved += pass.output_elements + tile.operand_elements();

  pass.threads = std::clamp<double>(weighted / kMultiplyAddsPerThread, 1, std::max(threads_, 1u));
  if (pass.kind == PassKind::kTile) {
    const std::uint64_t tiles = divide_up(tile.spectators(), lanes);
    pass.threads = std::min<std::uint64_t>(pass.threads, tiles);
    pass.spectators = tile.spectators();
    pass.touched_rows = tile.rows();
    pass.tile_rows = std::min(kTileRows, tile.rows() * (tiles / std::min(pass.threads, cut_for_)));
    pass.scratch_rows = TilePass::scratch_rows(pass, tile.operand_elements());
  } else if (pass.kind == PassKind::kPanel) {
    pass.panel = PanelPass::panel_of(first, std::min(pass.threads, cut_for_));
    if (pass.threads > cut_for_)
      pass.threads =
          std::min<std::uint64_t>(pass.threads, PanelPass::most_threads(first, pass.panel));
    pass.scratch_rows = PanelPass::scratch_rows(pass.panel) * pass.threads;
  }
  pass.first_shape.element = element_;
  passes_.push_back(pass);
  std::uint64_t& buffer = buffer_elements_[passes_.size() % 2];
  buffer = std::max(buffer, pass.output_elements);
}

}  // namespace harrow
