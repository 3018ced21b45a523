#include "cli/embedded/live_cluster.h"

#include "base/error.h"
#include "cli/client/cluster_client.h"

namespace harrow {
namespace {

Rates parse_rates(const nlohmann::json& known) {
  Rates rates;
  for (const auto& [name, rate] : kRateFields) rates.*rate = known.value(name, 0.0);
  return rates;
}

}  // namespace

LiveCluster read_live_cluster(const ClusterAccess& access) {
  const nlohmann::json reply = ClusterClient(access).request("GET", "/v1/nodes");
  LiveCluster cluster;
  for (const nlohmann::json& node : reply.at("nodes")) {
    if (node.at("alive") != true) continue;
    const nlohmann::json& room = node.at("disk_room");
    cluster.nodes.push_back(
        {.host = node.at("host"),
         .memory_cap = node.at("memory"),
         .threads = node.at("threads"),
         .host_cores = node.at("host_cores"),
         .pinned = parse_rates(node.at("pinned")),
         .disk_room = {room.at("own"), room.at("file_system"), room.at("device")}});
    cluster.hosts[node.at("host")].rates = parse_rates(node.at("rates"));
  }
  if (cluster.nodes.empty()) throw Unavailable("the cluster lists no live node");
  return cluster;
}

}  // namespace harrow
