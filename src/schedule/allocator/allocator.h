// The shell around allocate(): stands for the role, and while it holds it follows the queue and
// the live nodes, and writes the loans. Its loans rest on the ledger alone, so no cut between nodes
// can confuse it. It also answers for the queue of submissions. A bad link to the ledger can hold
// up every job, so at a failure it steps aside.
#pragma once

#include <mutex>
#include <thread>

#include "ledger/roles/office.h"
#include "schedule/allocator/submission_queue.h"

namespace harrow::schedule {

inline constexpr char kAllocatorRole[] = "allocator";

class Allocator {
 public:
  // `office` is that of kAllocatorRole.
  Allocator(
      Ledger& ledger, Office office, DiskUse disk_used = [] { return UINT64_MAX; });

  // For any thread. Throws Unavailable unless this node is in office.
  PlanningTurns answer(const AskForPlanners& request);

 private:
  void stand(std::stop_token stop);
  void serve(std::stop_token stop);
  std::set<NodeId> wanted_for_planning();
  Planners planning_large_jobs();

  Ledger& ledger_;
  Office office_;
  const DiskUse disk_used_;
  std::mutex mutex_;
  std::optional<SubmissionQueue> submissions_;  // While it is in office. Under the mutex.
  std::jthread thread_;
};

}  // namespace harrow::schedule
