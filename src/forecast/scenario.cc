#include "forecast/scenario.h"

#include "node/accept/profile.h"

namespace harrow::forecast {
namespace {

std::string host_name(Rank host) {
  return fmt::format("h{}", host);
}

Rank rack_number(const Hardware& hardware, Rank node) {
  return hardware.rack_hosts == 0 ? 0 : node % hardware.hosts / hardware.rack_hosts;
}

std::vector<NodeProfile> nodes_of(const Hardware& hardware) {
  std::vector<NodeProfile> nodes;
  for (Rank node = 0; node < hardware.nodes; ++node) {
    nodes.push_back({.id = {fmt::format("n{}", node)},
                     .host = host_name(node % hardware.hosts),
                     .memory_cap = hardware.memory,
                     .threads = hardware.threads,
                     .host_cores = hardware.host_cores});
    if (hardware.rack_hosts > 0)
      nodes.back().rack = fmt::format("r{}", rack_number(hardware, node));
  }
  return nodes;
}

HostRates survey_of(const Hardware& hardware) {
  HostRates survey;
  for (Rank host = 0; host < hardware.hosts; ++host) {
    survey[host_name(host)].rates = hardware.rates[host % hardware.rates.size()];
  }
  return survey;
}

}  // namespace

Site::Site(const Hardware& hardware)
    : hardware_(hardware),
      nodes_(nodes_of(hardware)),
      rates_(nodes_, survey_of(hardware)),
      for_search_(profile_of(nodes_, rates_.for_search())) {}

Rank Site::rack_of(const NodeId& node) const {
  return rack_number(hardware_, std::stoul(node.value.substr(1)));
}

ClusterProfile Site::for_gang(Rank size) const {
  ClusterProfile profile = for_search_;
  profile.rates = rates_.of_gang(size);
  return profile;
}

}  // namespace harrow::forecast
