// What the probe makes of networks, and how long it takes: execute_probe_perf NETWORK.npz...
#include "execute/checks/probe.h"

#include <fmt/format.h>

#include "execute/checks/tunables.h"
#include "network/network_file.h"

int main(int argc, char** argv) {
  using namespace harrow;
  const TemporaryFolder scratch(std::filesystem::temp_directory_path());
  const Path leaf_file = scratch.path() / "leaves";
  for (const Path file : std::span(argv + 1, argc - 1)) {
    const Network network = unpack_network(file, leaf_file);
    const auto began = Clock::now();
    LeafReader leaves(leaf_file);
    const double amplification = probe_amplification(network, leaves, kLeastProbeWork);
    fmt::print("{:<24}{:>10.3g} times{:>8.3f} s\n", file.stem().string(), amplification,
               Seconds(Clock::now() - began).count());
    std::filesystem::remove(leaf_file);
  }
}
