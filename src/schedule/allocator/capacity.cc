#include "schedule/allocator/capacity.h"

#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

double at_once_on_host(const NodeProfile& one_of_its_nodes) {
  return std::max<double>(one_of_its_nodes.host_cores, 1) / std::max(one_of_its_nodes.threads, 1u);
}

std::size_t busy_limit_of_host(const NodeProfile& one_of_its_nodes, std::size_t hosts) {
  const double at_once = at_once_on_host(one_of_its_nodes), most = kLeastBusyPerHost;
  const double least =
      std::clamp((kThreadsPerCore + 1) * at_once, std::max(1.0, most / hosts), most);
  return static_cast<std::size_t>(std::max(least, kThreadsPerCore * at_once));
}

}  // namespace

Capacity::Capacity(const Nodes& nodes, const FullDisks& full, const Verdicts& verdicts,
                   const std::vector<Applicant>& jobs)
    : nodes_(nodes), verdicts_(verdicts) {
  std::map<std::string_view, std::size_t> on_host;
  for (const auto& [id, node] : nodes) on_host.try_emplace(node.profile.host);
  for (const auto& [id, node] : nodes) {
    by_cap_.push_back(&node);
    const std::size_t before = on_host[node.profile.host]++;
    if (before < busy_limit_of_host(node.profile, on_host.size())) ++busy_limit_;
    at_once_ += std::clamp(at_once_on_host(node.profile) - before, 0.0, 1.0);
    if (full.contains(id)) full_.insert(id);
    if (node.profile.disk_size > 0) least_disk_ = std::min(least_disk_, node.profile.disk_size);
  }
  if (2 * full_.size() > live()) full_.clear();
  for (const Applicant& job : jobs) work_ += job.demand().remaining_work;
  for (const auto& verdict : verdicts) {
    const auto is_failed = [&](const Applicant& job) {
      return job.excludes(verdict.first) ||
             (job.loan.on_trial && job.recovering() &&
              std::ranges::count(job.loan.nodes, verdict.first, &Borrowed::node) > 0);
    };
    if (verdict.second == Standing::kUnreachable || std::ranges::any_of(jobs, is_failed))
      failing_.insert(verdict.first);
  }
  std::ranges::stable_sort(by_cap_, std::greater(),
                           [](const LiveNode* node) { return node->profile.memory_cap; });
}

std::size_t Capacity::spares() const {
  return std::min(kFaultyNodes, (live() - full_disks()) / kNodesPerSpare);
}

std::size_t Capacity::spares_beside(const Applicant& job) const {
  const bool needs_them = job.need() + spares() + full_disks() + verdicts_.size() > usable_by(job);
  return job.interrupted() || job.quick() || needs_them ? 0 : spares();
}

// By this rule such jobs together want at most kCriticalCrowding threads for each core.
bool Capacity::is_on_critical_path(const Applicant& job) const {
  return kCriticalCrowding * job.most() <= at_once_ &&
         kCriticalCrowding * job.time_on(job.most()) >= work_ / at_once_;
}

bool Capacity::waits_for_processors(const Applicant& job) const {
  return !job.demand().started && !job.quick() && !is_on_critical_path(job);
}

std::size_t Capacity::doubt(const Applicant& job, const NodeRef& node) const {
  const std::vector<NodeRef>& own = job.demand().suspects;
  const auto place = std::ranges::find(own, node);
  if (place == own.end()) return 2 * verdicts_.count(node);
  // So few accusations are all heard, and one without a verdict has been refuted since.
  if (own.size() <= kFaultyNodes && !verdicts_.contains(node)) return 1;
  return place - own.begin() + 3;
}

std::size_t Capacity::with_memory_for(const Applicant& job) const {
  const auto has_room = [&](const LiveNode* node) {
    return room_of(job.entry->shape, node->profile.memory_cap) > 0;
  };
  return std::ranges::partition_point(by_cap_, has_room) - by_cap_.begin();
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

template <typename Counts>
bool Capacity::fits_on(const Applicant& job, Counts counts) const {
  GangCapacity gang(job.entry->shape);
  return std::ranges::any_of(by_cap_, [&](const LiveNode* node) {
    if (job.can_use(*node) && counts(*node)) gang.add(node->profile.memory_cap);
    return job.is_served_by(gang);
  });
}

bool Capacity::needs_full_nodes(const Applicant& job) const {
  return !full_.empty() &&
         !fits_on(job, [&](const LiveNode& node) { return !is_full(node.profile.id); });
}

bool Capacity::needs_suspects(const Applicant& job) const {
  if (verdicts_.empty() && job.demand().suspects.empty()) return false;
  return !fits_on(job, [&](const LiveNode& node) {
    return doubt(job, ref_of(node)) == 0 && (job.takes_full_nodes || !is_full(node.profile.id));
  });
}

double Capacity::fraction_held(const Applicant& job) const {
  GangCapacity all(job.entry->shape);
  for (const LiveNode* node : by_cap_) {
    if (job.can_use(*node)) all.add(node->profile.memory_cap);
  }
  return all.fraction();
}

std::size_t Capacity::enough_for(const Applicant& job) const {
  const std::vector<Borrowed> own = job.in_order_of_keeping();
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
