// A running cluster's nodes and rates, read back from its API, for `harrow plan` to plan for.
#pragma once

#include <vector>

#include "cli/client/access.h"
#include "ledger/nodes/host_rates.h"

namespace harrow {

struct LiveCluster {
  std::vector<NodeProfile> nodes;  // At least one.
  HostRates hosts;
};

LiveCluster read_live_cluster(const ClusterAccess& access);

}  // namespace harrow
