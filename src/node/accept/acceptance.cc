#include "node/accept/acceptance.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/confinement.h"
#include "base/counters.h"
#include "base/file_chunks.h"
#include "ledger/durable_ledger.h"
#include "ledger/jobs/keys.h"
#include "ledger/nodes/census.h"
#include "ledger/nodes/keys.h"
#include "ledger/users/ledger_share.h"
#include "ledger/users/quotas.h"
#include "ledger/voters/space_keeper.h"
#include "node/accept/instant_job.h"
#include "node/accept/new_files.h"
#include "node/accept/quarantine.h"
#include "node/tunables.h"
#include "plan/memory_bound.h"
#include "prepare/tunables.h"

namespace harrow {
namespace {

// The job that had an upload's key was deleted before the two could be compared.
struct KeyFreed : std::exception {};

// Returns if there is none. One that is away may be back before the client gives up.
void refer_to_larger_node(Ledger& ledger, const Upload& upload, Bytes own_cap,
                          const Refused& refusal) {
  const std::vector<NodeStatus> nodes = read_census(ledger);
  const auto could_plan = [&](const NodeStatus& node) {
    return node.alive && !node.profile.draining && node.profile.memory_cap > own_cap;
  };
  if (!upload.turn.last_resort && std::ranges::any_of(nodes, could_plan)) {
    throw Unsuited(Unsuited::Reason::kTooSmall);
  }
  const auto largest = std::ranges::max_element(nodes, {}, [](const NodeStatus& node) {
    return std::pair(node.profile.memory_cap, node.alive);
  });
  if (largest == nodes.end() || largest->profile.memory_cap <= own_cap) return;
  throw Unavailable("{}; try a larger node, such as {} with {}", refusal.what(),
                    largest->profile.address, format_bytes(largest->profile.memory_cap));
}

// All that an instant job reads, but for its id.
std::vector<std::string> keys_for_instant(const Upload& upload, const NodeId& self) {
  std::vector<std::string> keys{Quarantine::key_of(upload), kGrowingKey, kFullKey,
                                kKnownPrefix + self.value};
  if (const Caller& caller = upload.caller; !caller.administrator) {
    keys.insert(keys.end(),
                {kLedgerShareKey, quota_key(caller.owner), token_key({caller.token_id})});
  }
  return keys;
}

// Otherwise the usual way says why not, or finds the job that the upload has made already.
bool admits_instant(Ledger& ledger, const Caller& caller, const NodeId& self) try {
  require_room_in_ledger(ledger);
  if (!caller.administrator) require_share_for_job(ledger, caller.owner);
  const std::optional<NodeProfile> node = find_known_node(ledger, self);
  return node && !node->draining && node->standing < Standing::kQuarantined &&
         !ledger.get(kGrowingKey) &&
         (caller.administrator || read_quota(ledger, caller.owner).jobs > 0);
} catch (const Refused&) {
  return false;
}

JobId create_for(const Caller& caller, Ledger& ledger, const PlannedJob& planned,
                 const Transaction& with) {
  const NewJob& job = planned.job;
  if (caller.administrator) return create_job(ledger, job, with);
  if (const auto created =
          create_users_job(ledger, job, {caller.token_id}, with, planned.capacity)) {
    return *created;
  }
  throw HttpError(401, "the token has been revoked");
}

// Keeps a job's blobs from being collected until the job is in the ledger, or never will be. In
// that case it leaves the record by which they are collected.
class AcceptanceMark {
 public:
  AcceptanceMark(Marks& marks, const JobId& job, const std::optional<LiveNode>& self)
      : marks_(marks), key_(job_keys::accepting(job)) {
    if (self) {
      self_ = self->profile.id;
      if (marks.set(*self, key_, "", {{job_keys::unaccepted(job), ""}})) return;
      marks.remove(self_, key_);
    }
    throw Unavailable("this node has lost touch with the cluster; try another");
  }
  AcceptanceMark(const AcceptanceMark&) = delete;

  ~AcceptanceMark() { marks_.remove(self_, key_); }

  Condition stands() const { return value_is(key_, ""); }

 private:
  Marks& marks_;
  const std::string key_;
  NodeId self_;
};

}  // namespace

Acceptance::Acceptance(const NodeConfig& config, const NodeParts& parts)
    : config_(config), parts_(parts), marks_(parts.ledger), planner_(config, parts) {}

JobId Acceptance::accept(const Upload& upload, ReadAhead& ledger, std::stop_token stop) {
  if (upload.may_be_instant) ledger.fetch(keys_for_instant(upload, config_.id));
  const auto accept_once = [&](const Upload& rest, const Submission& submission) {
    if (upload.may_be_instant && admits_instant(ledger, upload.caller, config_.id)) {
      if (auto job = contract_instantly(config_, parts_, rest, submission, stop)) {
        return commit_instant(std::move(*job), rest, submission, ledger, stop);
      }
    }
    if (upload.turn.planner.value.empty()) throw Unsuited(Unsuited::Reason::kNotInstant);
    ledger.forget();
    return find_or_create(rest, submission, stop);
  };
  std::optional<JobId> accepted;
  with_submission(upload, ledger, stop, [&](const Upload& rest, const Submission& submission) {
    while (!accepted) {
      try {
        accepted = accept_once(rest, submission);
      } catch (const KeyFreed&) {
        ledger.forget();
      }
    }
  });
  return accepted.value();
}

void Acceptance::with_submission(const Upload& upload, Ledger& ledger, std::stop_token stop,
                                 const Work& work) {
  // A large upload takes minutes to check.
  {
    const FilesStoppedBy stopper(stop);
    check_as_it_was_sent(upload);
  }
  const Quarantine quarantine(ledger, config_.id, upload);
  const Bytes cap = config_.memory_cap, whole = upload.body->size();
  std::string options;
  // A refusal is final, so it must not come from damage on our own disk, or from our own cap.
  const auto rule_out_damage = [&] {
    check_as_it_arrived(upload, upload.body->size() < whole ? options + '\n' : "");
  };
  const auto restore = [&] {
    if (upload.body->size() < whole) put_back_options(*upload.body, options);
  };
  try {
    {
      const FilesStoppedBy stopper(stop);
      options = take_options(*upload.body, (cap - gang_allowance(cap)) / kOptionsExpansion);
      // Nothing else would show a misread option.
      if (upload.body->size() < whole) rule_out_damage();
    }
    const Submission submission = read_submission(upload, options);
    Upload rest = upload;
    if (upload.body->size() < whole) rest.options = options;
    work(rest, submission);
  } catch (const Unsuited&) {
    restore();
    throw;
  } catch (const TooLarge& refusal) {
    rule_out_damage();
    restore();
    refer_to_larger_node(parts_.ledger, upload, cap, refusal);
    throw;
  } catch (const Refused&) {
    rule_out_damage();
    throw;
  }
}

PlannedJob Acceptance::migrate(const JobPlanner::OlderJob& older, const Upload& request,
                               const Path& folder, std::stop_token stop) const try {
  return planner_.migrate(older, request, folder, std::move(stop));
} catch (const TooLarge& refusal) {
  refer_to_larger_node(parts_.ledger, request, config_.memory_cap, refusal);
  throw;
}

PlannedJob Acceptance::lay_out_again(const PlanWanted& wanted, const JobPlanner::OlderJob& running,
                                     const Upload& request, const Path& folder,
                                     std::stop_token stop) const try {
  Upload upload;
  upload.checksum = wanted.record.submission.value().checksum;
  upload.caller.owner = wanted.record.owner;
  const Quarantine quarantine(parts_.ledger, config_.id, upload);
  const auto manifests =
      schedule::read_manifests(parts_.ledger, wanted.record.id, wanted.key_offset());
  return planner_.lay_out_again(running, manifests, wanted, request, folder, std::move(stop));
} catch (const TooLarge& refusal) {
  refer_to_larger_node(parts_.ledger, request, config_.memory_cap, refusal);
  throw;
}

// A repeated submission shows only here, since contracting it again costs less than asking first.
JobId Acceptance::commit_instant(NewJob job, const Upload& upload, const Submission& submission,
                                 ReadAhead& ledger, std::stop_token stop) {
  const JobId id = job.record.id = new_job_id(ledger);
  ledger.presume_unused(id.value);
  PlannedJob planned;
  planned.job = std::move(job);
  const JobId accepted = create_for(upload.caller, ledger, planned, {});
  if (accepted != id) return repeat(accepted, upload, submission, std::move(stop));
  counters.jobs_accepted += 1;
  counters.jobs_done += 1;
  spdlog::info("job {}: accepted from {}, and done at once", id, submission.owner);
  return id;
}

JobId Acceptance::find_or_create(const Upload& upload, const Submission& submission,
                                 std::stop_token stop) {
  if (!upload.call.empty()) {
    const auto earlier = find_job_by_call(parts_.ledger, submission.owner, upload.call);
    if (earlier) return repeat(*earlier, upload, submission, stop);
  }
  if (!upload.idempotency_key.empty()) {
    const auto earlier = find_job_by_key(parts_.ledger, submission.owner, upload.idempotency_key);
    if (earlier) return repeat(*earlier, upload, submission, stop);
  }
  if (!upload.caller.administrator) {  // To spare the planning. The commit is what decides.
    const auto earlier =
        require_room_for_job(parts_.ledger, submission.owner, upload.idempotency_key);
    if (earlier) return repeat(*earlier, upload, submission, stop);
  }
  require_room_in_queue(
      parts_.ledger, config_.queue_limit,
      upload.caller.administrator ? std::nullopt : std::optional(submission.owner));
  require_room_in_ledger(parts_.ledger);
  if (!upload.caller.administrator) require_share_for_job(parts_.ledger, submission.owner);
  const TemporaryFolder folder(parts_.disk.scratch_path().parent_path());
  PlannedJob planned = planner_.prepare(upload, submission, folder.path(), stop);
  // The job keeps its submission, to be planned again.
  planned.job.record.submission = {.checksum = upload.checksum,
                                   .by_administrator = upload.caller.administrator,
                                   .if_in_doubt = planned.if_in_doubt,
                                   .accepted_by = planned.cluster,
                                   .following = planned.following,
                                   .may_hide_rounding = upload.may_hide_rounding};
  planned.job.storage += upload.options.size() + upload.body->size();
  if (!upload.caller.administrator) {  // To spare the disks. Again the commit decides.
    const auto earlier = require_storage_for_job(parts_.ledger, planned.job, planned.capacity);
    if (earlier) return repeat(*earlier, upload, submission, stop);
  }
  const JobId id = planned.job.record.id;
  const JobId accepted = store_and_commit(std::move(planned), upload, stop);
  return accepted == id ? id : repeat(accepted, upload, submission, stop);
}

// Every way of answering with an earlier job leads through here.
JobId Acceptance::repeat(const JobId& earlier, const Upload& upload, const Submission& submission,
                         std::stop_token stop) const {
  require_durable(parts_.ledger);
  const std::optional<Fingerprints> first = read_fingerprints(parts_.ledger, earlier);
  if (first && first->upload != upload.checksum) {
    const TemporaryFolder folder(parts_.disk.scratch_path().parent_path());
    if (!planner_.fingerprint(upload, submission, folder.path(), stop).matches(first->request)) {
      throw Refused(
          "the idempotency key '{}' belongs to job {}, which has another network, name, accuracy "
          "or choice of environments or whole_tensors; use a new key, or delete that job",
          upload.idempotency_key, earlier);
    }
  }
  if (!upload.call.empty() && find_job_by_call(parts_.ledger, submission.owner, upload.call)) {
    return earlier;
  }
  if (!first &&
      find_job_by_key(parts_.ledger, submission.owner, upload.idempotency_key) != earlier) {
    throw KeyFreed();
  }
  if (!upload.call.empty()) {
    if (!upload.caller.administrator) require_share_for_call(parts_.ledger, submission.owner);
    note_call(parts_.ledger, submission.owner, upload.call, earlier);
  }
  return earlier;
}

JobId Acceptance::store_and_commit(PlannedJob planned, const Upload& upload, std::stop_token stop) {
  NewJob& job = planned.job;
  const JobId id = job.record.id;
  NewFiles files(parts_, id, std::move(stop));
  const AcceptanceMark mark(marks_, id, parts_.self());
  files.put_plan(planned, job.leaves, job.plan);
  files.put_submission(upload, planned.folder, job.submission);
  const Condition holders_stay = files.holders_stay();
  job.record.accepted_at = wall_now();
  const JobId accepted = create_for(
      upload.caller, parts_.ledger, planned,
      {.conditions = {mark.stands(), holders_stay}, .deletes = {job_keys::unaccepted(id)}});
  if (accepted == id) {
    counters.jobs_accepted += 1;
    spdlog::info("job {}: accepted from {}, planned in {:.2f} s: {} slices, gangs of {} to {}", id,
                 job.record.owner, job.record.planning_time.count(), job.record.shape.slices,
                 job.record.shape.min_nodes, job.record.shape.gang_size);
  }
  return accepted;
}

}  // namespace harrow
