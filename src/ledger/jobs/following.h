// What the ledger holds so that a job can follow its cluster, when nodes leave or come.
// See docs/scheduling.md#when-the-cluster-changes.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "base/ids.h"
#include "base/units.h"

namespace harrow {

// Of the live nodes that are not being drained.
struct ClusterSize {
  Rank nodes = 0;
  Bytes memory = 0;  // Their caps together.

  bool operator==(const ClusterSize&) const = default;
};

// Enough to plan for a cluster that is no longer there.
struct FormerCluster {
  std::map<Bytes, Rank> nodes_by_cap;
  unsigned threads = 1;

  bool operator==(const FormerCluster&) const = default;
};

// Of a job's present plan.
struct Following {
  Rank planned_for = 0;     // So many nodes lived.
  bool keeps_work = false;  // Another layout of it can take over its checkpoints and sums.

  bool operator==(const Following&) const = default;
};

// What has come of a job's requests for a plan that suits its cluster. No request is repeated
// unless its answer could differ.
struct FollowingHistory {
  // The memory of the cluster for which each was last answered, since the job last had nodes.
  Bytes asked_to_go_on = 0;
  Bytes asked_to_begin = 0;
  Rank asked_to_grow = 0;           // No faster plan was found for so many nodes.
  std::uint32_t stops_to_grow = 0;  // Each doubles the wait before the next.
  std::string outlook;              // For the status of a job that does not fit: what it will do.
  std::string began_again;          // For any other status, if it has had to.

  bool operator==(const FollowingHistory&) const = default;
};

}  // namespace harrow
