#include "schedule/allocator/idle_nodes.h"

#include <algorithm>
#include <set>
#include <tuple>

namespace harrow::schedule {

IdleNodes::IdleNodes(const Nodes& nodes, const FullDisks& full, const std::vector<Applicant>& jobs,
                     const NodeId& allocator)
    : full_(full) {
  std::set<std::string_view> lent;
  std::set<NodeRef> excluded;
  for (const Applicant& job : jobs) {
    for (const Borrowed& borrowed : job.loan.nodes) lent.insert(borrowed.node.id.value);
    for (const NodeRef& recalled : job.loan.recalled) lent.insert(recalled.id.value);
    excluded.insert(job.demand().excluded.begin(), job.demand().excluded.end());
    excluded.insert(job.demand().suspects.begin(), job.demand().suspects.end());
  }
  std::map<std::string_view, double> threads_on_host;
  std::map<std::string_view, std::size_t> idle_in_rack;
  std::vector<const LiveNode*> idle;
  for (const auto& [id, node] : nodes) {
    if (lent.contains(id.value)) {
      threads_on_host[node.profile.host] += node.profile.threads;
    } else {
      ++idle_in_rack[node.profile.rack];
      idle.push_back(&node);
    }
  }
  // Nodes that are equally good go rack by rack, the emptiest first, so that a gang spans few.
  std::ranges::stable_sort(idle, std::greater(), [&](const LiveNode* node) {
    return std::pair(idle_in_rack[node->profile.rack], std::string_view(node->profile.rack));
  });

  // Last come nodes with full disks; before them those that failed some job, the allocator's, those
  // on crowded hosts, and those with much memory.
  std::multimap<std::tuple<bool, bool, bool, double, Bytes>, const LiveNode*> ranked;
  for (const LiveNode* node : idle) {
    const NodeProfile& profile = node->profile;
    const NodeId& id = profile.id;
    const double threads = threads_on_host[profile.host] += profile.threads;
    const double crowding = threads / std::max(profile.host_cores, 1u);
    ranked.emplace(std::tuple(full.contains(id), excluded.contains(ref_of(*node)), id == allocator,
                              crowding, profile.memory_cap),
                   node);
  }
  for (const auto& [rank, node] : ranked) nodes_.push_back(node);
}

void IdleNodes::withhold(const std::set<NodeId>& nodes) {
  std::erase_if(nodes_, [&](const LiveNode* node) { return nodes.contains(node->profile.id); });
}

std::vector<Borrowed> IdleNodes::take(const Applicant& job, std::size_t count) {
  return take_until(job, Suspects::kOwnLast,
                    [&](const auto& taken) { return taken.size() == count; });
}

std::vector<Borrowed> IdleNodes::take_enough(const Applicant& job) {
  GangCapacity gang_capacity(job.entry->shape, job.loan.nodes);
  const Suspects suspects = job.takes_suspects ? Suspects::kLast : Suspects::kNone;
  return take_until(job, suspects, [&](const auto& taken) {
    if (!taken.empty()) gang_capacity.add(taken.back().memory_cap);
    return job.is_served_by(gang_capacity);
  });
}

// Asks at the start and after each node. Those too small for an equal part of a gang come late, and
// after them those whose disks could not add up the job's sums. Last come its suspects, the latest
// to fail it last, so that every node is tried before any is tried again.
std::vector<Borrowed> IdleNodes::take_until(const Applicant& job, Suspects suspects,
                                            const Satisfied& satisfied) {
  const JobShape& shape = job.entry->shape;
  std::vector<Borrowed> taken;
  bool done = satisfied(taken);
  const auto take_those = [&](const auto& wanted) {
    if (done) return;
    std::erase_if(nodes_, [&](const LiveNode* node) {
      const NodeProfile& profile = node->profile;
      if (done || !wanted(*node) || !job.can_use(*node)) return false;
      if (full_.contains(profile.id) && !job.takes_full_nodes) return false;
      taken.push_back(
          {ref_of(*node), profile.host, profile.address, profile.memory_cap, profile.rack});
      done = satisfied(taken);
      return true;
    });
  };
  const Bytes ample_disk = (shape.runs > 1 ? 3 : 2) * shape.result_bytes + shape.sum_bytes;
  for (const bool ample : {true, false}) {
    for (const bool even_room : {true, false}) {
      take_those([&](const LiveNode& node) {
        return has_disk(node.profile, ample_disk) == ample &&
               has_even_room(shape, node.profile.memory_cap, shape.gang_size) == even_room &&
               !job.suspects(ref_of(node));
      });
    }
  }
  if (suspects == Suspects::kNone) return taken;
  const bool all = suspects == Suspects::kLast;
  for (const NodeRef& suspect : all ? job.all_suspects() : job.demand().suspects) {
    take_those([&](const LiveNode& node) { return ref_of(node) == suspect; });
  }
  return taken;
}

}  // namespace harrow::schedule
