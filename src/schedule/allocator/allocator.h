// The shell around allocate(): stands for the role, and while it holds it follows the queue and
// the live nodes, and writes the loans. It speaks to the ledger alone, so no cut between nodes can
// confuse it.
#pragma once

#include <thread>

#include "ledger/election.h"
#include "schedule/node_parts.h"

namespace harrow::schedule {

inline constexpr char kAllocatorRole[] = "allocator";

class Allocator {
 public:
  explicit Allocator(const NodeParts& parts);

 private:
  void stand(std::stop_token stop);
  void serve(const Tenure& tenure, std::stop_token stop);
  bool holds(const Tenure& tenure) const;

  const NodeParts& parts_;
  std::jthread thread_;
};

}  // namespace harrow::schedule
