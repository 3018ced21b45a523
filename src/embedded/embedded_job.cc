#include "embedded/embedded_job.h"

#include <bit>

#include "base/machine/machine.h"
#include "embedded/result_json.h"
#include "execute/embedded.h"
#include "execute/kept_executors.h"
#include "execute/lone_product.h"
#include "execute/spare_threads.h"
#include "plan/share_among_threads.h"
#include "prepare/tunables.h"

namespace harrow {
namespace {

// Of the available memory, what a job takes by default. The rest is for the user's own arrays.
constexpr double kEmbeddedMemoryShare = 0.8;
// Of what is free, beside kEmbeddedMemoryShare.
constexpr double kScratchMemoryShare = 0.05;
// Predicting a smaller job's time anew would take a tenth of it, and decide nothing.
constexpr double kLeastFlopsToTime = 2e8;
// Under a limit. It holds up to 2 MiB of a result, and its allocator may keep as much again.
constexpr Bytes kMemoryPerSpareThread = 64 * MiB;

// Its five leading bits, so that the next call most likely finds the same plan in a cache.
Bytes roughly(Bytes size) {
  return size - size % std::max<Bytes>(std::bit_floor(size) / 16, 1);
}

SumDisks disk_of(const ScratchVolume& scratch, Bytes free) {
  return {.room = {free},
          .name = scratch.disk().string(),
          .remedy = "choose a larger disk with TMPDIR or --out"};
}

void add_result(JobStatus& job, const EmbeddedResult& result) {
  job.record.shape.runs += result.runs;
  job.progress.costs.add({.flops = result.stats.flops, .computing = result.stats.computing});
  job.result = {.shape = result.summary.shape,
                .exp2 = result.summary.exp2,
                .accuracy = result.accuracy,
                .element = result.summary.element,
                .environments = result.summary.environments.size()};
  job.ended_at = wall_now();
}

// None if it is not one, or the user has asked for something that only a plan has.
std::optional<JobStatus> run_lone_product(const Network& network, const LeafFile& leaves,
                                          const Submission& submission,
                                          const ScratchVolume& scratch, Supervisor& supervisor) {
  const PlanRequest& request = submission.plan;
  if (request.environments || request.path || !request.sliced_indices.empty() ||
      request.min_slices > 1 || request.max_width || request.gang_size ||
      request.symmetry == true || request.is_sweep() ||
      submission.accuracy.precision == Precision::kWide) {
    return std::nullopt;
  }
  JobStatus job{.record = {.accepted_at = wall_now()}};
  job.progress.started_at = job.record.accepted_at;
  const std::optional<EmbeddedResult> result =
      multiply_directly(network, leaves, submission.accuracy, mantissa_in(scratch), supervisor);
  if (!result) return std::nullopt;
  job.record.shape.runs = 0;
  add_result(job, *result);
  return job;
}

}  // namespace

EmbeddedMemory EmbeddedMemory::within(std::optional<Bytes> cap) {
  if (cap) return {.engine = within_group_limit(*cap)};
  const Bytes free = roughly(available_memory());
  const auto share = [&](double part) {
    return static_cast<Bytes>(part * static_cast<double>(free));
  };
  return {.engine = share(kEmbeddedMemoryShare), .scratch = share(kScratchMemoryShare)};
}

JobStatus EmbeddedJob::run(const Unpack& unpack, const ScratchVolume& scratch,
                           Supervisor& supervisor) const {
  const ClusterProfile profile{.memory = memory.engine, .threads = threads, .embedded = true};
  const SearchResources resources{search.threads, search.memory.value_or(memory.engine / 2)};

  const SpareThreads spare(std::clamp<Bytes>(memory.engine / kMemoryPerSpareThread, 1, threads));
  LeafFile leaves = LeafFile::fresh(scratch.path() / "leaves");
  Network given = unpack(leaves, {.value_bytes = scratch.free_bytes()});
  if (auto product = run_lone_product(given, leaves, submission, scratch, supervisor)) {
    return std::move(*product);
  }
  // The plan decides the last bits of the result, so it is made without regard to the threads.
  // Environments are excepted: their snapshots would take the memory that the threads need.
  ClusterProfile planned_for = profile;
  if (!submission.plan.environments) planned_for.threads = 1;
  JobStatus job{.record = {.tolerance = submission.accuracy.tolerance,
                           .log2_atol = submission.accuracy.log2_atol(),
                           .result_kind = result_kind_of(submission.plan)}};
  job.record.shape.runs = 0;
  const auto prepare = [&](Network network, const LeafFile& leaf_file, const Submission& asked) {
    const Bytes free = scratch.free_bytes();
    Planning planning = planning_for(planned_for, resources, ClusterDisks(free), find_plan);
    planning.sum_disks = disk_of(scratch, free);
    planning.room_for_leaves = room_for_leaves_in(scratch);
    planning.stop = stop;
    planning.recall_rough = recall_rough;
    if (!recall_rough)
      planning.recall_rough = [&](const auto&... all) { return rough_plan(all..., stop); };
    planning.least_flops_to_time = kLeastFlopsToTime;
    const auto began = Clock::now();
    PreparedJob prepared = prepare_job(std::move(network), leaf_file, asked, planning);
    if (planned_for.threads < profile.threads && !is_small(prepared.plan)) {
      share_among_threads(prepared.plan, profile);
    }
    job.record.planning_time += Clock::now() - began;
    if (memory.scratch == 0) release_free_memory();
    return prepared;
  };
  PreparedJob prepared = prepare(std::move(given), leaves, submission);
  job.progress.started_at = job.record.accepted_at = wall_now();
  while (true) {
    const EmbeddedResult result =
        run_embedded(prepared.plan, profile, leaves.path, mantissa_in(scratch), &supervisor);
    add_result(job, result);
    if (!prepared.if_in_doubt || !may_cure(*prepared.if_in_doubt, result.accuracy)) break;
    Submission again = submission;
    again.constraints = *std::exchange(prepared, {}).if_in_doubt;
    leaves = LeafFile::fresh(leaves.path.concat("+"));
    try {
      prepared = prepare(unpack(leaves, {.value_bytes = scratch.free_bytes()}), leaves, again);
    } catch (const Refused& refusal) {  // The doubt stands.
      if (again.constraints.wide) job.record.submission.emplace().why_not_wide = refusal.what();
      break;
    }
  }
  return job;
}

Path mantissa_in(const ScratchVolume& scratch) {
  return scratch.path() / "mantissa";
}

Planning planning_for(const ClusterProfile& profile, const SearchResources& resources,
                      const std::optional<ClusterDisks>& disks, const FindPlan& find_plan) {
  const Bytes snapshot_disk = disks ? disks->room_for_snapshots(profile.nodes) : 0;
  const auto search = [=, &profile](const Network& network, const PlanRequest& request) {
    PlanOptions options = plan_options(request, network);
    if (request.environments) options.snapshot_disk = roughly(snapshot_disk);
    options.search_threads = resources.threads;
    options.search_memory = resources.memory;
    return find_plan(network, profile, options);
  };
  return {.search = search,
          .profile_for = [&profile](Rank) { return profile; },
          .memory = resources.memory,
          .proof_threads = resources.threads};
}

std::function<Bytes(Rank)> room_for_leaves_in(const ScratchVolume& scratch) {
  return [&scratch](Rank) {
    return static_cast<Bytes>(kLeafShareOfDisk * static_cast<double>(scratch.free_bytes()));
  };
}

}  // namespace harrow
