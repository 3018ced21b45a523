// The suspects that outlive their jobs. A node can keep its lease and yet fail every job, as over a
// link that drops large packets, and each short job would lose many seconds in finding that out.
//
// One job's suspicion may be a passing fault, or the other end of a link. So it takes those of two
// jobs, or that the allocator itself has had to depose the node as a coordinator. Each counts for
// kFailureMemory, which lets a mended node back.
//
// This is only in the allocator's memory. A successor learns it anew, at the cost of a job's delay.
#pragma once

#include "schedule/allocator/allocate.h"

namespace harrow::schedule {

class PastSuspects {
 public:
  // To be called in each round. Returns no more nodes than can be faulty, the latest to fail.
  std::set<NodeRef> look(const Queue& queue, const Loans& loans, const Nodes& nodes, Seconds now);

 private:
  struct Failure {
    Seconds seen_at{};
    bool deposed = false;
  };

  std::map<NodeRef, std::map<JobId, Failure>> failures_;
};

}  // namespace harrow::schedule
