// A job that needs nearly all nodes may have a second, slower plan for fewer. The allocator has it
// begin again with that one if the nodes stay away.
//
// That gives up the job's saved work, and the nodes may yet return. So it first waits for as long
// as the slower plan would take, and at least for kLeastWaitForNodes.
#pragma once

#include "ledger/ledger.h"
#include "schedule/allocator/allocate.h"

namespace harrow::schedule {

// Time for a host to boot.
inline constexpr Seconds kLeastWaitForNodes{300};

class SmallerPlans {
 public:
  // In each of the allocator's rounds. Throws Unavailable.
  void look(Ledger& ledger, const Queue& queue, const Loans& loans, const Nodes& nodes,
            Seconds now);

 private:
  struct Wait {
    Seconds since{};
    Seconds next_look{};
  };

  std::map<JobId, Wait> waits_;  // Of the jobs that the live nodes cannot hold.
};

}  // namespace harrow::schedule
