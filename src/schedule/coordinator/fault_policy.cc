#include "schedule/coordinator/fault_policy.h"

#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

// Adds a node, and returns whether there are now too many for the fault to be theirs.
bool too_many_with(std::set<NodeId>& nodes, const NodeId& node) {
  nodes.insert(node);
  return nodes.size() > kFaultyNodes;
}

Remedy regroup_or(Remedy drastic, bool is_due) {
  return is_due ? drastic : Remedy::kOnlyRegroup;
}

}  // namespace

FaultPolicy::FaultPolicy(const Claim& claim, NodeRef self, std::size_t cluster_size, Seconds now)
    : self_(std::move(self)),
      cluster_size_(cluster_size),
      inherited_suspects_(claim.entry.demand.suspects),
      spins_(claim.progress.spins),
      heard_another_at_(now) {
  for (const NodeRef& node : inherited_suspects_) excluded_.add_suspect(node, now);
  for (const NodeRef& node : claim.entry.demand.excluded) excluded_.add(node, now);
}

Remedy FaultPolicy::respond_to(const Finding& finding, const Gang& broken, std::size_t gangs_left,
                               Seconds now) {
  const std::optional<Manifest>& checkpoint = broken.assignment.resume_from;
  if (finding.cause == Finding::Cause::kRestore && checkpoint &&
      is_beyond_readers(checkpoint->id, finding.culprits)) {
    last_trouble_ = finding.message;
    return Remedy::kSetCheckpointAside;
  }
  for (const NodeRef& culprit : finding.culprits) exclude(culprit, now);
  failed_audits_ += std::ranges::any_of(broken.members, [](const GangMember& member) {
    return member.failure && member.failure->miscalculated;
  });
  switch (finding.cause) {
    case Finding::Cause::kSpinning:
      // A thread that spins cannot be ended, so each further try could cost the cluster a gang.
      spins_ += finding.culprits.size();
      return regroup_or(Remedy::kFailJob, spins_ > kFaultyNodes);
    case Finding::Cause::kDeterministic:
      return regroup_or(Remedy::kFailJob,
                        ++deterministic_failures_[broken.assignment.task] >= kAttempts);
    case Finding::Cause::kLost:
      return regroup_or(Remedy::kResign, seems_cut_off(finding.culprits, gangs_left, now));
    case Finding::Cause::kInput:
      missing_input_ = finding.missing_input;
      last_trouble_ = finding.message;
      break;
    case Finding::Cause::kOwn:
      rest_if_all_fail(finding.culprits.front(), now);
      [[fallthrough]];
    case Finding::Cause::kCutLinks:
      unexplained_failures_ = 0;
      last_trouble_ = finding.message;
      return regroup_or(Remedy::kResign, std::ranges::any_of(broken.members, [&](const auto& one) {
                          return one.borrowed.node == self_ && one.has_bad_link();
                        }));
    case Finding::Cause::kCheckpoint:
      return regroup_or(Remedy::kGiveUpCheckpoint,
                        checkpoint && ++failed_restores_[checkpoint->id] >= kAttempts);
    case Finding::Cause::kHoldersAway:
      last_trouble_ = finding.message;
      return regroup_or(Remedy::kSetCheckpointAside, checkpoint.has_value());
    case Finding::Cause::kRestore:
      last_trouble_ = finding.message;
      break;
    case Finding::Cause::kSum: {
      last_trouble_ = finding.message;
      const std::vector<std::uint64_t> tasks = broken.sums_out_of_reach();
      if (tasks.empty() ||
          !too_many_with(failed_fetchers_[tasks.front()], finding.culprits.front().id))
        break;
      failed_fetchers_.erase(tasks.front());
      return Remedy::kSetSumsAside;
    }
    case Finding::Cause::kGangBroken:
      // Forming the next gang shows a link that is cut outright. Any other fault is found by
      // leaving out each member in turn.
      if (++unexplained_failures_ <= kAttempts) break;
      last_trouble_ = finding.message;
      exclude(broken.members[unexplained_failures_ % broken.size()].borrowed.node, now);
  }
  return Remedy::kOnlyRegroup;
}

// Whether the fault is no longer put down to those that read. A job that needs every node may have
// the same member read the same capture each time, so the gangs are counted too.
bool FaultPolicy::is_beyond_readers(const CheckpointId& checkpoint,
                                    const std::vector<NodeRef>& readers) {
  FailedReads& failed = failed_reads_[checkpoint];
  for (const NodeRef& reader : readers) failed.readers.insert(reader.id);
  if (failed.readers.size() <= kFaultyNodes && ++failed.gangs <= kFaultyNodes + 1) return false;
  failed_reads_.erase(checkpoint);
  return true;
}

// A slow disk is a fault only if other nodes do better. So this stops when too many are slow, and a
// member that the job may be unable to do without is dropped only once.
bool FaultPolicy::should_drop_for_slow_disk(const NodeId& member, bool needed, Seconds now) {
  if (now - std::exchange(slow_disk_at_, now) > kFailureMemory) slow_disks_.clear();
  const bool repeat = slow_disks_.contains(member);
  return !too_many_with(slow_disks_, member) && !(repeat && needed);
}

void FaultPolicy::exclude_predecessor(const NodeRef& node, std::string cause, Seconds now) {
  exclude(node, now);
  last_trouble_ = std::move(cause);
}

// A job that rests forgets no suspect, or it could try the same few nodes for ever.
bool FaultPolicy::expire_backoffs(Seconds now) {
  const bool let_back = excluded_.expire(now);
  if (rests_ == 0) excluded_.forget(now);
  return let_back;
}

void FaultPolicy::note_report(const NodeRef& from, Seconds now) {
  if (from == self_) return;
  heard_another_at_ = now;
  lost_since_heard_.clear();
}

void FaultPolicy::note_step_done() {
  losing_members_since_.reset();
  last_trouble_.clear();
}

void FaultPolicy::note_work_saved() {
  if (trusts_audits()) failed_audits_ = 0;
  unexplained_failures_ = 0;
  links_left_ = 0;
  troubled_.clear();
  rests_ = 0;
  rest_until_ = {};
}

bool FaultPolicy::could_blame(std::size_t more_nodes) const {
  return troubled_.size() + more_nodes <= kFaultyNodes;
}

// If it has blamed more nodes than can be faulty, they are innocent. Unless predecessors have
// already taken the blame, or coordinator after coordinator would for the same two nodes.
std::vector<NodeRef> FaultPolicy::suspects_for_successor() const {
  std::vector<NodeRef> nodes = excluded_.suspects();
  std::erase(nodes, self_);
  const auto is_new = [&](const NodeRef& one) {
    return std::ranges::count(inherited_suspects_, one) == 0;
  };
  if (inherited_suspects_.size() < kFaultyNodes &&
      std::cmp_greater_equal(std::ranges::count_if(nodes, is_new), kFaultyNodes))
    std::erase_if(nodes, is_new);
  nodes.push_back(self_);
  return nodes;
}

bool FaultPolicy::may_regroup_on_a_guess() const {
  return unexplained_failures_ < kAttempts;
}

Seconds FaultPolicy::stall_limit() const {
  return backed_off(kStallLimit, unexplained_failures_);
}

void FaultPolicy::exclude(const NodeRef& node, Seconds now) {
  excluded_.add(node, now);
  // A wide gang would never be regrouped for one more node, so it waits longer for that.
  const bool is_large = cluster_size_ > kTimeoutScaling.from_nodes;
  replacement_due_ = now + (is_large ? kAbandonAfter : kRegroupTime);
}

// When node after node fails, the whole cluster lacks something, usually disk space. Trying all the
// other nodes would only keep them from the jobs whose end will make room.
void FaultPolicy::rest_if_all_fail(const NodeRef& troubled, Seconds now) {
  if (!too_many_with(troubled_, troubled.id) || resting(now)) return;
  rest_until_ = now + backed_off(kRestTime, rests_++);
}

// To a coordinator that is cut off, the other nodes seem to fail one after another. That is plain
// once too many are lost and no other node is heard. If it hears them but they cannot hear it, the
// only sign is that no gang advances for a long time.
bool FaultPolicy::seems_cut_off(const std::vector<NodeRef>& lost, std::size_t gangs_left,
                                Seconds now) {
  bool too_many = false;
  for (const NodeRef& node : lost) too_many = too_many_with(lost_since_heard_, node.id);
  const bool hears_nobody =
      too_many && now - heard_another_at_ >= kTimeoutScaling.stretch(kCallTimeout, cluster_size_);
  if (!losing_members_since_) losing_members_since_ = now;
  // Nodes that were lost to our predecessor too say little against us.
  const bool were_suspects = std::ranges::all_of(
      lost, [&](const NodeRef& node) { return std::ranges::count(inherited_suspects_, node) > 0; });
  const Seconds patience = were_suspects ? kFailureMemory : kAbandonAfter;
  const bool gets_nowhere = now - *losing_members_since_ >= patience && gangs_left == 0;
  return hears_nobody || gets_nowhere;
}

}  // namespace harrow::schedule
