#include "node/accept/acceptance.h"

#include <spdlog/spdlog.h>

#include <complex>

#include "base/counters.h"
#include "base/file_chunks.h"
#include "base/random.h"
#include "base/vitals/duty.h"
#include "ledger/jobs/keys.h"
#include "ledger/nodes/census.h"
#include "ledger/users/quotas.h"
#include "network/leaf_file.h"
#include "network/network_file.h"
#include "node/accept/cluster_rates.h"
#include "node/accept/pooling.h"
#include "node/accept/profile.h"
#include "node/accept/rivals.h"
#include "node/accept/splitting.h"
#include "node/accept/upload.h"
#include "node/tunables.h"
#include "plan/memory_bound.h"
#include "schedule/job_shape.h"
#include "schedule/peers.h"

namespace harrow {
namespace {

constexpr char kLeafFile[] = "leaves";
constexpr char kPlanFile[] = "plan";

// Begins with the time, so that the ledger lists the oldest job first.
JobId new_job_id(WallTime now) {
  return {fmt::format("j{:011x}{}", static_cast<std::uint64_t>(now.count() * 1000), random_hex(4))};
}

// `taken` is what has been cut from the front of its body.
void check_as_it_arrived(const Upload& upload, std::string_view taken) {
  if (checksum_of(*upload.body, taken) != upload.checksum) {
    throw Corrupt("this node's disk has damaged the upload");
  }
}

void check_as_it_was_sent(const Upload& upload) {
  const bool matches = upload.sha256.empty() || digest_of(*upload.body).hex() == upload.sha256;
  check_as_it_arrived(upload, "");  // So that the client is not blamed for our disk.
  if (!matches) {
    throw HttpError(422, "the upload does not match its Harrow-SHA256 header; send it again");
  }
}

Submission read_submission(const Upload& upload, const std::string& options) {
  Submission submission = parse_submission(options);
  if (submission.owner.empty()) submission.owner = upload.caller.owner;
  if (submission.owner != upload.caller.owner && !upload.caller.administrator) {
    throw HttpError(403, "only an administrator may submit for '{}'", submission.owner);
  }
  // Priorities also break ties between owners.
  if (submission.priority > 0 && !upload.caller.administrator) {
    throw HttpError(403,
                    "only an administrator may raise a priority above 0, here to {}; give your "
                    "less urgent jobs a negative one",
                    submission.priority);
  }
  return submission;
}

// Returns if there is none. One that is away may be back before the client gives up.
void refer_to_larger_node(Ledger& ledger, Bytes own_cap, const Refused& refusal) {
  const std::vector<NodeStatus> nodes = read_census(ledger);
  const auto largest = std::ranges::max_element(nodes, {}, [](const NodeStatus& node) {
    return std::pair(node.profile.memory_cap, node.alive);
  });
  if (largest == nodes.end() || largest->profile.memory_cap <= own_cap) return;
  throw Unavailable("{}; try a larger node, such as {} with {}", refusal.what(),
                    largest->profile.address, format_bytes(largest->profile.memory_cap));
}

// The allocator holds every unfinished job in its memory. Nodes that plan at the same moment may
// each add one beyond the limit.
void require_room_in_queue(Ledger& ledger, std::size_t limit) {
  const std::size_t jobs = count_unfinished_jobs(ledger);
  if (jobs < limit) return;
  throw Refused(
      "the cluster has {} unfinished jobs, and takes at most {}; submit again when some have ended",
      jobs, limit);
}

// One node assembles the result, beside the total that it is made from. A job for which no disk is
// large enough would fill them all with its sums, and then be paused for ever.
void require_disk_for_result(const Network& network, Bytes largest_disk) {
  double result = sizeof(std::complex<double>);
  for (const IndexId index : network.output) result *= network.sizes[index];
  if (2 * result <= largest_disk) return;
  throw Refused(
      "the result would take {}, and twice that on one disk while it is assembled, but the largest "
      "has {}; leave fewer indices open",
      format_bytes(result), format_bytes(largest_disk));
}

// Plans are for the nodes that are not being drained, and are made by them, unless too few live.
std::vector<NodeStatus> staying_nodes(std::vector<NodeStatus> nodes, const NodeId& self) {
  const std::size_t staying = std::ranges::count_if(
      nodes, [](const NodeStatus& node) { return node.alive && !node.profile.draining; });
  if (staying < kLeastNodes) return nodes;
  std::erase_if(nodes, [&](const NodeStatus& node) {
    if (node.profile.draining && node.profile.id == self) {
      throw Unavailable("this node is being drained; try another");
    }
    return node.profile.draining;
  });
  return nodes;
}

// A search that was cut short may be off by orders of magnitude, so neither its plan nor its
// refusal is final.
Plan plan_in_full(const Network& network, const ClusterProfile& profile, const PlanOptions& options,
                  std::stop_token stop) {
  try {
    const vitals::Waiting for_searchers;
    Plan plan = make_plan(network, profile, options, stop);
    if (!stop.stop_requested()) return plan;
  } catch (const Refused&) {
    if (!stop.stop_requested()) throw;
  }
  throw HttpError(429, "this node had to stop planning; try another node");
}

// Each owner has plans of their own: a quick acceptance would tell that another has this network.
// A pooled plan is of no use to a cluster that only has the same even nodes.
Digest key_for(const std::string& owner, const Network& network, const ClusterView& cluster,
               const PlanOptions& options) {
  const std::string even = plan_key(network, cluster.even, options).hex() + encode(owner);
  return digest(bytes_of(cluster.pooled ? even + encode(cluster.caps) : even));
}

JobId create_for(const Caller& caller, Ledger& ledger, const NewJob& job, const Transaction& with) {
  if (caller.administrator) return create_job(ledger, job, with);
  if (const auto created = create_users_job(ledger, job, {caller.token_id}, with)) return *created;
  throw HttpError(401, "the token has been revoked");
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
  ClusterView live;
  ClusterView known;  // With the nodes that have gone, and may return.
  ClusterRates rates;
  Bytes largest_disk = 0;  // A refusal is final, so it must hold for every node.
};

Acceptance::Acceptance(const NodeConfig& config, const NodeParts& parts)
    : config_(config),
      parts_(parts),
      plans_(parts.ledger, parts.disk, parts.server, parts.client) {}

JobId Acceptance::accept(const Upload& upload, std::stop_token stop) {
  check_as_it_was_sent(upload);
  const Bytes cap = config_.memory_cap, whole = upload.body->size();
  std::string options;
  try {
    options = take_options(*upload.body, (cap - gang_allowance(cap)) / kOptionsExpansion);
    return accept(upload, read_submission(upload, options), stop);
  } catch (const Refused& refusal) {
    // A refusal is final, so it must not come from damage on our own disk, or from our own cap.
    check_as_it_arrived(upload, upload.body->size() < whole ? options + '\n' : "");
    if (dynamic_cast<const TooLarge*>(&refusal)) refer_to_larger_node(parts_.ledger, cap, refusal);
    throw;
  }
}

JobId Acceptance::accept(const Upload& upload, const Submission& submission, std::stop_token stop) {
  if (!upload.idempotency_key.empty()) {
    const auto earlier = find_job_by_key(parts_.ledger, submission.owner, upload.idempotency_key);
    if (earlier) return *earlier;
  }
  if (!upload.caller.administrator) {  // To spare the planning. The commit is what decides.
    const auto earlier =
        require_room_for_job(parts_.ledger, submission.owner, upload.idempotency_key);
    if (earlier) return *earlier;
  }
  require_room_in_queue(parts_.ledger, config_.queue_limit);
  const TemporaryFolder folder(parts_.disk.scratch_path().parent_path());
  return store_and_commit(prepare(upload, submission, folder.path(), stop), upload.caller,
                          folder.path(), stop);
}

// Leaves the leaf file and the plan in `folder`.
NewJob Acceptance::prepare(const Upload& upload, const Submission& submission, const Path& folder,
                           std::stop_token stop) {
  const Census census = take_census();
  PlanningMemory memory(config_, parts_.gang_memory, stop);
  Network given = unpack(upload, folder / kLeafFile, census, memory);
  require_disk_for_result(given, census.largest_disk);

  const auto began = Clock::now();
  const auto [network, error_factor] = split_if_cheaper(std::move(given), folder / kLeafFile,
                                                        submission, memory.size(), memory.stop());
  Plan plan = plan_job(network, submission, census, memory);
  plan.checks = submission.checks_for(plan, folder / kLeafFile, error_factor);
  ClusterProfile measured = profile_with(plan.gang_size, census.live, census.known);
  measured.rates = census.rates.of_gang(plan.gang_size);
  if (census.rates.known() && !submission.plan.gang_size) {
    keep_resume_promise(plan, measured);
  }
  const std::string encoded = encode_plan(plan);
  File::create(folder / kPlanFile).write(0, bytes_of(encoded));
  JobRecord record{.id = new_job_id(upload.arrived_at),
                   .owner = submission.owner,
                   .name = submission.name,
                   .priority = submission.priority,
                   .tolerance = submission.tolerance,
                   .shape = shape_on(plan, census.live, census.known),
                   .submitted_at = upload.arrived_at,
                   .planning_time = Clock::now() - began};
  if (census.rates.known()) {
    retime(plan, measured);
    record.predicted_time = plan.prediction.time;
    record.shape.work = plan.prediction.work;
    record.shape.resume_time = plan.prediction.resume_time;
  }
  return {.record = std::move(record),
          .plan = {digest(bytes_of(encoded))},
          .idempotency_key = upload.idempotency_key};
}

// Also makes sure of the memory to plan the network in.
Network Acceptance::unpack(const Upload& upload, const Path& leaf_file, const Census& census,
                           PlanningMemory& memory) const {
  const auto unpack_in_memory = [&] {
    return unpack_network(upload.body->path(), leaf_file,
                          {.memory = memory.size(),
                           .value_bytes = census.largest_disk,
                           .free_bytes = parts_.disk.available(),
                           .quota_bytes = upload.caller.upload_quota});
  };
  Network network;
  try {
    network = unpack_in_memory();
  } catch (const TooLarge&) {
    memory.enlarge();
    network = unpack_in_memory();
  }

  const Bytes need = planning_need(network);
  if (need > memory.largest_size()) {
    const Bytes cap = std::max(config_.memory_cap, census.known.caps.back());
    const bool fits_another = need <= most_planning_memory(cap);
    const Bytes compared = fits_another ? config_.memory_cap : cap;
    const std::string figures = fmt::format(
        "planning {} tensors takes about {}, but a node of {} has {} for it", network.inputs.size(),
        format_bytes(need), format_bytes(compared), format_bytes(most_planning_memory(compared)));
    if (fits_another) throw TooLarge("{}", figures);
    throw Refused("{}", figures);
  }
  if (need > memory.size()) memory.enlarge();
  return network;
}

Acceptance::Census Acceptance::take_census() const {
  std::vector<NodeProfile> known, live;
  std::vector<Peer> unlisted;
  Bytes largest_disk = 0;
  for (NodeStatus& node : staying_nodes(read_census(parts_.ledger), config_.id)) {
    if (!node.alive) unlisted.push_back(peer_of(node.profile));
    if (node.alive) live.push_back(node.profile);
    largest_disk = std::max(largest_disk, node.profile.disk_size);
    known.push_back(std::move(node.profile));
  }
  require_settled(parts_.client, live.size(), unlisted);
  if (live.size() < kLeastNodes) {
    throw Refused("a job must survive two failures, which takes {} live nodes, but there are {}",
                  kLeastNodes, live.size());
  }
  ClusterRates rates(live, read_host_rates(parts_.ledger));
  return {view_of(live, rates.for_search()), view_of(known, rates.for_search()), std::move(rates),
          largest_disk};
}

// A plan for the live nodes runs now. Failing that, one for all known nodes waits for the others.
Plan Acceptance::plan_job(const Network& network, const Submission& submission,
                          const Census& census, const PlanningMemory& memory) {
  PlanOptions options = plan_options(submission.plan, network);
  const Rivals rivals(parts_.ledger, parts_.self());
  options.share = expected_share(rivals.count());
  const Digest key = key_for(submission.owner, network, census.live, options);
  if (submission.reuse_plan) {
    if (std::optional<Plan> plan = plans_.find(key)) return std::move(*plan);
  }
  // A whole gang waits for its slowest member, so planning takes only one core from it.
  options.search_threads = parts_.gang_memory.has_gang() ? 1 : config_.threads;
  options.search_memory = memory.size();
  const bool some_absent = encode(census.known) != encode(census.live);
  if (some_absent) options.ceiling /= 2;  // It may be planned twice.
  if (census.known.pooled || census.live.pooled) options.ceiling /= 2;
  const auto plan_for_profile = [&](const ClusterProfile& profile) {
    return plan_in_full(network, profile, options, memory.stop());
  };
  try {
    Plan plan = plan_for(census.live, options, plan_for_profile);
    plans_.keep(key, plan);
    return plan;
  } catch (const Refused&) {
    if (!some_absent) throw;
    return plan_for(census.known, options, plan_for_profile);
  }
}

JobId Acceptance::store_and_commit(NewJob job, const Caller& caller, const Path& folder,
                                   std::stop_token stop) const {
  const JobId id = job.record.id;
  const std::vector<Peer> live = sample_peers(parts_.ledger);

  const AcceptanceMark mark(parts_.ledger, id, parts_.self());
  const auto check_leaves = [](const File& file) { LeafReader(file.path()).read_through(); };
  const auto check_plan = [&](const File& file) {
    if (digest_of(file) != job.plan.digest) throw Corrupt("this node's disk has damaged the plan");
  };
  job.leaves = record_of(parts_.blobs.put(id, folder / kLeafFile, live, stop, check_leaves));
  job.plan = record_of(parts_.blobs.put(id, folder / kPlanFile, live, stop, check_plan));
  job.record.accepted_at = wall_now();
  const JobId accepted = create_for(caller, parts_.ledger, job, {.conditions = {mark.stands()}});
  if (accepted == id) {
    counters.jobs_accepted += 1;
    spdlog::info("job {}: accepted from {}, planned in {:.2f} s: {} slices, gangs of {} to {}", id,
                 job.record.owner, job.record.planning_time.count(), job.record.shape.slices,
                 job.record.shape.min_nodes, job.record.shape.gang_size);
  }
  return accepted;
}

}  // namespace harrow
