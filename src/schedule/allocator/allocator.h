// The shell around allocate(): stands for the role, and while it holds it follows the queue and
// the live nodes, and writes the loans. It speaks to the ledger alone, so no cut between nodes can
// confuse it. A bad link to the ledger can hold up every job, so at a failure it steps aside.
#pragma once

#include <thread>

#include "ledger/roles/office.h"

namespace harrow::schedule {

inline constexpr char kAllocatorRole[] = "allocator";

class Allocator {
 public:
  // `office` is that of kAllocatorRole.
  Allocator(Ledger& ledger, Office office);

 private:
  void stand(std::stop_token stop);
  void serve(std::stop_token stop);

  Ledger& ledger_;
  Office office_;
  std::jthread thread_;
};

}  // namespace harrow::schedule
