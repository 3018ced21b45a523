// The nodes that are in no loan, in the order in which to lend them.
#pragma once

#include <functional>
#include <vector>

#include "schedule/allocator/allocate.h"
#include "schedule/allocator/applicant.h"

namespace harrow::schedule {

class IdleNodes {
 public:
  IdleNodes(const Nodes& nodes, const FullDisks& full, const std::vector<Applicant>& jobs,
            const NodeId& allocator);

  std::size_t size() const { return nodes_.size(); }

  // Removes up to `count` that the job can use, for growing. None is another job's suspect.
  std::vector<Borrowed> take(const Applicant& job, std::size_t count);
  // Removes as many as serve the job together with its own; or all that it can use, if too few.
  std::vector<Borrowed> take_enough(const Applicant& job);
  // These stay idle.
  void withhold(const std::set<NodeId>& nodes);

 private:
  using Satisfied = std::function<bool(const std::vector<Borrowed>& taken)>;
  enum class Suspects { kLast, kOwnLast, kNone };
  std::vector<Borrowed> take_until(const Applicant& job, Suspects suspects,
                                   const Satisfied& satisfied);

  const FullDisks& full_;
  std::vector<const LiveNode*> nodes_;
};

}  // namespace harrow::schedule
