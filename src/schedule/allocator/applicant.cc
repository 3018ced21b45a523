#include "schedule/allocator/applicant.h"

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

bool Applicant::urgent() const {
  return interrupted() && !fails_for_good() && !only_displaced();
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

Seconds Applicant::least_running_time() const {
  return kRunningTimePerRestart * restart_time(entry->shape);
}

bool Applicant::can_use(const LiveNode& node) const {
  return room_of(entry->shape, node.profile.memory_cap) > 0 &&
         has_disk(node.profile, least_disk()) &&
         (demand().excluded.empty() || !excludes(ref_of(node)));
}

std::vector<Borrowed> Applicant::in_order_of_keeping() const {
  std::vector<Borrowed> nodes = loan.nodes;
  sort_by_key(nodes, std::greater(), [&](const Borrowed& one) {
    return std::pair(uses(one.node), room_of(entry->shape, one.memory_cap));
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

void Applicant::note_stop() {
  if (!loan.running_since) return;
  loan.ran_for += running_for();
  loan.stopped_at = now;
  loan.running_since.reset();
}

}  // namespace harrow::schedule
