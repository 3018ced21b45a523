#include "node/accept/cluster_rates.h"

#include <algorithm>
#include <cmath>

#include "node/tunables.h"

namespace harrow {
namespace {

double coarsely(double measured, double nominal) {
  const double doublings = measured > 0 ? std::log2(measured / nominal) : 0;
  if (std::abs(doublings) < std::log2(kRateDeadBand)) return nominal;
  return nominal * std::exp2(std::round(doublings));
}

Rates coarsely(const Rates& measured) {
  Rates rates = kNominalRates;
  for (const auto rate :
       {&Rates::flops_per_core, &Rates::network_bytes_per_node, &Rates::disk_bytes_per_node}) {
    rates.*rate = coarsely(measured.*rate, rates.*rate);
  }
  if (measured.network_messages_per_node > 0)
    rates.network_messages_per_node = coarsely(measured.network_messages_per_node, 1);
  // The search weighs kernels, and ways of sending, against each other as they were modelled.
  const double scale = rates.flops_per_core / kNominalRates.flops_per_core;
  rates.run_flops_per_core *= scale;
  rates.memory_bytes_per_core *= scale;
  rates.network_bytes_per_link = rates.network_bytes_per_node;
  return rates;
}

}  // namespace

ClusterRates::ClusterRates(const std::vector<NodeProfile>& nodes, const HostRates& hosts) {
  std::vector<Rates> pinned;
  for (const NodeProfile& node : nodes) {
    by_node_.push_back(rates_of(node, hosts));
    pinned.push_back(node.pinned);
  }
  is_one_host_ = std::ranges::all_of(
      nodes, [&](const NodeProfile& node) { return node.host == nodes.front().host; });
  for_search_ = completed(quantile_of(pinned, 0.5),
                          is_one_host_ ? kNominalRates : coarsely(quantile_of(by_node_, 0.5)));
}

bool ClusterRates::known() const {
  const Rates median = quantile_of(by_node_, 0.5);
  return median.flops_per_core > 0 && median.network_bytes_per_node > 0;
}

Rates ClusterRates::of_gang(Rank size) const {
  Rates rates = quantile_of(by_node_, 1.0 / (size + 1));
  const Rates median = quantile_of(by_node_, 0.5);
  rates.network_load = median.network_load;
  rates.network_messages_per_node = median.network_messages_per_node;  // Its cost grows by itself.
  return completed(rates, kNominalRates);
}

}  // namespace harrow
