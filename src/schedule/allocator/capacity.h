// What the live nodes amount to, whoever holds them.
#pragma once

#include <vector>

#include "schedule/allocator/allocate.h"
#include "schedule/allocator/applicant.h"

namespace harrow::schedule {

class Capacity {
 public:
  explicit Capacity(const Nodes& nodes);

  std::size_t live() const { return allowances_.size(); }

  // How many nodes keep all processors busy: fewer than `live` where many nodes share a host.
  std::size_t busy_limit() const { return busy_limit_; }

  std::size_t with_memory_for(const Applicant& job) const;
  std::size_t usable_by(const Applicant& job) const;

 private:
  const Nodes& nodes_;
  std::vector<Bytes> allowances_;  // Sorted.
  std::size_t busy_limit_ = 0;
};

// Null if this incarnation is over.
const LiveNode* find_live(const Nodes& nodes, const NodeRef& node);

}  // namespace harrow::schedule
