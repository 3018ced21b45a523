#include "schedule/allocator/voters_hosts.h"

#include <algorithm>
#include <utility>

#include "schedule/rooms.h"
#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

// Not those that an ended job had, or that a job has just given back. The same round would lend
// them again, and so a new voter's host would pass from each job to the next.
std::set<NodeId> named_in(const Loans& loans, const Queue& queue, const Nodes& nodes) {
  std::set<NodeId> named;
  for (const auto& [id, loan] : loans) {
    if (!queue.contains(id)) continue;
    Applicant job{&id, &queue.at(id), loan};
    prune(job, nodes);
    if (job.loan.coordinator) named.insert(job.loan.coordinator->id);
    named.merge(job.loan.nodes_out());
  }
  return named;
}

// Every second node must do, which leaves room for those that the job excludes or that are full.
bool hold_with_ease(const Nodes& nodes, const JobShape& shape) {
  GangCapacity gang_capacity(shape);
  bool counts = false;
  for (const auto& [id, node] : nodes) {
    if (node.profile.draining || room_of(shape, node.profile.memory_cap) == 0) continue;
    if (std::exchange(counts, !counts)) gang_capacity.add(node.profile.memory_cap);
    if (gang_capacity.holds_job() && gang_capacity.nodes() >= shape.nodes_to_resume) return true;
  }
  return false;
}

}  // namespace

std::optional<Nodes> without_voters_hosts(const Nodes& nodes, const std::set<NodeId>& voters,
                                          const Queue& queue, const Loans& loans) {
  if (nodes.size() < kNodesToSpareVotersHosts) return std::nullopt;
  std::set<std::string_view> hosts;
  for (const NodeId& voter : voters) {
    if (const auto node = nodes.find(voter); node != nodes.end()) {
      hosts.insert(node->second.profile.host);
    }
  }
  const auto beside_voter = [&](const auto& entry) {
    return hosts.contains(entry.second.profile.host);
  };
  if (std::ranges::count_if(nodes, beside_voter) > kMostSparedForVoters * nodes.size()) {
    return std::nullopt;
  }
  const std::set<NodeId> named = named_in(loans, queue, nodes);
  Nodes rest = nodes;
  std::erase_if(rest,
                [&](const auto& one) { return beside_voter(one) && !named.contains(one.first); });
  for (const auto& [job, entry] : queue) {
    if (!hold_with_ease(rest, entry.shape)) return std::nullopt;
  }
  return rest;
}

}  // namespace harrow::schedule
