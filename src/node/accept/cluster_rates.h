// What the nodes' rates mean for a job. They are used twice, and differently.
//
// The search sees them coarsely, so that a plan's shape and its place in the cache do not change
// with the noise of a measurement. The finished plan's times are then predicted from the figures
// themselves.
#pragma once

#include <vector>

#include "ledger/nodes/host_rates.h"

namespace harrow {

class ClusterRates {
 public:
  ClusterRates(const std::vector<NodeProfile>& nodes, const HostRates& hosts);

  // Whether no rate of a prediction is merely assumed.
  bool known() const;

  bool is_one_host() const { return is_one_host_; }

  // Pinned rates count as they are. Measured ones count only where they are several times off
  // the nominal ones, and never on a single host, where they differ mostly by its load.
  Rates for_search() const { return for_search_; }

  // A gang keeps the pace of its slowest member, and a larger one is likelier to have a slow one.
  Rates of_gang(Rank size) const;

 private:
  std::vector<Rates> by_node_;
  Rates for_search_;
  bool is_one_host_ = true;
};

}  // namespace harrow
