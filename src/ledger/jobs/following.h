// What the ledger holds so that a job can follow its cluster, when nodes leave or come.
// See docs/scheduling.md#when-the-cluster-changes.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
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
  static constexpr std::size_t kFirstFields = 2;

  Rank planned_for = 0;  // So many nodes lived.
  // Another layout of it can take over its checkpoints and sums, and it has no `gang_size`. So it
  // keeps narrow checkpoints for that, and takes new nodes.
  bool keeps_work = false;
  // The ledger adds it to the numbers of its tasks and checkpoints, so that they lie beside those
  // of the job's other plans.
  std::uint64_t key_offset = 0;

  bool operator==(const Following&) const = default;
};

inline std::uint64_t key_offset_of(const std::optional<Following>& following) {
  return following ? following->key_offset : 0;
}

// What has come of a job's requests for a plan that suits its cluster.
struct FollowingHistory {
  static constexpr std::size_t kFirstFields = 6;

  Bytes unused = 0, unused_too = 0;  // Stored fields stay in their places.
  Rank asked_to_grow = 0;            // No faster plan was found for so many nodes.
  std::uint32_t stops_to_grow = 0;   // Each doubles the wait before the next.
  std::string outlook;               // For the status of a job that does not fit: what it will do.
  std::string unused_text;
  // No plan was found for this cluster, so often since the job last had nodes.
  ClusterSize refused_for;
  std::uint32_t refusals = 0;
  // Clients go on counting the slices and steps of the plan that the job had before it followed its
  // cluster. That had so many slices, unless this is 0, and so many steps for each of the present.
  std::uint64_t slices_counted = 0;
  double step_weight = 1;

  bool operator==(const FollowingHistory&) const = default;
};

}  // namespace harrow
