#include "cli/rates.h"

#include "base/error.h"
#include "cli/cluster_client.h"

namespace harrow {
namespace {

Rates parse_rates(const nlohmann::json& known) {
  Rates rates;
  for (const auto& [name, rate] : kRateFields) rates.*rate = known.value(name, 0.0);
  return rates;
}

}  // namespace

Rates PinnedRates::rates() const {
  return {.flops_per_core = core_flops.value_or(0),
          .run_flops_per_core = core_flops.value_or(0),
          .memory_bytes_per_core = core_flops ? kNominalRates.memory_bytes_per_core : 0,
          .network_bytes_per_node = network.value_or(0),
          .network_bytes_per_link = network.value_or(0),
          .disk_bytes_per_node = disk.value_or(0),
          .network_load = network ? kNominalRates.network_load : 0};
}

LiveCluster read_live_cluster(const ClusterAccess& access) {
  const nlohmann::json reply = ClusterClient(access).request("GET", "/v1/nodes");
  LiveCluster cluster;
  for (const nlohmann::json& node : reply.at("nodes")) {
    if (node.at("alive") != true) continue;
    cluster.nodes.push_back({.host = node.at("host"),
                             .memory_cap = node.at("memory"),
                             .threads = node.at("threads"),
                             .host_cores = node.at("host_cores"),
                             .pinned = parse_rates(node.at("pinned"))});
    cluster.hosts[node.at("host")].rates = parse_rates(node.at("rates"));
  }
  if (cluster.nodes.empty()) throw Unavailable("the cluster lists no live node");
  return cluster;
}

}  // namespace harrow
