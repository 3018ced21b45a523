// The nodes that are in no loan, in the order in which to lend them.
#pragma once

#include <vector>

#include "schedule/allocator/allocate.h"
#include "schedule/allocator/applicant.h"

namespace harrow::schedule {

class IdleNodes {
 public:
  IdleNodes(const Nodes& nodes, const FullDisks& full, const std::vector<Applicant>& jobs,
            const NodeId& allocator);

  // Removes up to `count` that the job can use.
  std::vector<Borrowed> take(const Applicant& job, std::size_t count);

 private:
  const FullDisks& full_;
  std::vector<const LiveNode*> nodes_;
};

}  // namespace harrow::schedule
