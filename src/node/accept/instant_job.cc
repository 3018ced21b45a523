#include "node/accept/instant_job.h"

#include <spdlog/spdlog.h>

#include "base/counters.h"
#include "base/scratch_volume.h"
#include "execute/embedded.h"
#include "execute/samples/records.h"
#include "execute/sum_file.h"
#include "node/accept/fingerprint.h"
#include "node/accept/planning_memory.h"
#include "node/tunables.h"
#include "plan/check/check_plan.h"
#include "plan/tunables.h"
#include "prepare/prepare_job.h"
#include "schedule/job_shape.h"
#include "schedule/tunables.h"

namespace harrow {
namespace {

bool leaves_it_to_the_planner(const PlanRequest& request) {
  return !request.gang_size && request.min_slices == 1 && !request.max_width &&
         request.sliced_indices.empty() && !request.planning_seconds;
}

// A rough order shows at once whether the network is hopeless, and for most it is good enough.
Plan plan_briefly(const Network& network, const PlanRequest& request, const ClusterProfile& alone,
                  double most_flops) {
  PlanOptions options = plan_options(request, network);
  const RoughPlan rough = rough_plan(network, alone, options);
  if (rough.excess > 0 ||
      rough.time > kMostInstantPlanning + Seconds(most_flops / kSlowestInstantRate)) {
    throw Refused("it is far too large");
  }
  if (!options.path) options.path = rough.path;
  options.budget = Seconds();
  Plan plan = make_plan(network, alone, options);
  if (plan.prediction.flops > most_flops) throw Refused("it is too much work");
  return plan;
}

void require_instant(const PreparedJob& job) {
  if (may_well_begin_again(job.if_in_doubt)) throw Refused("it may need a second plan");
  if (result_file_size(job.plan) > schedule::kInlineBytes) {
    throw Refused("its result is too large for the ledger");
  }
  check_plan(job.plan);
}

// The very bytes that are checked are kept.
JobResult result_in(const Path& file, const EmbeddedResult& run) {
  const ResultSummary& summary = run.summary;
  Content mantissa{.bytes = read_file(file)};
  check_bytes(mantissa.bytes, [&](const File& copy) { check_result_file(summary, copy.path()); });
  return {summary.shape,
          summary.exp2,
          run.accuracy,
          std::move(mantissa),
          summary.element,
          summary.environments.size(),
          read_number(summary, file)};
}

// Runs the plan, and completes the job's record.
void finish(NewJob& job, const Plan& plan, const ClusterProfile& alone, const Path& leaves) {
  JobRecord& record = job.record;
  record.shape = shape_of(plan);
  record.accepted_at = wall_now();
  const Path mantissa = leaves.parent_path() / "mantissa";
  const EmbeddedResult run = run_embedded(plan, alone, leaves, mantissa);
  counters.flops += run.stats.flops;
  counters.computing_seconds += run.stats.computing.count();
  const JobShape shape = record.shape.with_further_runs(run.further_runs.size());
  Progress progress;
  progress.slices_done = shape.slices;
  progress.steps_done = shape.steps();
  progress.further_runs = run.further_runs;
  progress.costs = {.flops = run.stats.flops,
                    .peak_node_bytes = private_memory(),
                    .computing = run.stats.computing,
                    .work = shape.work_of_runs()};
  progress.started_at = record.accepted_at;
  job.finish = {progress, {JobState::kDone, "", wall_now(), result_in(mantissa, run)}};
}

}  // namespace

std::optional<NewJob> contract_instantly(const NodeConfig& config, const NodeParts& parts,
                                         const Upload& upload, const Submission& submission,
                                         const std::stop_token& stop) try {
  if (!leaves_it_to_the_planner(submission.plan)) return std::nullopt;
  const ScratchVolume folder(parts.disk.folder(), kInstantScratchMemory);
  const LeafFile leaves = LeafFile::fresh(folder.path() / "leaves");
  PlanningMemory memory(config, parts.gang_memory, stop);
  const Bytes room = std::min<Bytes>(kInstantShareOfMemory * memory.size(), kMostInstantMemory);
  const ClusterProfile alone{.memory = kProcessBytes + room, .embedded = true};
  const Planning planning{.search =
                              [&](const Network& network, const PlanRequest& request) {
                                return plan_briefly(network, request, alone, config.instant_flops);
                              },
                          .profile_for = [&](Rank) { return alone; },
                          .memory = memory.size()};
  NewJob job{.record = record_of(submission, upload),
             .idempotency_key = upload.idempotency_key,
             .call = upload.call};
  PreparedJob prepared;
  const auto began = Clock::now();
  memory.confine([&] {
    memory.allow(kMostInstantPlanning);
    Network network = unpack_upload(
        upload, leaves,
        {.memory = memory.size(), .value_bytes = room, .quota_bytes = upload.caller.upload_quota});
    if (network.sample_index) throw Refused("it has samples");
    job.fingerprints = {upload.checksum, fingerprint_of(network, leaves, submission).whole};
    prepared = prepare_job(std::move(network), leaves, submission, planning);
    require_instant(prepared);
  });
  job.record.planning_time = Clock::now() - began;
  finish(job, prepared.plan, alone, leaves.path);
  if (prepared.if_in_doubt && may_cure(*prepared.if_in_doubt, job.finish->end.result->accuracy))
    throw Refused("it needs a second plan");
  return job;
} catch (const std::exception& error) {
  if (dynamic_cast<const Refused*>(&error) || dynamic_cast<const Unavailable*>(&error)) {
    spdlog::debug("a submission is no instant job: {}", error.what());
  } else {
    spdlog::error("an instant job failed, and goes the usual way instead: {}", error.what());
  }
  return std::nullopt;
}

}  // namespace harrow
