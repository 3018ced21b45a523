#include "schedule/allocator/past_suspects.h"

#include "schedule/allocator/capacity.h"
#include "schedule/tunables.h"

namespace harrow::schedule {

std::set<NodeRef> PastSuspects::look(const Queue& queue, const Loans& loans, const Nodes& nodes,
                                     Seconds now) {
  const auto note = [&](const NodeRef& node, const JobId& job) -> Failure& {
    return failures_[node].try_emplace(job, Failure{now}).first->second;
  };
  for (const auto& [job, entry] : queue) {
    for (const NodeRef& node : entry.demand.suspects) note(node, job);
  }
  for (const auto& [job, loan] : loans) {
    for (const auto& [node, successor] : loan.deposed) note(node, job).deposed = true;
  }

  std::multimap<Seconds, NodeRef, std::greater<>> by_latest_failure;
  for (auto& [node, of_jobs] : failures_) {
    std::erase_if(of_jobs, [&](const auto& one) {
      return !queue.contains(one.first) && now - one.second.seen_at > kFailureMemory;
    });
    if (!find_live(nodes, node)) of_jobs.clear();
    unsigned ended = 0;
    Failure all;
    for (const auto& [job, failure] : of_jobs) {
      if (queue.contains(job)) continue;  // It speaks for itself: see suspects.h.
      ++ended;
      all = {std::max(all.seen_at, failure.seen_at), all.deposed || failure.deposed};
    }
    if (all.deposed || ended >= kAttempts) by_latest_failure.emplace(all.seen_at, node);
  }
  std::erase_if(failures_, [](const auto& one) { return one.second.empty(); });

  std::set<NodeRef> suspects;
  for (const auto& [time, node] : by_latest_failure) {
    if (suspects.size() < kFaultyNodes) suspects.insert(node);
  }
  return suspects;
}

}  // namespace harrow::schedule
