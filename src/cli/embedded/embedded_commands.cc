#include "cli/embedded/embedded_commands.h"
#include "base/version.h"

#include <algorithm>
#include <numeric>
#include <thread>

#include "base/machine/machine.h"
#include "cli/client/cluster_client.h"
#include "cli/doctor/host_checks.h"
#include "cli/embedded/plan_picture.h"
#include "cli/embedded/plan_report.h"
#include "cli/local/processes.h"
#include "cli/planning_notice.h"
#include "cli/result_output.h"
#include "cli/scratch.h"
#include "cli/tunables.h"
#include "network/network_file.h"
#include "node/accept/cluster_rates.h"
#include "node/accept/profile.h"
#include "node/api/json_forms.h"
#include "node/tunables.h"
#include "plan/check/check_plan.h"
#include "prepare/prepare_job.h"
#include "tensor/blas.h"
#include "tensor/simd/simd.h"

namespace harrow {
namespace {

using nlohmann::json;

// A running cluster's nodes and rates, read back from its API, for `harrow plan` to plan for.
struct LiveCluster {
  std::vector<NodeProfile> nodes;  // At least one.
  HostRates hosts;
};

Rates parse_rates(const json& known) {
  Rates rates;
  for (const auto& [name, rate] : kRateFields) rates.*rate = known.value(name, 0.0);
  return rates;
}

LiveCluster read_live_cluster(const ClusterAccess& access) {
  const json reply = ClusterClient(access).request("GET", "/v1/nodes");
  LiveCluster cluster;
  for (const json& node : reply.at("nodes")) {
    if (node.at("alive") != true) continue;
    const json& room = node.at("disk_room");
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

Plan search_with_notice(const Network& network, const ClusterProfile& profile,
                        const PlanOptions& options) {
  const PlanningNotice notice;
  return make_plan(network, profile, options);
}

}  // namespace

ExitCode RunCommand::run() const {
  if (parent) exit_with(*parent);
  tame_allocator();
  const EmbeddedJob job{.submission = submission,
                        .search = search,
                        .memory = EmbeddedMemory::within(memory),
                        .threads = threads,
                        .find_plan = search_with_notice};
  const ScratchVolume scratch(scratch_disk_for(output.npy_file()), job.memory.scratch);
  const auto unpack = [&](const LeafFile& leaves, const NetworkLimits& limits) {
    return unpack_network(network, leaves, limits);
  };
  Supervisor unsupervised;
  JobStatus status = job.run(unpack, scratch, unsupervised);
  status.progress.costs.peak_node_bytes = peak_private_memory();
  return report_result(result_json(status), mantissa_in(scratch), output).code;
}

ExitCode PlanCommand::run() const {
  if (parent) exit_with(*parent);
  // The values decide in what form the job would run, and how it would be checked.
  std::optional<ScratchVolume> scratch;
  std::optional<LeafFile> leaves;
  if (holds_values(network) && !real) {
    leaves = LeafFile::fresh(scratch.emplace(scratch_disk_for({}), 0).path() / "leaves");
  }
  Network structure = leaves
                          ? unpack_network(network, *leaves, {.value_bytes = scratch->free_bytes()})
                          : read_structure(network);
  if (real) structure.element = ElementType::kFloat64;
  ClusterProfile profile = described;
  profile.rates = completed(pinned.rates(), kNominalRates);
  std::optional<ClusterRates> rates;
  std::optional<ClusterDisks> disks(disk);
  if (!is_described && (!access.folder.empty() || !access.addresses.empty())) {
    LiveCluster cluster = read_live_cluster(access);
    for (NodeProfile& node : cluster.nodes) node.pinned = completed(pinned.rates(), node.pinned);
    profile = profile_of(cluster.nodes, rates.emplace(cluster.nodes, cluster.hosts).for_search());
    if (!disks) disks.emplace(cluster.nodes);
  }
  Planning planning = planning_for(profile, search, disks, search_with_notice);
  planning.disks = disks;
  if (scratch) planning.room_for_leaves = room_for_leaves_in(*scratch);
  if (rates) {
    planning.profile_for = [&](Rank gang_size) {
      profile.rates = rates->of_gang(gang_size);
      return profile;
    };
    planning.rates_measured = rates->known();
  }
  raise_active_format(own_version().format);  // It predicts for nodes of this release.
  const auto began = Clock::now();
  const Plan plan = prepare_job(structure, leaves, submission, planning).plan;
  const Seconds planning_time = Clock::now() - began;
  check_plan(plan);  // As a cluster would.
  if (!picture.empty()) File::create(picture).write(0, bytes_of(draw_plan(plan, profile)));
  const PlanReport report{plan, structure, profile, planning_time, disks};
  fmt::print("{}", format == Format::kJson ? report.json() + "\n" : report.text());
  return ExitCode::kSuccess;
}

ExitCode LimitCommand::run() const {
  // All cores over the same seconds: one that ran alone for a while would read too high.
  std::vector<double> rates(cores);
  {
    std::vector<std::jthread> threads;
    for (double& rate : rates) {
      threads.emplace_back([&rate, this] { rate = measure_zgemm_rate(Seconds(seconds)); });
    }
  }
  const double total = std::reduce(rates.begin(), rates.end());
  const doctor::Finding blas =
      doctor::judge_blas(blas_kernel_name(), simd().vector_width, total / cores);
  const bool too_low = blas.health != doctor::Health::kOk;
  const std::string warning = fmt::format("{}; {}", blas.found, blas.remedy);
  if (format == Format::kJson) {
    fmt::print("{}\n", to_text({{"flops_per_second", total},
                                {"cores", cores},
                                {"seconds", seconds},
                                {"kernel", blas_kernel_name()},
                                {"warning", too_low ? json(warning) : json()}}));
  } else {
    fmt::print("{:.0f} GFlop/s on {} cores, with OpenBLAS's {} kernel\n", total / 1e9, cores,
               blas_kernel_name());
    if (too_low) fmt::print("warning: {}\n", warning);
  }
  return ExitCode::kSuccess;
}

}  // namespace harrow
