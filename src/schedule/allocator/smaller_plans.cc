#include "schedule/allocator/smaller_plans.h"

#include <spdlog/spdlog.h>

#include "ledger/jobs/keys.h"
#include "ledger/jobs/lifecycle.h"
#include "schedule/rooms.h"

namespace harrow::schedule {
namespace {

constexpr Seconds kLookInterval = kLeastWaitForNodes / 30;

bool can_hold(const Nodes& nodes, const JobShape& shape) {
  GangCapacity all(shape);
  for (const auto& [id, node] : nodes) {
    if (!node.profile.draining) all.add(node.profile.memory_cap);
  }
  return all.holds_job();
}

// Returns whether the job has such a plan, and the nodes could hold it.
bool fall_back_if_due(Ledger& ledger, const JobId& job, const JobShape& first, const Nodes& nodes,
                      Seconds waited) {
  const std::vector keys{job_keys::fallback(job), job_keys::progress(job)};
  const Reads reads = ledger.get_all(keys);
  const auto fallback = decode_entry<Fallback>(reads[0]);
  if (!fallback || !fallback->for_fewer_nodes || !can_hold(nodes, fallback->record.shape))
    return false;
  const JobShape& second = fallback->record.shape;
  const Seconds time = fallback->record.predicted_time.value_or(second.work / second.min_nodes);
  if (waited < std::max(time, kLeastWaitForNodes)) return true;

  const auto progress = decode_entry<Progress>(reads[1]).value_or(Progress());
  Transaction change = falling_back(*fallback);
  change.conditions = {unchanged(keys[0], reads[0]), unchanged(keys[1], reads[1])};
  change.puts.push_back(
      {keys[1], encode(carried_over(progress, first.with_further_runs(progress.further_runs.size()),
                                    second))});
  if (!ledger.commit_or_throw(change).committed()) return true;
  spdlog::warn("job {}: it has lacked nodes for {:.0f} s, so it begins again with a plan for {}",
               job, waited.count(), format_count(second.min_nodes, "node"));
  return true;
}

}  // namespace

void SmallerPlans::look(Ledger& ledger, const Queue& queue, const Loans& loans, const Nodes& nodes,
                        Seconds now) {
  std::map<JobId, Wait> waits;
  for (const auto& [job, loan] : loans) {
    if (!loan.paused || !queue.contains(job)) continue;
    const QueueEntry& entry = queue.at(job);
    // One that only adds up its sums needs no gang.
    if (entry.demand.wanted < entry.shape.min_nodes || can_hold(nodes, entry.shape)) continue;
    waits[job] = waits_.contains(job) ? waits_.at(job) : Wait{now, now + kLookInterval};
  }
  waits_ = std::move(waits);
  for (auto& [job, wait] : waits_) {
    if (now < wait.next_look) continue;
    wait.next_look = now + kLookInterval;
    if (!fall_back_if_due(ledger, job, queue.at(job).shape, nodes, now - wait.since))
      wait.since = now;
  }
}

}  // namespace harrow::schedule
