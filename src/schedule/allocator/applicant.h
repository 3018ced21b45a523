// A job, while the allocator decides about it.
#pragma once

#include <algorithm>

#include "ledger/jobs/records.h"
#include "plan/memory_bound.h"

namespace harrow::schedule {

struct Applicant {
  const JobId* id = nullptr;
  const QueueEntry* entry = nullptr;
  Loan loan;
  std::size_t target = 0;         // The nodes that it should have; 0 if it is not admitted.
  bool takes_full_nodes = false;  // It cannot do without those whose disks are full.

  const Demand& demand() const { return entry->demand; }

  // The fewest nodes that are of any use to it. Adding up its sums takes one.
  std::size_t need() const { return std::clamp<Rank>(demand().wanted, 1, entry->shape.min_nodes); }
  std::size_t most() const { return std::max<std::size_t>(demand().wanted, need()); }
  std::size_t held() const { return loan.nodes.size(); }
  bool running() const { return held() >= need() && !demand().resting; }

  Seconds time_on(std::size_t nodes) const { return demand().remaining_work / nodes; }

  bool shuns(const NodeRef& node) const {
    return std::ranges::find(demand().shunned, node) != demand().shunned.end();
  }

  bool can_use(const LiveNode& node) const {
    return gang_allowance(node.profile.memory_cap) >= entry->shape.member_bytes &&
           !shuns(ref_of(node));
  }
};

}  // namespace harrow::schedule
