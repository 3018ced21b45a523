#include "plan/sectors/ends.h"

#include <algorithm>
#include <numeric>

#include "plan/order/ends.h"
#include "plan/order/simplify.h"
#include "plan/sectors/tunables.h"

namespace harrow::sectors {
namespace {

using namespace order;

// Takes the steps of the path that lie within the stem's operands, and joins those operands between
// which no pass may end, such as a ket and its bra. Returns the results in the stem's order.
Tensors make_sites(const Schedule& schedule, PathBuilder& builder) {
  const SsaPath& path = schedule.order.path;
  const Stem& stem = schedule.stem;
  const std::size_t leaves = path.size() + 1;
  std::vector<bool> is_needed(leaves + path.size());
  for (const TensorId operand : stem.operands) is_needed[operand] = true;
  for (std::size_t step = path.size(); step-- > 0;) {
    if (is_needed[leaves + step]) is_needed[path[step].first] = is_needed[path[step].second] = true;
  }
  Tensors made(is_needed.size());  // By tensor of the path: its number in the builder.
  std::iota(made.begin(), made.begin() + leaves, 0);
  for (std::size_t step = 0; step < path.size(); ++step) {
    if (is_needed[leaves + step])
      made[leaves + step] = builder.join(made[path[step].first], made[path[step].second]);
  }

  Tensors sites;
  for (std::size_t step = 0; step < stem.operands.size(); ++step) {
    const TensorId operand = made[stem.operands[step]];
    if (step == 0 || stem.may_end[step - 1]) {
      sites.push_back(operand);
    } else {
      sites.back() = builder.join(sites.back(), operand);
    }
  }
  return sites;
}

// Over the builder's unused tensors.
SsaPath path_through(const Tensors& sites, const PathBuilder& builder) {
  const Tensors unused = builder.unused();
  const auto number = [&](TensorId site) -> TensorId {
    return std::ranges::lower_bound(unused, site) - unused.begin();
  };
  SsaPath path;
  for (TensorId running = number(sites.front());
       const TensorId site : std::span(sites).subspan(1)) {
    path.emplace_back(running, number(site));
    running = sites.size() + path.size() - 1;
  }
  return path;
}

}  // namespace

SectorOrder with_cheaper_ends(const Network& network, const Schedule& schedule,
                              const PlanOptions& options, const Deadline& deadline) {
  const Graph graph(network);
  PathBuilder builder(graph);
  const Tensors sites = make_sites(schedule, builder);
  if (sites.size() < 3) return schedule.order;
  const Simplified of_sites(graph, builder);

  const PlanOptions by_default;
  const Scoring scoring = Scoring({}, by_default, network.element).with_only_tiles();
  Budget budget(by_default, deadline);
  Effort effort(budget);
  Random random(options.seed);
  Tree tree(of_sites.core(), scoring, path_through(sites, builder), {});
  const double iterations =
      std::clamp(schedule.work() / kWorkPerEndIteration, kLeastEndIterations, kMostEndIterations);
  reorder_ends_row_by_row(tree, static_cast<std::size_t>(iterations), random, effort);
  return {linearize(of_sites.expand(tree.path())), schedule.order.by_sites, true};
}

}  // namespace harrow::sectors
