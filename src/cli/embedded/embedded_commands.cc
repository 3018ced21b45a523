#include "cli/embedded/embedded_commands.h"

#include <algorithm>
#include <numeric>
#include <thread>

#include "cli/client/cluster_client.h"
#include "cli/doctor/host_checks.h"
#include "cli/embedded/plan_picture.h"
#include "cli/embedded/plan_report.h"
#include "cli/local/processes.h"
#include "cli/planning_notice.h"
#include "cli/result_output.h"
#include "cli/scratch.h"
#include "cli/tunables.h"
#include "execute/embedded.h"
#include "network/network_file.h"
#include "node/accept/cluster_rates.h"
#include "node/accept/prepare_job.h"
#include "node/accept/profile.h"
#include "node/api/json_forms.h"
#include "node/machine.h"
#include "node/tunables.h"
#include "plan/share_among_threads.h"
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

Planning planning_for(const ClusterProfile& profile, const SearchResources& resources,
                      const std::optional<ClusterDisks>& disks) {
  const Bytes snapshot_disk = disks ? disks->room_for_snapshots(profile.nodes) : 0;
  const auto search = [=, &profile](const Network& network, const PlanRequest& request) {
    PlanOptions options = plan_options(request, network);
    options.snapshot_disk = snapshot_disk;
    options.search_threads = resources.threads;
    options.search_memory = resources.memory;
    const PlanningNotice notice;
    return make_plan(network, profile, options);
  };
  return {.search = search,
          .profile_for = [&profile](Rank) { return profile; },
          .memory = resources.memory};
}

SumDisks disk_of(const ScratchFolder& scratch) {
  return {.room = {scratch.free_bytes()},
          .name = scratch.path().parent_path().string(),
          .remedy = "choose a larger disk with TMPDIR or --out"};
}

std::function<Bytes(Rank)> room_for_leaves_in(const ScratchFolder& scratch) {
  return [&scratch](Rank) -> Bytes { return kLeafShareOfDisk * scratch.free_bytes(); };
}

// Runs the job into `mantissa`, and describes it as a cluster would.
JobStatus run_job(const PreparedJob& prepared, const ClusterProfile& profile, const Path& leaves,
                  const Path& mantissa) {
  JobStatus job{.record = {.accepted_at = wall_now()}};
  job.progress.started_at = job.record.accepted_at;
  job.record.shape.runs = 0;
  const auto run = [&](const Plan& plan, const Path& leaf_file) {
    const EmbeddedResult result = run_embedded(plan, profile, leaf_file, mantissa);
    job.record.shape.runs += result.runs;
    job.progress.costs.add({.flops = result.stats.flops,
                            .peak_node_bytes = peak_private_memory(),
                            .computing = result.stats.computing});
    return result;
  };
  EmbeddedResult result = run(prepared.plan, leaves);
  if (prepared.fallback && result.accuracy.any_inexactness() != Inexactness::kNone) {
    result = run(*prepared.fallback, fallback_leaves(leaves));
  }
  job.result = {.shape = result.summary.shape,
                .exp2 = result.summary.exp2,
                .accuracy = result.accuracy,
                .element = result.summary.element,
                .environments = result.summary.environments.size()};
  job.ended_at = wall_now();
  return job;
}

}  // namespace

ExitCode RunCommand::run() const {
  if (parent) exit_with(*parent);
  tame_allocator();
  const ClusterProfile profile{
      .memory = memory ? within_group_limit(*memory)
                       : static_cast<Bytes>(kEmbeddedMemoryShare * available_memory()),
      .threads = threads,
      .embedded = true};
  const SearchResources resources{search.threads, search.memory.value_or(*profile.memory / 2)};

  const ScratchFolder scratch(output.npy_file());
  const LeafFile leaves = LeafFile::fresh(scratch.path() / "leaves");
  const Path mantissa = scratch.path() / "mantissa";
  Network given = unpack_network(network, leaves, {.value_bytes = scratch.free_bytes()});
  // The plan decides the last bits of the result, so it is made without regard to the threads.
  // Environments are excepted: their snapshots would take the memory that the threads need.
  ClusterProfile planned_for = profile;
  if (!submission.plan.environments) planned_for.threads = 1;
  Planning planning = planning_for(planned_for, resources, ClusterDisks(scratch.free_bytes()));
  planning.sum_disks = disk_of(scratch);
  planning.room_for_leaves = room_for_leaves_in(scratch);
  const auto began = Clock::now();
  PreparedJob prepared = prepare_job(std::move(given), leaves, submission, planning);
  if (planned_for.threads < profile.threads) {
    share_among_threads(prepared.plan, profile);
    if (prepared.fallback) share_among_threads(*prepared.fallback, profile);
  }
  const Seconds planning_time = Clock::now() - began;
  release_free_memory();

  JobStatus job = run_job(prepared, profile, leaves.path, mantissa);
  job.record.planning_time = planning_time;
  return report_result(result_json(job), mantissa, output);
}

ExitCode PlanCommand::run() const {
  if (parent) exit_with(*parent);
  // The values decide in what form the job would run, and how it would be checked.
  std::optional<ScratchFolder> scratch;
  std::optional<LeafFile> leaves;
  if (holds_values(network) && !real) {
    leaves = LeafFile::fresh(scratch.emplace(Path()).path() / "leaves");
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
  Planning planning = planning_for(profile, search, disks);
  planning.disks = disks;
  if (scratch) planning.room_for_leaves = room_for_leaves_in(*scratch);
  if (rates) {
    planning.profile_for = [&](Rank gang_size) {
      profile.rates = rates->of_gang(gang_size);
      return profile;
    };
    planning.rates_measured = rates->known();
  }
  const auto began = Clock::now();
  const Plan plan = prepare_job(structure, leaves, submission, planning).plan;
  const Seconds planning_time = Clock::now() - began;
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
