#include "schedule/allocator/applicant.h"

#include <set>

#include "plan/tunables.h"
#include "schedule/sort_by_key.h"
#include "schedule/tunables.h"

namespace harrow::schedule {

Seconds restart_time(const JobShape& shape) {
  return kRegroupTime + 2 * std::max(Seconds{0}, shape.resume_time - kFailureNoticeTime);
}

bool Applicant::long_preempted() const {
  return preempted() && now - loan.stopped_at >= kResumePatience;
}

bool Applicant::fails_for_good() const {
  return loan.recovering_since && loan.stopped_at - *loan.recovering_since > kPromisedResumeTime;
}

bool Applicant::due_to_try_suspects(std::span<const Applicant> jobs) const {
  if (now <= due || loan.running_since) return false;
  if (loan.stopped_at == WallTime{}) return true;
  const WallTime waits_since = std::min(loan.stopped_at, loan.recovering_since.value_or(now));
  if (!fails_for_good()) return now - waits_since >= kResumePatience;
  WallTime tried_at = loan.stopped_at;
  for (const Applicant& other : jobs) {
    const std::vector<NodeRef>& blamed = other.demand().suspects;
    if (other.fails_for_good() && !blamed.empty() &&
        std::ranges::count(demand().suspects, blamed.back()) > 0)
      tried_at = std::max(tried_at, other.loan.stopped_at);
  }
  return now - tried_at >= std::min((loan.stopped_at - waits_since) / 2, kFailureMemory);
}

bool Applicant::urgent() const {
  return interrupted() && !fails_for_good() && !only_displaced();
}

// After a pause for want of live nodes, the time runs from their return.
bool Applicant::out_of_time() const {
  WallTime since = loan.running_since ? now : loan.stopped_at;
  const bool was_paused = loan.recovering_since > since + kFailureNoticeTime;
  since =
      was_paused ? *loan.recovering_since : std::min(since, demand().held_up_since.value_or(now));
  const Seconds needed = std::max(entry->shape.resume_time, kFailureNoticeTime) + kTimeToHandOver;
  return now - since + needed >= kPromisedResumeTime;
}

bool Applicant::quick() const {
  return demand().remaining_work < kQuickWork;
}

Seconds Applicant::time_left() const {
  const std::size_t nodes = std::max(held(), need());
  const Seconds work = entry->shape.work, ran = loan.ran_for + running_for();
  if (ran <= work / nodes || work <= Seconds{}) return time_on(nodes);
  // Its coordinator tells of its remaining work only in steps.
  const double left = std::min(demand().remaining_work / work, kRemainingWorkStep);
  return ran * (left / (1 - left));
}

// A restart's time includes the first step after it. That is work and no cost, so where the
// checkpoint's size cannot explain that time, it is not multiplied.
Seconds Applicant::least_running_time() const {
  const JobShape& shape = entry->shape;
  const Seconds transfer{shape.checkpoint_bytes / kAssumedCheckpointRate / shape.usual_nodes()};
  const Seconds cost = kRegroupTime + 2 * (transfer + shape.remake_time);
  return std::min(kRunningTimePerRestart * restart_time(shape),
                  kRunningTimePerRestart * cost + restart_time(shape));
}

// A preempted job may have to resume on its fewest nodes. One that shrinks keeps its target, and
// where nodes are large, that may be many times as many hosts, each with its disk and link.
Seconds Applicant::worth_of_regrouping() const {
  std::set<std::string_view> hosts;
  for (const Borrowed& one : loan.nodes) hosts.insert(one.host);
  const double usual = entry->shape.usual_nodes();
  const double share = usual / std::max<double>(usual, std::min(hosts.size(), target));
  const Seconds forming = kRunningTimePerRestart * kRegroupTime;
  return forming + share * (least_running_time() - forming);
}

bool Applicant::can_use(const LiveNode& node) const {
  return room_of(entry->shape, node.profile.memory_cap) > 0 &&
         has_disk(node.profile, least_disk()) &&
         (demand().excluded.empty() || !excludes(ref_of(node)));
}

std::vector<Borrowed> Applicant::in_order_of_keeping() const {
  std::vector<Borrowed> nodes = loan.nodes;
  // It leaves first the racks where it had fewest.
  sort_by_key(nodes, std::greater(), [&](const Borrowed& one) {
    const auto rack = held_by_rack.find(one.rack);
    return std::tuple(uses(one.node), room_of(entry->shape, one.memory_cap),
                      rack == held_by_rack.end() ? 0 : rack->second, one.rack);
  });
  return nodes;
}

void Applicant::recall_down_to(std::size_t count) {
  if (held() <= count) return;
  loan.nodes = in_order_of_keeping();
  for (; held() > count; loan.nodes.pop_back()) loan.recalled.push_back(loan.nodes.back().node);
}

void Applicant::recall(const NodeRef& node) {
  if (std::erase_if(loan.nodes, [&](const Borrowed& one) { return one.node == node; }) > 0) {
    loan.recalled.push_back(node);
  }
}

void Applicant::lend(const LiveNode& node) {
  const NodeProfile& its = node.profile;
  std::erase(loan.recalled, ref_of(node));
  loan.nodes.push_back({ref_of(node), its.host, its.address, its.memory_cap, its.rack});
}

void Applicant::forget_lost_time() {
  if (demand().remaining_work >= kRemainingWorkStep * entry->shape.work)
    loan.ran_for = -running_for();
}

void Applicant::note_stop() {
  if (!loan.running_since) return;
  loan.ran_for += running_for();
  loan.stopped_at = now;
  loan.running_since.reset();
}

}  // namespace harrow::schedule
