#include "plan/order/fusion.h"

#include <gtest/gtest.h>

#include "plan/order/path.h"
#include "plan/order/tunables.h"
#include "plan/testing/networks.h"

namespace harrow::order {
namespace {

using namespace testing;

using Pairs = std::vector<std::pair<std::size_t, std::size_t>>;

// Each pair gets a diagonal gate, and then a rotation of each of its qubits.
Network diagonal_circuit(std::size_t qubits, const Pairs& gates, std::size_t open = 0) {
  Network network;
  Indices wires;
  while (wires.size() < qubits)
    network.inputs.push_back({wires.emplace_back(add_index(network, 2, {}))});
  for (const auto& [first, second] : gates) {
    network.inputs.push_back({wires[first], wires[second]});
    for (const std::size_t qubit : {first, second}) {
      const IndexId before = std::exchange(wires[qubit], add_index(network, 2, {}));
      network.inputs.push_back({before, wires[qubit]});
    }
  }
  network.output.assign(wires.begin(), wires.begin() + open);
  for (const IndexId wire : std::span(wires).subspan(open)) network.inputs.push_back({wire});
  return network;
}

// On a square of qubits.
Pairs hundred_cycles(std::size_t side) {
  Pairs gates;
  for (std::size_t cycle = 0; cycle < 100; ++cycle) {
    for (std::size_t line = 0; line < side; ++line) {
      for (std::size_t place = (line + cycle / 2) % 2; place + 1 < side; place += 2) {
        const auto at = [&](auto i) { return cycle % 2 ? line * side + i : i * side + line; };
        gates.emplace_back(at(place), at(place + 1));
      }
    }
  }
  return gates;
}

SsaPath fused(const Network& network, const SsaPath& path, double local_width) {
  const PlanOptions options;
  Budget budget(options, {});
  Effort effort(budget);
  Random random(1);
  return fused_path(Graph(network), path, local_width, random, effort);
}

TEST(Fusion, JoinsAllTheTensorsAndWidensNothing) {
  for (unsigned seed = 0; seed < 40; ++seed) {
    Random random(seed);
    const std::size_t qubits = 15 + random.below(10);
    Pairs gates(random.below(200));
    for (auto& pair : gates) pair = {random.below(qubits), random.below(qubits)};
    const Network network = diagonal_circuit(qubits, gates, random.below(qubits));
    const SsaPath path = fused(network, path_in_given_order(network),
                               seed % 2 == 0 ? INFINITY : qubits - random.below(qubits));
    check_path(path, network.inputs.size());
    EXPECT_LE(cost_of(network, path).width, qubits + kWidthTolerance) << "seed " << seed;
  }
}

TEST(Fusion, ADiagonalGateAndItsRotationsTakeUnderTwoMultiplyAdds) {
  constexpr std::size_t kSide = 5;
  const Pairs gates = hundred_cycles(kSide);
  const Network network = shuffled(diagonal_circuit(kSide * kSide, gates));
  const Plan plan = make_plan(network, {.nodes = 32, .memory = 64 * MiB}, {});
  EXPECT_LT(plan.prediction.flops / 8 / 0x1p25 / gates.size(), 2);
}

TEST(Fusion, OnSlowLinksAGangExchangesSeldom) {
  const Network network = shuffled(diagonal_circuit(36, hundred_cycles(6)));
  ClusterProfile cluster{.nodes = 32, .memory = 256 * GiB, .threads = 64};
  cluster.rates.network_bytes_per_node = cluster.rates.network_bytes_per_link = 12.5e9;
  double tensors_sent = 0;
  for (std::uint64_t seed = 0; seed < 3; ++seed) {
    const Plan plan =
        make_plan(network, cluster, {.budget = Seconds(0), .seed = seed, .gang_size = 8});
    tensors_sent += plan.prediction.bytes_sent / 0x1p36 / sizeof(Complex) / 3;
  }
  EXPECT_LT(tensors_sent, 26);  // Without sparing it is 30.
}

}  // namespace
}  // namespace harrow::order
