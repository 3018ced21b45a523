#include "schedule/allocator/evening_out.h"

#include "schedule/allocator/preemption.h"
#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

// A job that is recovering or regrouping gets going first. A node that plans will soon be back.
bool is_settled(const Applicant& job, WallTime now) {
  if (!job.running() || job.target == 0 || job.recovering()) return false;
  if (job.loan.spared_a_node_at && now - *job.loan.spared_a_node_at < kQueuePatience) return false;
  return job.loan.recalled.empty() &&
         job.stint(now) > kStintPerYieldTime * yield_time(job.entry->shape);
}

bool repays_regrouping(const Applicant& giver, const Applicant& taker) {
  const Seconds saved = taker.time_on(taker.held()) - taker.time_on(taker.target);
  return std::min(saved, giver.time_on(giver.held())) >
         kStintPerYieldTime * yield_time(giver.entry->shape);
}

}  // namespace

void even_out(std::vector<Applicant>& jobs, const Capacity& capacity, const FullDisks& full,
              WallTime now) {
  OwnerNodes held, shares;
  for (const Applicant& job : jobs) {
    held[job.entry->owner] += job.held();
    shares[job.entry->owner] += job.target;
  }
  std::vector<const Applicant*> takers;
  for (const Applicant& job : jobs) {
    const std::string& owner = job.entry->owner;
    // A gang would not be regrouped for less.
    const bool would_grow = job.target >= kLeastGrowth * job.held();
    if (held[owner] < shares[owner] && would_grow && is_settled(job, now)) takers.push_back(&job);
  }
  if (takers.empty()) return;

  for (Applicant& giver : jobs) {
    const std::string& owner = giver.entry->owner;
    if (held[owner] <= shares[owner] || giver.held() <= giver.target) continue;
    if (!is_settled(giver, now)) continue;
    const std::vector<Borrowed> nodes = giver.in_order_of_keeping();
    const auto should_have_them = [&](const Applicant* taker) {
      const auto would_serve = [&](const Borrowed& one) {
        return capacity.would_serve(*taker, one.node) && !taker->suspects(one.node) &&
               (taker->takes_full_nodes || !full.contains(one.node.id));
      };
      return held[owner] > held[taker->entry->owner] + 1 && repays_regrouping(giver, *taker) &&
             std::any_of(nodes.begin() + giver.target, nodes.end(), would_serve);
    };
    if (std::ranges::none_of(takers, should_have_them)) continue;
    held[owner] -= giver.held() - giver.target;
    giver.recall_down_to(giver.target);
  }
}

}  // namespace harrow::schedule
