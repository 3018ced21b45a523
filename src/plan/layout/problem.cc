#include "plan/layout/problem.h"

#include <algorithm>

#include "plan/cost/gang_rates.h"
#include "plan/layout/fit.h"

namespace harrow::layout {

Problem::Problem(const Network& network, const SsaPath& path, const Slicing& slicing,
                 const ClusterProfile& cluster, const PlanOptions& options,
                 std::span<const Stretch> stretches)
    : network(network),
      path(path),
      profile(cluster),
      share(options.share),
      fixed_gang(options.gang_size),
      most_nodes(fixed_gang.value_or(cluster.nodes)),
      most_needed(most_nodes),
      environments(options.environments),
      outer_products(options.outer_products),
      snapshot_disk(options.snapshot_disk),
      is_sample(options.samples.has_value()),
      krylov(options.krylov),
      table(network, slicing),
      tree(network, path, table, options.readings),
      pool(pool_elements(cluster, network.element)) {
  tree.run_in_parts(stretches);
  widest = tree[tree.widest()].elements;
  profile.nodes = std::max(cluster.nodes, fixed_gang.value_or(1));
}

bool Problem::is_crowded() const {
  return 2 * concurrent_nodes(profile) <= share * profile.nodes;
}

}  // namespace harrow::layout
