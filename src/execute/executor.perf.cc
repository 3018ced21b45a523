// Times one network on one gang of processes, with no cluster around it: the engine alone.
//
//   execute_executor_perf NETWORK.npz NODES MEMORY [SSA_PATH.json]
//
// $LINKS may be host, which is the default, tcp or encrypted.
#include <sys/wait.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "execute/executor.h"
#include "execute/sum_file.h"
#include "network/network_file.h"
#include "wire/distance.h"
#include "wire/gang.h"

namespace harrow {
namespace {

Path sum_path(const Path& folder, std::uint64_t range) {
  return folder / fmt::format("sum{}", range);
}

void run_member(const Plan& plan, const Path& folder, const GangSpec& spec) {
  HttpServer server({.address = spec.members[spec.rank], .cluster_secret = "benchmark"});
  const std::string links = std::getenv("LINKS") ? std::getenv("LINKS") : "host";
  wire::loopback_counts_as_far = links == "encrypted";
  GangPort port(server, {.encrypted = links == "encrypted", .host = links == "host" ? links : ""});
  server.start();
  sleep(1);  // A member whose port is not yet open counts as dead.
  const std::unique_ptr<Transport> transport = port.form(spec, Seconds(30));
  Supervisor unsupervised;
  Executor executor({plan, folder / "leaves", transport.get(), unsupervised});
  for (std::uint64_t range = 0; range < plan.ranges(); ++range) {
    executor.run({plan.range(range), sum_path(folder, range)});
  }
  const ExecutionStats& stats = executor.stats();
  if (spec.rank == 0 || spec.rank + 1 == spec.members.size()) {
    fmt::print("rank {}: computing {:.2f} s at {:.1f} GFlop/s, waiting {:.2f} s, sent {}\n",
               spec.rank, stats.computing.count(), stats.flops / stats.computing.count() / 1e9,
               stats.waiting.count(), format_bytes(stats.bytes_sent));
  }
  std::fflush(stdout);
  sleep(1);  // Peers may still be reading what this member sent.
  _exit(0);
}

void run_gang(const Plan& plan, const Path& folder, Rank nodes) {
  GangSpec spec{.job = {"benchmark"}, .epoch = {1}};
  for (Rank rank = 0; rank < nodes; ++rank) {
    spec.members.push_back({fmt::format("127.254.{}.{}", getpid() % 256, rank + 1), 7411});
  }
  std::fflush(stdout);
  for (; spec.rank < nodes; ++spec.rank) {
    if (fork() == 0) run_member(plan, folder, spec);
  }
  while (wait(nullptr) > 0) continue;
}

void benchmark(std::span<char*> arguments) {
  const TemporaryFolder folder;
  const Network network = unpack_network(arguments[1], folder.path() / "leaves");
  const ClusterProfile profile{.nodes = static_cast<Rank>(std::stoul(arguments[2])),
                               .memory = parse_bytes(arguments[3])};
  PlanOptions options;
  if (arguments.size() > 4) options.path = nlohmann::json::parse(read_file(arguments[4]));

  const Clock::time_point start = Clock::now();
  const Plan plan = make_plan(network, profile, options);
  const Prediction& predicted = plan.prediction;
  fmt::print("planned in {:.2f} s: {:.3g} flops, width {:.1f}, {} slices, {} operations\n",
             Seconds(Clock::now() - start).count(), predicted.flops, predicted.width, plan.slices,
             plan.program.operations.size());
  fmt::print("gang of {} (at least {}), {} a node, {} exchanges, {} sent, predicted {:.2f} s\n",
             plan.gang_size, plan.min_nodes, format_bytes(predicted.peak_node_bytes),
             predicted.exchanges, format_bytes(predicted.bytes_sent), predicted.time.count());

  run_gang(plan, folder.path(), plan.gang_size);
  const Path result = folder.path() / "result";
  const ResultSummary summary = assemble_result(
      plan, [&](std::uint64_t range) { return SumFile{sum_path(folder.path(), range)}; }, result);
  Complex first;
  read_elements(File::open(result), summary.element, 0, {&first, 1});
  fmt::print("({:.15g}, {:.15g}) * 2^{}, error estimate {:.2g}\n", first.real(), first.imag(),
             summary.exp2, summary.running.rounding / summary.largest);
}

}  // namespace
}  // namespace harrow

int main(int count, char** arguments) {
  if (count < 4) {
    fmt::print(stderr, "usage: {} NETWORK.npz NODES MEMORY [SSA_PATH.json]\n", arguments[0]);
    return 2;
  }
  harrow::benchmark({arguments, static_cast<std::size_t>(count)});
}
