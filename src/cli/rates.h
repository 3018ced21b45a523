// Rates as the command line meets them: pinned by flags, or reported by a cluster.
#pragma once

#include <optional>

#include "cli/cluster_commands.h"
#include "ledger/nodes/host_rates.h"

namespace harrow {

struct PinnedRates {
  std::optional<double> core_flops;
  std::optional<double> network;
  std::optional<double> disk;

  // Each flag stands for all the rates of its kind, so that none of them is left to a measurement.
  Rates rates() const;
};

struct LiveCluster {
  std::vector<NodeProfile> nodes;  // At least one.
  HostRates hosts;
};

LiveCluster read_live_cluster(const ClusterAccess& access);

}  // namespace harrow
