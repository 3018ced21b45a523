// What one call of lay_out() is given, and what follows from that before any program is built.
#pragma once

#include <optional>

#include "plan/layout/mode_tree.h"
#include "plan/run_costs.h"

namespace harrow::layout {

struct Problem {
  // The network and the path must outlive it.
  Problem(const Network& network, const SsaPath& path, const Slicing& slicing,
          const ClusterProfile& cluster, const PlanOptions& options,
          std::span<const Stretch> stretches = {});

  // Whether the cluster's nodes share their hosts' cores.
  bool is_crowded() const;

  const Network& network;
  const SsaPath& path;
  ClusterProfile profile;  // Has at least the nodes of a fixed gang.
  double share;            // Of the cluster's cores, which is all that `profile` has.
  std::optional<Rank> fixed_gang;
  Rank most_nodes;                    // That a gang may have,
  Rank most_needed;                   // and that the program may need. The caller may lower it.
  std::vector<Indices> environments;  // These three are as in PlanOptions.
  std::vector<std::uint32_t> outer_products;
  Bytes snapshot_disk;
  bool is_sample;
  std::optional<Krylov> krylov;  // If so, the network is its product: see krylov/product.h.

  ModeTable table;
  ModeTree tree;
  double widest = 0;  // Elements of a slice's largest tensor,
  double pool;        // and roughly of one node's pool.

  mutable RunCosts runs;  // Of all the programs that were built for it.
};

}  // namespace harrow::layout
