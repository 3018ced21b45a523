// What a forecast is asked about: a cluster that need not exist, and the jobs of one night.
#pragma once

#include <string>
#include <vector>

#include "base/file.h"
#include "node/accept/cluster_rates.h"
#include "plan/plan.h"

namespace harrow::forecast {

struct Hardware {
  Rank nodes = 5;
  Rank hosts = 5;  // Nodes are dealt to them in turn.
  Bytes memory = 64 * MiB;
  unsigned threads = 1;
  unsigned host_cores = 1;
  std::vector<Rates> rates{kNominalRates};  // As a survey would find them. Dealt to hosts in turn.
  Rank rack_hosts = 0;          // So many consecutive hosts share a rack. 0 names no racks.
  double oversubscription = 1;  // The links of a rack's hosts together, over its uplink.
};

// A machine that fails falls silent, which takes longer to notice than a process that dies.
struct Failures {
  std::optional<Seconds> mean_gap;  // In the whole cluster.
  Seconds repair_time{1800};
  std::uint64_t seed = 0;
};

struct Arrival {
  std::string name;
  std::string owner;
  Seconds at{};
  Network network;
  PlanOptions options;
  AccuracyGoal accuracy;
  std::optional<Path> values;  // An .npz file of the network. Without one, no proof is tried.
};

struct Scenario {
  Hardware hardware;
  Failures failures;
  std::vector<Arrival> arrivals;  // In order of time.
  Seconds planning_time{};        // From a job's arrival to its acceptance.
  std::optional<Seconds> checkpoint_interval;
  Seconds stride{0.5};  // Of the simulation's clock. Each message takes up to this long.
};

// The hardware as the cluster's own code sees it.
class Site {
 public:
  explicit Site(const Hardware& hardware);

  const Hardware& hardware() const { return hardware_; }
  const std::vector<NodeProfile>& nodes() const { return nodes_; }
  const ClusterProfile& for_search() const { return for_search_; }
  ClusterProfile for_gang(Rank size) const;
  Rank rack_of(const NodeId& node) const;

 private:
  Hardware hardware_;
  std::vector<NodeProfile> nodes_;
  ClusterRates rates_;
  ClusterProfile for_search_;
};

}  // namespace harrow::forecast
