#include "plan/sectors/schedule.h"

#include <set>

#include "plan/backward/tunables.h"
#include "plan/order/tunables.h"
#include "plan/sectors/operands.h"
#include "plan/sectors/tunables.h"
#include "tensor/tunables.h"

namespace harrow::sectors {

double Schedule::sum(double PlannedPass::*figure) const {
  double total = 0;
  for (const PlannedPass& pass : passes) total += pass.*figure;
  return total;
}

double Schedule::widest() const {
  return std::ranges::max_element(passes, {}, &PlannedPass::elements)->elements;
}

double Schedule::slices() const {
  double count = 1;
  for (const SlicedIndex& sliced : slicing) count *= sliced.factor;
  return count;
}

double Schedule::work() const {
  double own = sum(&PlannedPass::work);
  if (sweeps_back) {
    own += backward::kSectorGradientGrowth * own +
           backward::kCostOfTapeRow * sum(&PlannedPass::tape_rows);
  }
  return slices() * own * (stem.charges.images.empty() ? 1 : kWorkOfHalf);
}

std::optional<Schedule> make_schedule(const Network& network, const SectorOrder& order,
                                      const Slicing& slicing, const PlanOptions& options) {
  const layout::Problem problem(network, order.path, slicing, {}, {});
  if (problem.tree.hopeless() || problem.table.slices() > order::kMostSlices) return std::nullopt;
  double leaf = 1;  // With this limit, kets and bras stay apart.
  for (const Indices& axes : network.inputs) leaf = std::max(leaf, count_elements(network, axes));
  // A slice is not its own image, and the backward sweep knows nothing of images.
  std::span<const std::uint32_t> conjugates;
  if (order.by_sites && slicing.empty() && options.environments.empty())
    conjugates = options.symmetry->conjugates;
  std::optional<Schedule> best;
  std::vector<std::vector<layout::TreeId>> tried;
  // A site is as large as a ket with its bra may be, or else only as an operand.
  for (const double site :
       std::set{std::max(kOperandElements, leaf * leaf / 4), kOperandElements}) {
    const std::vector sites = sites_in_turn(problem.tree, problem.table.size(), site, conjugates);
    for (const double most : {kOperandElements, std::min(leaf, kOperandElements),
                              std::min<double>(leaf, kMostTileExtent)}) {
      if (most < std::min(leaf, kOperandElements) && best)
        break;  // The last is only for sums that are too long.
      std::vector<layout::TreeId> operands = operands_of(problem.tree, sites, most);
      if (!options.environments.empty())
        narrow_locally(problem.tree, problem.table.size(), operands);
      if (std::ranges::count(tried, operands) > 0) continue;
      tried.push_back(operands);
      std::optional<Stem> stem =
          make_stem(problem, *options.symmetry, std::move(operands), !conjugates.empty());
      std::optional passes = stem ? plan_passes(network, *stem) : std::nullopt;
      if (!passes) continue;
      Schedule own{order, slicing, std::move(*stem), std::move(*passes),
                   !options.environments.empty()};
      if (!best || own.work() < best->work()) best = std::move(own);
    }
  }
  return best;
}

// Slicing an index costs nothing in the passes that have it, and narrows their tensors.
std::optional<Schedule> sliced_further(const Network& network, const Schedule& schedule,
                                       SlicingAim aim, const PlanOptions& options) {
  const double widest = schedule.widest();
  std::vector<double> weights(network.sizes.size()), born(network.sizes.size(), -1);
  double so_far = 0;
  for (const PlannedPass& pass : schedule.passes) {
    const double within = aim == SlicingAim::kCount ? pass.work : 0;
    for (const std::uint32_t step : pass.steps) {
      for (const OperandLeg& leg : schedule.stem.steps[step].operand) {
        if (born[leg.index] < 0) born[leg.index] = so_far;
        weights[leg.index] = so_far + within - born[leg.index];
      }
    }
    so_far += aim == SlicingAim::kCount ? within : std::pow(pass.elements / widest, kSlicingPower);
  }
  for (const IndexId index : network.output) {
    if (born[index] >= 0) weights[index] = so_far - born[index];
  }
  const auto best = std::ranges::max_element(weights);
  if (best == weights.end() || *best == 0) return std::nullopt;
  const auto index = static_cast<IndexId>(best - weights.begin());
  Slicing slicing = schedule.slicing;
  slicing.push_back({index, padded_size(network.sizes[index])});
  return make_schedule(network, schedule.order, slicing, options);
}

std::optional<Schedule> schedule_as_asked(const Network& network, const SectorOrder& order,
                                          const PlanOptions& options) {
  Slicing slicing;
  for (const IndexId index : options.sliced) {
    if (network.sizes[index] > 1 && std::ranges::count(slicing, index, &SlicedIndex::index) == 0)
      slicing.push_back({index, padded_size(network.sizes[index])});
  }
  std::optional<Schedule> schedule = make_schedule(network, order, slicing, options);
  while (schedule && std::log2(schedule->widest()) > options.max_width.value_or(INFINITY))
    schedule = sliced_further(network, *schedule, SlicingAim::kWidth, options);
  while (schedule && schedule->slices() < options.min_slices)
    schedule = sliced_further(network, *schedule, SlicingAim::kCount, options);
  return schedule;
}

}  // namespace harrow::sectors
