#include "schedule/scheduler.h"

#include <algorithm>

#include "schedule/allocator/allocator.h"
#include "schedule/coordinator/shell/coordinators.h"
#include "schedule/member/member.h"

namespace harrow {

struct Scheduler::Roles {
  explicit Roles(NodeParts node_parts) : parts(std::move(node_parts)) {}

  const NodeParts parts;
  schedule::Member member{parts};
  schedule::Coordinators coordinators{parts};
  schedule::Allocator allocator{
      parts.ledger, {parts.ledger, schedule::kAllocatorRole, parts.self, parts.may_allocate}};
};

Scheduler::Scheduler(NodeParts parts) : roles_(std::make_unique<Roles>(std::move(parts))) {}

Scheduler::~Scheduler() = default;

// A gang is listed from its forming on, and its manifests are in the ledger no later than its
// removal from the list. So the list is read first.
bool checkpoint_is_needed(Ledger& ledger, const CheckpointId& checkpoint) {
  const auto gangs_in = [](const std::optional<Entry>& entry) {
    return decode_entry<std::vector<GangStatus>>(entry).value_or(std::vector<GangStatus>{});
  };
  const JobId& job = checkpoint.job;
  const auto entries = ledger.get_all({job_keys::epoch(job), job_keys::gangs(job)});
  const auto &epoch = entries[0], &listed = entries[1];
  if (!epoch) return false;
  if (schedule::coordinator_epoch_of(checkpoint.epoch).value == epoch->modified) {
    const std::vector<GangStatus> gangs = gangs_in(listed);
    const auto later = std::ranges::lower_bound(gangs, checkpoint.epoch, {}, &GangStatus::epoch);
    if (later == gangs.end() || later->epoch == checkpoint.epoch) return true;
  }
  const auto names_it = [&](const auto& slot) { return slot.second.id == checkpoint; };
  if (std::ranges::any_of(schedule::read_manifests(ledger, job), names_it)) return true;
  // A gang that is behind its newest checkpoint may still be reading the one before.
  const auto is_behind = [](const GangStatus& gang) {
    return gang.current_step + gang.current_within < gang.checkpoint_step + gang.checkpoint_within;
  };
  return std::ranges::any_of(gangs_in(ledger.get(job_keys::gangs(job))), is_behind);
}

}  // namespace harrow
