#include "schedule/allocator/allocate.h"

#include <utility>

#include "schedule/allocator/draining.h"
#include "schedule/allocator/evening_out.h"
#include "schedule/allocator/expected_starts.h"
#include "schedule/allocator/idle_nodes.h"
#include "schedule/allocator/preemption.h"
#include "schedule/allocator/shares.h"
#include "schedule/allocator/sum_shares.h"
#include "schedule/allocator/suspects.h"
#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

void lend(Applicant& job, const std::vector<Borrowed>& nodes) {
  job.loan.nodes.insert(job.loan.nodes.end(), nodes.begin(), nodes.end());
}

// Brings each admitted job up to its need, or else leaves it with nothing, so that two jobs never
// wait for each other's nodes. Returns whether one went short.
bool meet_needs(std::vector<Applicant>& jobs, IdleNodes& idle) {
  bool short_of_nodes = false;
  for (Applicant& job : jobs) {
    if (job.running()) continue;
    if (job.target > 0) {
      // Nodes that are too few for it are still kept from the jobs behind it.
      const std::vector<Borrowed> found = idle.take_enough(job);
      GangCapacity gang_capacity(job.entry->shape, job.loan.nodes);
      for (const Borrowed& one : found) gang_capacity.add(one.memory_cap);
      if (job.is_served_by(gang_capacity)) {
        lend(job, found);
        // Those that were idle may be smaller than those that it was admitted with.
        job.enough_nodes = job.held();
        job.target = std::max(job.target, job.need());
        continue;
      }
      short_of_nodes = true;
      job.loan.reason = job.waiting_for(fmt::format("{} that it can use, which other jobs hold",
                                                    format_count(job.need(), "node")));
    }
    job.recall_down_to(0);
  }
  return short_of_nodes;
}

// Returns whether a job is left with so much less than its share that others should make room.
bool grow(std::vector<Applicant>& jobs, IdleNodes& idle, std::size_t kept_idle) {
  bool unfair = false;
  for (Applicant& job : jobs) {
    if (!job.running() || job.held() >= job.target) continue;
    const std::size_t free = idle.size() - std::min(idle.size(), kept_idle);
    lend(job, idle.take(job, std::min(free, job.target - job.held())));
    unfair |= 2 * job.held() <= job.target;
  }
  return unfair;
}

// Tells each job that has nodes to give back who is waiting for them. A job whose own gangs still
// run has lost nothing yet, and is not struck. No work is thrown away for a drain.
void set_haste(std::vector<Applicant>& jobs, const Capacity& capacity) {
  for (Applicant& job : jobs) {
    job.loan.haste = Haste::kNobody;
    if (job.loan.recalled.empty()) continue;
    for (const Applicant& other : jobs) {
      if (&other == &job || other.target == 0 || other.running()) continue;
      if (other.only_displaced()) continue;
      const auto would_serve = [&](const NodeRef& one) { return capacity.would_serve(other, one); };
      if (std::ranges::none_of(job.loan.recalled, would_serve)) continue;
      const bool struck = other.urgent() && other.loan.recalled.empty();
      job.loan.haste = std::max(job.loan.haste, struck ? Haste::kStruckJob : Haste::kWaitingJob);
    }
  }
}

// A pause for want of live nodes is no vain try, however long it is.
void note_recovery(Applicant& job, const Capacity& capacity, WallTime now) {
  const bool could_try = capacity.with_memory_for(job) >= job.need();
  if (!job.recovering() || !could_try) return job.loan.recovering_since.reset();
  job.loan.recovering_since = job.loan.recovering_since.value_or(now);
}

void depose_coordinator(Loan& loan) {
  if (!loan.coordinator) return;
  loan.deposed[*std::exchange(loan.coordinator, std::nullopt)] = loan.number + 1;
  if (loan.deposed.size() <= kFaultyNodes) return;
  loan.deposed.erase(
      std::ranges::min_element(loan.deposed, {}, [](const auto& one) { return one.second; }));
}

// On one of the job's own nodes if possible: that spreads coordinators, and a failure that strikes
// one would have stopped a gang of the job anyway. A job with no nodes needs a coordinator only to
// stop excluding nodes, or resting, in due time. A node that had to give the office up may be cut
// off, or else the members that it lost, and any of them would take long to find that out again.
void place_coordinators(std::vector<Applicant>& jobs, const Nodes& nodes, const NodeId& allocator) {
  std::map<NodeId, std::size_t> duties;
  for (const Applicant& job : jobs) {
    if (job.loan.coordinator) ++duties[job.loan.coordinator->id];
  }
  for (Applicant& job : jobs) {
    if (job.loan.coordinator) continue;
    std::vector<NodeRef> candidates;
    for (const Borrowed& borrowed : job.loan.nodes) candidates.push_back(borrowed.node);
    if (candidates.empty() && job.demand().excluded.empty() && !job.demand().resting) continue;
    const auto suspicion = [&](const NodeRef& node) { return job.suspicion_of(node); };
    const auto doubtful = [&](const NodeRef& node) { return suspicion(node) != Suspicion{}; };
    if (std::ranges::all_of(candidates, doubtful)) {
      for (const auto& [id, node] : nodes) candidates.push_back(ref_of(node));
    }
    if (candidates.empty()) continue;
    job.loan.coordinator = std::ranges::min(candidates, {}, [&](const NodeRef& node) {
      // A coordinator may have excluded every other node before it fell silent.
      return std::tuple(job.loan.deposed.contains(node), job.excludes(node), suspicion(node),
                        node.id == allocator, duties[node.id]);
    });
    job.loan.placement = job.loan.number + 1;
    ++duties[job.loan.coordinator->id];
  }
}

}  // namespace

void prune(Applicant& job, const Nodes& nodes) {
  Loan& loan = job.loan;
  const auto gone = [&](const NodeRef& node) {
    return !find_live(nodes, node) || job.excludes(node);
  };
  if (loan.coordinator &&
      (!find_live(nodes, *loan.coordinator) || job.demand().resigned_placement == loan.placement)) {
    loan.coordinator.reset();
  }
  std::erase_if(loan.deposed, [&](const auto& one) { return !find_live(nodes, one.first); });
  // Gangs do not outlive their coordinator.
  const auto given_back = [&](const NodeRef& node) {
    return !loan.coordinator || (job.demand().loan_number >= loan.number && !job.uses(node));
  };
  std::erase_if(loan.nodes, [&](const Borrowed& borrowed) { return gone(borrowed.node); });
  std::erase_if(loan.recalled, [&](const NodeRef& node) { return gone(node) || given_back(node); });
}

Loans allocate(const Queue& queue, const Loans& before, const Nodes& live, const FullDisks& full,
               const NodeId& allocator, WallTime now, const std::set<JobId>& silent,
               const std::set<NodeRef>& past_suspects) {
  const auto loan_before = [&](const JobId& job) {
    return before.contains(job) ? before.at(job) : Loan{};
  };
  std::vector<Applicant> jobs;
  for (const auto& [id, entry] : queue) {
    jobs.push_back({&id, &entry, loan_before(id)});
    if (silent.contains(id)) depose_coordinator(jobs.back().loan);
    end_trial_at_a_death(jobs.back(), live);
    end_yield_at_a_failure(jobs.back(), live);
    prune(jobs.back(), live);
    recall_draining(jobs.back(), live);
  }
  share_suspects(jobs, live, past_suspects);

  const std::optional<Nodes> staying = without_draining(live);
  const Nodes& nodes = staying ? *staying : live;
  const Capacity capacity(nodes, full, jobs);
  for (Applicant& job : jobs) {
    job.enough_nodes = capacity.enough_for(job, job.in_order_of_keeping());
    note_recovery(job, capacity, now);
    job.takes_full_nodes = capacity.needs_full_nodes(job);
    job.takes_suspects = capacity.needs_suspects(job);
    job.loan.paused = !job.running() && capacity.usable_by(job) < job.need();
  }
  do {
    favour(jobs);
    sort_by_precedence(jobs, capacity, now);
    hold_back_for_disks(jobs, nodes);
  } while (preempt(jobs, capacity, now));
  admit(jobs, capacity, now);
  const std::set<NodeId> shunned = capacity.shunned_by_waiting(jobs);
  share_out(jobs, capacity);
  for (Applicant& job : jobs) {
    hold_back_if_moving(job, live);
    mention_drains(job, live.size() - nodes.size());
  }

  // A job keeps more than its share until another lacks nodes, since regrouping costs time.
  IdleNodes idle(nodes, full, jobs, allocator);
  bool nodes_are_scarce = meet_needs(jobs, idle);
  idle.withhold(shunned);
  nodes_are_scarce = nodes_are_scarce || grow(jobs, idle, capacity.kept_idle(jobs));
  for (Applicant& job : jobs) job.recall_down_to(nodes_are_scarce ? job.target : job.most());
  if (!nodes_are_scarce) even_out(jobs, capacity, full, now);
  set_haste(jobs, capacity);
  place_coordinators(jobs, nodes, allocator);
  note_stints(jobs, now);
  for (Applicant& job : jobs) note_choice_of_nodes(job, capacity);
  estimate_starts(jobs, capacity, now);

  Loans after;
  for (Applicant& job : jobs) {
    if (job.loan != loan_before(*job.id)) ++job.loan.number;
    after[*job.id] = std::move(job.loan);
  }
  return after;
}

}  // namespace harrow::schedule
