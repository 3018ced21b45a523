// What the live nodes amount to, whoever holds them.
//
// A node whose disk is full is *set aside* once it is idle, and lent only to a job that cannot do
// without it. Such a job may still get by, if it has little to write, and its end makes room. But
// if most disks are full the want is the cluster's, and none is set aside.
#pragma once

#include <vector>

#include "schedule/allocator/allocate.h"
#include "schedule/allocator/applicant.h"

namespace harrow::schedule {

class Capacity {
 public:
  Capacity(const Nodes& nodes, const FullDisks& full, const std::vector<Applicant>& jobs);

  std::size_t live() const { return allowances_.size(); }

  std::size_t set_aside() const { return set_aside_; }

  // How many nodes keep all processors busy: fewer than `live` where many nodes share a host.
  std::size_t busy_limit() const { return busy_limit_; }

  std::size_t with_memory_for(const Applicant& job) const;
  std::size_t usable_by(const Applicant& job) const;
  bool needs_full_nodes(const Applicant& job) const;

 private:
  bool most_are_full() const { return 2 * full_.size() > live(); }

  const Nodes& nodes_;
  std::vector<Bytes> allowances_;  // Sorted.
  std::size_t busy_limit_ = 0;
  std::vector<const LiveNode*> full_;
  std::size_t set_aside_ = 0;
};

// Null if this incarnation is over.
const LiveNode* find_live(const Nodes& nodes, const NodeRef& node);

}  // namespace harrow::schedule
