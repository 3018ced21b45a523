#include "schedule/allocator/capacity.h"

#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

double at_once_on_host(const NodeProfile& one_of_its_nodes) {
  return std::max<double>(one_of_its_nodes.host_cores, 1) / std::max(one_of_its_nodes.threads, 1u);
}

std::size_t busy_limit_of_host(const NodeProfile& one_of_its_nodes) {
  const double filling_cores = kThreadsPerCore * at_once_on_host(one_of_its_nodes);
  return std::max(kLeastBusyPerHost, static_cast<std::size_t>(filling_cores));
}

std::size_t spares_among(std::size_t nodes) {
  return std::min(kFaultyNodes, nodes / kNodesPerSpare);
}

}  // namespace

Capacity::Capacity(const Nodes& nodes, const FullDisks& full, const std::vector<Applicant>& jobs)
    : nodes_(nodes), full_disks_(full) {
  std::map<std::string_view, std::size_t> on_host;
  for (const auto& [id, node] : nodes) {
    by_cap_.push_back(&node);
    const std::size_t before = on_host[node.profile.host]++;
    if (before < busy_limit_of_host(node.profile)) ++busy_limit_;
    at_once_ += std::clamp(at_once_on_host(node.profile) - before, 0.0, 1.0);
    full_ += full.contains(id);
    if (node.profile.disk_size > 0) least_disk_ = std::min(least_disk_, node.profile.disk_size);
  }
  std::set<NodeRef> suspects;
  for (const Applicant& job : jobs) {
    work_ += job.demand().remaining_work;
    suspects.insert(job.demand().excluded.begin(), job.demand().excluded.end());
    suspects.insert(job.demand().suspects.begin(), job.demand().suspects.end());
  }
  for (const Applicant& job : jobs) {
    for (const Borrowed& one : job.loan.nodes) {
      if (suspects.contains(one.node)) lent_suspects_.insert(one.node.id);
    }
  }
  std::ranges::stable_sort(by_cap_, std::greater(),
                           [](const LiveNode* node) { return node->profile.memory_cap; });
  if (most_are_full()) return;
  set_aside_ = full_;
  for (const Applicant& job : jobs) {
    for (const Borrowed& borrowed : job.loan.nodes) set_aside_ -= full.contains(borrowed.node.id);
  }
}

std::size_t Capacity::busy_limit_for(const Applicant& job) const {
  const bool exempt = job.demand().started || job.demand().remaining_work < kSmallWork;
  return exempt || job.favoured || is_on_critical_path(job) ? live() : busy_limit_;
}

// By this rule such jobs together want at most kCriticalCrowding threads for each core.
bool Capacity::is_on_critical_path(const Applicant& job) const {
  return kCriticalCrowding * job.most() <= at_once_ &&
         kCriticalCrowding * job.time_on(job.most()) >= work_ / at_once_;
}

std::size_t Capacity::open_to(const Applicant& job) const {
  const std::size_t open =
      live() - (job.takes_full_nodes ? 0 : set_aside_) - idle_but_shunned_by(job).size();
  const std::size_t spares = spares_among(open);
  return job.interrupted() || job.need() + spares > open ? open : open - spares;
}

std::size_t Capacity::kept_idle(const std::vector<Applicant>& jobs) const {
  const auto admitted = [](const Applicant& job) { return job.target > 0; };
  return std::ranges::count_if(jobs, admitted) > 1 ? spares_among(live() - set_aside_) : 0;
}

std::size_t Capacity::with_memory_for(const Applicant& job) const {
  const auto has_room = [&](const LiveNode* node) {
    return room_of(job.entry->shape, node->profile.memory_cap) > 0;
  };
  return std::ranges::partition_point(by_cap_, has_room) - by_cap_.begin();
}

bool Capacity::would_serve(const Applicant& job, const NodeRef& node) const {
  const LiveNode* live = find_live(nodes_, node);
  return live && job.can_use(*live) && !job.shuns(node);
}

std::size_t Capacity::usable_by(const Applicant& job) const {
  if (disks_matter_to(job)) {
    return std::ranges::count_if(by_cap_, [&](const LiveNode* node) { return job.can_use(*node); });
  }
  const auto has_memory = [&](const NodeRef& excluded) {
    const LiveNode* node = find_live(nodes_, excluded);
    return node && room_of(job.entry->shape, node->profile.memory_cap) > 0;
  };
  return with_memory_for(job) - std::ranges::count_if(job.demand().excluded, has_memory);
}

bool Capacity::has_room_beside(const Applicant& job, const std::set<NodeId>& taken) const {
  GangCapacity others(job.entry->shape);
  for (const LiveNode* node : by_cap_) {
    if (job.can_use(*node) && !taken.contains(node->profile.id)) {
      others.add(node->profile.memory_cap);
    }
    if (job.is_served_by(others)) return true;
  }
  return false;
}

bool Capacity::needs_full_nodes(const Applicant& job) const {
  return most_are_full() || !has_room_beside(job, full_disks_);
}

bool Capacity::needs_suspects(const Applicant& job) const {
  const std::vector<NodeRef> suspects = job.all_suspects();
  if (suspects.empty()) return false;
  std::set<NodeId> others = job.takes_full_nodes ? FullDisks{} : full_disks_;
  for (const NodeRef& suspect : suspects) {
    if (find_live(nodes_, suspect)) others.insert(suspect.id);
  }
  return !has_room_beside(job, others);
}

std::set<NodeId> Capacity::idle_but_shunned_by(const Applicant& job) const {
  std::set<NodeId> shunned;
  for (const auto* listed :
       {&job.demand().excluded, &job.demand().suspects, &job.suspects_of_others}) {
    for (const NodeRef& node : *listed) {
      if (!job.shuns(node) || !find_live(nodes_, node) || lent_suspects_.contains(node.id))
        continue;
      if (job.takes_full_nodes || !full_disks_.contains(node.id)) shunned.insert(node.id);
    }
  }
  return shunned;
}

std::set<NodeId> Capacity::shunned_by_waiting(const std::vector<Applicant>& jobs) const {
  std::set<NodeId> shunned;
  for (const Applicant& job : jobs) {
    if (job.running() || job.stranded()) continue;
    std::set<NodeId> its = idle_but_shunned_by(job);
    if (its.size() <= kFaultyNodes) shunned.merge(its);
  }
  return shunned;
}

double Capacity::fraction_held(const Applicant& job) const {
  GangCapacity all(job.entry->shape);
  for (const LiveNode* node : by_cap_) {
    if (job.can_use(*node)) all.add(node->profile.memory_cap);
  }
  return all.fraction();
}

std::size_t Capacity::enough_for(const Applicant& job, const std::vector<Borrowed>& own) const {
  if (const std::size_t enough = gang_from(job.entry->shape, own, 1)) return enough;
  GangCapacity gang_capacity(job.entry->shape, own);
  std::set<NodeId> counted;
  for (const Borrowed& one : own) counted.insert(one.node.id);
  for (auto node = by_cap_.begin(); node != by_cap_.end() && !gang_capacity.holds_job(); ++node) {
    const NodeProfile& profile = (*node)->profile;
    if (job.can_use(**node) && !counted.contains(profile.id)) gang_capacity.add(profile.memory_cap);
  }
  return gang_capacity.nodes() + !gang_capacity.holds_job();
}

const LiveNode* find_live(const Nodes& nodes, const NodeRef& node) {
  const auto found = nodes.find(node.id);
  const bool live = found != nodes.end() && found->second.incarnation == node.incarnation;
  return live ? &found->second : nullptr;
}

}  // namespace harrow::schedule
