// The shell around allocate(): stands for the role, and while it holds it follows the queue and
// the live nodes, and writes the loans. Its loans rest on the ledger alone, so no cut between nodes
// can confuse it. It also answers for the queue of submissions. A bad link to the ledger can hold
// up every job, so at a failure it steps aside.
#pragma once

#include <mutex>
#include <thread>

#include "ledger/roles/office.h"
#include "schedule/allocator/submission_queue.h"
#include "wire/http_server.h"

namespace harrow::schedule {

inline constexpr char kAllocatorRole[] = "allocator";

class Allocator {
 public:
  // `office` is that of kAllocatorRole. Adds its route, so before server.start().
  Allocator(Ledger& ledger, HttpServer& server, Office office);

 private:
  void stand(std::stop_token stop);
  void serve(std::stop_token stop);
  std::set<NodeId> wanted_for_planning();

  Ledger& ledger_;
  Office office_;
  std::mutex mutex_;
  std::optional<SubmissionQueue> submissions_;  // While it is in office. Under the mutex.
  std::jthread thread_;
};

}  // namespace harrow::schedule
