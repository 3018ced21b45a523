#include "node/accept/acceptance.h"

#include <spdlog/spdlog.h>

#include "base/file_chunks.h"
#include "base/random.h"
#include "ledger/jobs/keys.h"
#include "network/network_file.h"
#include "node/accept/profile.h"
#include "node/accept/upload.h"
#include "node/tunables.h"
#include "plan/memory_bound.h"
#include "schedule/job_shape.h"
#include "schedule/peers.h"

namespace harrow {
namespace {

// Begins with the time, so that the ledger lists the oldest job first.
JobId new_job_id(WallTime now) {
  return {fmt::format("j{:011x}{}", static_cast<std::uint64_t>(now.count() * 1000), random_hex(4))};
}

Submission read_submission(const Upload& upload, Bytes memory) {
  if (!upload.sha256.empty() && digest_of(*upload.body).hex() != upload.sha256) {
    throw Corrupt("the upload does not match its Harrow-SHA256 header; send it again");
  }
  Submission submission = parse_submission(take_options(*upload.body, memory / kOptionsExpansion));
  if (submission.owner.empty()) submission.owner = upload.caller.owner;
  if (submission.owner != upload.caller.owner && !upload.caller.administrator) {
    throw HttpError(403, "only an administrator may submit for '{}'", submission.owner);
  }
  return submission;
}

Bytes disk_size(const NodeConfig& config) {
  return std::min<Bytes>(config.disk_budget, std::filesystem::space(config.data).capacity);
}

// Keeps a job's blobs from being collected until the job is in the ledger, or never will be.
class AcceptanceMark {
 public:
  AcceptanceMark(Ledger& ledger, const JobId& job, const std::optional<LiveNode>& self)
      : ledger_(ledger), key_(job_keys::accepting(job)) {
    if (!self || !ledger.commit_or_throw({.puts = {{key_, "", self->lease}}}).committed()) {
      throw Unavailable("this node has lost its place in the cluster; try another");
    }
  }
  AcceptanceMark(const AcceptanceMark&) = delete;

  // If this fails too, the mark goes with the lease.
  ~AcceptanceMark() { ledger_.commit({.deletes = {key_}}); }

  Condition stands() const { return value_is(key_, ""); }

 private:
  Ledger& ledger_;
  const std::string key_;
};

}  // namespace

struct Acceptance::Census {
  ClusterProfile live;
  ClusterProfile known;  // With the nodes that have gone, and may return.
  std::vector<Peer> peers;
};

Acceptance::Acceptance(const NodeConfig& config, const NodeParts& parts)
    : config_(config),
      parts_(parts),
      memory_(config.memory_cap - gang_allowance(config.memory_cap)),
      plans_(parts.disk, parts.server, parts.client) {}

JobId Acceptance::accept(const Upload& upload, std::stop_token stop) {
  const Submission submission = read_submission(upload, memory_);
  if (!upload.idempotency_key.empty()) {
    const auto earlier = find_job_by_key(parts_.ledger, submission.owner, upload.idempotency_key);
    if (earlier) return *earlier;
  }
  const Census census = take_census();

  const TemporaryFolder scratch(parts_.disk.scratch_path().parent_path());
  const Path leaf_file = scratch.path() / "leaves";
  const Path plan_file = scratch.path() / "plan";
  NewJob job{.record = {.id = new_job_id(upload.arrived_at),
                        .owner = submission.owner,
                        .name = submission.name,
                        .priority = submission.priority,
                        .tolerance = submission.tolerance,
                        .submitted_at = upload.arrived_at},
             .idempotency_key = upload.idempotency_key};
  {
    const NetworkLimits limits{.structure_bytes = memory_ / kStructureExpansion,
                               .value_bytes = disk_size(config_),
                               .free_bytes = parts_.disk.available()};
    const Network network = unpack_network(upload.body->path(), leaf_file, limits);
    const auto began = Clock::now();
    const Plan plan = plan_job(network, submission, census, stop);
    job.record.planning_time = Clock::now() - began;
    job.record.shape = shape_of(plan, submission.verifies(plan) ? Verify::kYes : Verify::kNo);
    File::create(plan_file).write(0, bytes_of(encode_plan(plan)));
  }
  return store_and_commit(std::move(job), leaf_file, plan_file, stop);
}

Acceptance::Census Acceptance::take_census() const {
  std::vector<NodeProfile> known, live;
  std::vector<Peer> peers;
  for (NodeStatus& node : read_all_nodes(parts_.ledger)) {
    if (node.alive) {
      peers.push_back(peer_of(node.profile));
      live.push_back(node.profile);
    }
    known.push_back(std::move(node.profile));
  }
  if (live.size() < kLeastNodes) {
    throw Refused("a job must survive two failures, which takes {} live nodes, but there are {}",
                  kLeastNodes, live.size());
  }
  return {profile_of(std::move(live)), profile_of(std::move(known)), std::move(peers)};
}

// A plan for the live nodes runs now. Failing that, one for all known nodes waits for the others.
Plan Acceptance::plan_job(const Network& network, const Submission& submission,
                          const Census& census, std::stop_token stop) {
  PlanOptions options = plan_options(submission.plan, network);
  const Digest key = plan_key(network, census.live, options);
  if (submission.reuse_plan) {
    if (std::optional<Plan> plan = plans_.find(key, census.peers)) return std::move(*plan);
  }
  options.search_threads = config_.threads;
  options.search_memory = memory_;
  try {
    Plan plan = make_plan(network, census.live, options, stop);
    if (!stop.stop_requested()) plans_.keep(key, plan, census.peers);
    return plan;
  } catch (const Refused&) {
    if (stop.stop_requested()) throw Unavailable("this node is stopping; try another");
    if (encode(census.known) == encode(census.live)) throw;
    return make_plan(network, census.known, options, stop);
  }
}

JobId Acceptance::store_and_commit(NewJob job, const Path& leaf_file, const Path& plan_file,
                                   std::stop_token stop) const {
  const JobId id = job.record.id;
  // Planning may have taken long, so the census is stale.
  const std::vector<Peer> live = peers_of(read_live_nodes(parts_.ledger));

  const AcceptanceMark mark(parts_.ledger, id, parts_.self());
  job.leaves = record_of(parts_.blobs.put(id, leaf_file, live, stop));
  job.plan = record_of(parts_.blobs.put(id, plan_file, live, stop));
  job.record.accepted_at = wall_now();
  const JobId accepted = create_job(parts_.ledger, job, {.conditions = {mark.stands()}});
  if (accepted == id) {
    spdlog::info("job {}: accepted from {}, planned in {:.2f} s: {} slices, gangs of {} to {}", id,
                 job.record.owner, job.record.planning_time.count(), job.record.shape.slices,
                 job.record.shape.min_nodes, job.record.shape.gang_size);
  }
  return accepted;
}

}  // namespace harrow
