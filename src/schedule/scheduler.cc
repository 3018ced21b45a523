#include "schedule/scheduler.h"

#include <algorithm>

#include "schedule/allocator/allocator.h"
#include "schedule/coordinator/shell/coordinators.h"
#include "wire/call.h"

namespace harrow {
namespace {

std::vector<GangStatus> gangs_in(const std::optional<Entry>& entry) {
  return decode_entry<std::vector<GangStatus>>(entry).value_or(std::vector<GangStatus>{});
}

}  // namespace

struct Scheduler::Roles {
  explicit Roles(NodeParts node_parts) : parts(std::move(node_parts)) {
    serve<schedule::AskForPlanners>(parts.server, Lane::kQuick, [this](const auto& request) {
      return allocator.answer(request);
    });
  }

  const NodeParts parts;
  schedule::Coordinators coordinators{parts};
  schedule::Allocator allocator{
      parts.ledger,

      {parts.ledger, schedule::kAllocatorRole, parts.self, parts.may_allocate},
      [this] {
        const Bytes size = parts.self().value_or(LiveNode{}).profile.disk_size;
        return size - std::min(size, parts.disk.available());
      }};
};

Scheduler::Scheduler(NodeParts parts) : roles_(std::make_unique<Roles>(std::move(parts))) {}

Scheduler::~Scheduler() = default;

// A gang is listed from its forming on, and its manifests are in the ledger no later than its
// removal from the list. So the list is read first.
bool checkpoint_is_needed(Ledger& ledger, const CheckpointId& checkpoint) {
  const JobId& job = checkpoint.job;
  const auto entries =
      ledger.get_all({job_keys::epoch(job), job_keys::gangs(job), job_keys::accepting(job)});
  const auto &epoch = entries[0], &listed = entries[1], &being_restored = entries[2];
  if (!epoch) return being_restored.has_value();
  if (schedule::coordinator_epoch_of(checkpoint.epoch).value == epoch->modified) {
    const std::vector<GangStatus> gangs = gangs_in(listed);
    const auto later = std::ranges::lower_bound(gangs, checkpoint.epoch, {}, &GangStatus::epoch);
    if (later == gangs.end() || later->epoch == checkpoint.epoch) return true;
  }
  const auto names_it = [&](const auto& slot) { return slot.second.id == checkpoint; };
  if (std::ranges::any_of(schedule::read_manifests(ledger, job), names_it)) return true;
  const auto progress = decode_entry<Progress>(ledger.get(job_keys::progress(job)));
  return progress && progress->being_read.contains({checkpoint.epoch, checkpoint.number});
}

// A coordinator that has died leaves its gangs listed, and a paused job gets no successor.
bool checkpoint_is_on_its_way(Ledger& ledger, const CheckpointId& checkpoint) {
  const JobId& job = checkpoint.job;
  const auto entries = ledger.get_all(
      {job_keys::epoch(job), job_keys::loan(job), job_keys::progress(job), job_keys::gangs(job)});
  const auto &epoch = entries[0], &loan = entries[1], &progress = entries[2], &listed = entries[3];
  if (!epoch || schedule::coordinator_epoch_of(checkpoint.epoch).value != epoch->modified) {
    return false;
  }
  const auto is_saving_it = [&](const GangStatus& gang) {
    return gang.epoch == checkpoint.epoch && gang.checkpoints < checkpoint.number;
  };
  if (checkpoint.epoch <= decode_entry<Progress>(progress).value_or(Progress{}).newest_gang &&
      std::ranges::none_of(gangs_in(listed), is_saving_it)) {
    return false;
  }
  if (decode_entry<Loan>(loan).value_or(Loan{}).coordinator) return true;
  // It may only be paused. So its epoch is ended, as a successor would end it.
  const Transaction fence{
      .conditions = {unchanged(epoch->key, epoch), unchanged(job_keys::loan(job), loan)},
      .puts = {{epoch->key, ""}}};
  return !ledger.commit(fence).committed();
}

}  // namespace harrow
