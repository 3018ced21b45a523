#include "plan/sectors/orders.h"

#include "plan/order/sweep.h"
#include "plan/sectors/tunables.h"

namespace harrow {

std::vector<SsaPath> plain_sweeps(const Network& network, std::uint64_t seed,
                                  const Deadline& deadline) {
  using namespace order;
  const PlanOptions options;
  const Simplified simplified = simplify(Graph(network));
  const Scoring scoring({}, options, network.element);
  Budget budget(options, deadline);
  Effort effort(budget);
  Random random(seed);
  std::vector<SsaPath> paths;
  while (paths.size() < sectors::kSweeps) {
    Sweep sweep(simplified.core(), scoring, {scoring.cluster_width()}, random, effort);
    for (std::size_t scale = 1; scale <= sectors::kRepairsOfSweep && !sweep.is_settled(); ++scale)
      sweep.improve(scale);
    paths.push_back(linearize(simplified.expand(sweep.path())));
  }
  return paths;
}

}  // namespace harrow
