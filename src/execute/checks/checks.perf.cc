// What the three looks make of networks, and how long they take:
//   execute_checks_perf NETWORK.npz...
#include <fmt/format.h>

#include "execute/checks/probe.h"
#include "execute/checks/rehearsal.h"
#include "execute/checks/symmetry.h"
#include "execute/checks/tunables.h"
#include "network/network_file.h"

int main(int argc, char** argv) {
  using namespace harrow;
  const auto report = [](const auto& check) {
    const auto began = Clock::now();
    const double finding = check();
    fmt::print("{:>16.3g}{:>8.3f} s", finding, Seconds(Clock::now() - began).count());
  };
  fmt::print("{:<24}{:>26}{:>26}{:>26}\n", "", "growth in the probe", "in the rehearsal",
             "hidden symmetry");
  for (const Path file : std::span(argv + 1, argc - 1)) {
    const TemporaryFolder scratch(std::filesystem::temp_directory_path());
    const Network network = unpack_network(file, scratch.path() / "leaves");
    const Plan plan = make_plan(network, {.nodes = 32}, {.budget = Seconds(0.2)});
    LeafReader leaves(scratch.path() / "leaves");
    fmt::print("{:<24}", file.stem().string());
    report([&] { return probe_amplification(network, leaves, kLeastProbeWork); });
    report([&] { return rehearse(network, plan.path, leaves, kLeastProbeWork); });
    report([&] { return hides_symmetry(network, leaves, kLeastProbeWork); });
    fmt::print("\n");
  }
}
