#include "node/accept/cluster_rates.h"

#include <gtest/gtest.h>

namespace harrow {
namespace {

// One node on each host, whose network has the given rate.
ClusterRates with_networks(const std::vector<double>& rates, const Rates& pinned = {}) {
  std::vector<NodeProfile> nodes;
  HostRates hosts;
  for (const double rate : rates) {
    nodes.push_back({.host = std::to_string(nodes.size()), .pinned = pinned});
    hosts[nodes.back().host].rates = {.flops_per_core = 40e9, .network_bytes_per_node = rate};
  }
  return {nodes, hosts};
}

TEST(ClusterRates, AreNominalUntilSomethingIsMeasured) {
  const ClusterRates rates({{.host = "a"}, {.host = "b"}}, {});
  EXPECT_FALSE(rates.known());
  EXPECT_EQ(rates.for_search(), kNominalRates);
  EXPECT_EQ(rates.of_gang(2), kNominalRates);
}

TEST(ClusterRates, NoiseInAMeasurementDoesNotReachTheSearch) {
  EXPECT_EQ(with_networks({0.6e9, 0.7e9}).for_search(), kNominalRates);
  EXPECT_EQ(with_networks({170e6, 180e6}).for_search(), with_networks({200e6, 230e6}).for_search());
  EXPECT_EQ(with_networks({170e6, 180e6}).for_search().network_bytes_per_node, 1.5e9 / 8);
}

TEST(ClusterRates, TheLoadOfASingleHostChangesPredictionsButNoPlan) {
  const ClusterRates rates = with_networks({20e6});
  EXPECT_TRUE(rates.known());
  EXPECT_EQ(rates.for_search(), kNominalRates);
  EXPECT_EQ(rates.of_gang(1).network_bytes_per_node, 20e6);
}

TEST(ClusterRates, ALargerGangIsLikelierToHaveTheSlowNode) {
  const ClusterRates rates = with_networks({5e8, 1e8, 3e8, 4e8, 2e8});
  EXPECT_EQ(rates.of_gang(1).network_bytes_per_node, 3e8);
  EXPECT_EQ(rates.of_gang(5).network_bytes_per_node, 1e8);
}

TEST(ClusterRates, APinnedRateCountsAsItIs) {
  const ClusterRates rates = with_networks({1e8, 2e8}, {.network_bytes_per_node = 1.1e9});
  EXPECT_EQ(rates.for_search().network_bytes_per_node, 1.1e9);
  EXPECT_EQ(rates.of_gang(2).network_bytes_per_node, 1.1e9);
  EXPECT_EQ(rates.of_gang(2).flops_per_core, 40e9);
}

TEST(ClusterRates, TheMedianRateOfMessagesReachesTheSearchCoarselyAndEveryGangAsItIs) {
  const HostRates hosts{{"a", {.rates = {.network_messages_per_node = 700}}},
                        {"b", {.rates = {.network_messages_per_node = 2200}}},
                        {"c", {.rates = {.network_messages_per_node = 3300}}}};
  const ClusterRates rates({{.host = "a"}, {.host = "b"}, {.host = "c"}}, hosts);
  EXPECT_EQ(rates.for_search().network_messages_per_node, 2048);
  EXPECT_EQ(rates.of_gang(3).network_messages_per_node, 2200);
}

}  // namespace
}  // namespace harrow
