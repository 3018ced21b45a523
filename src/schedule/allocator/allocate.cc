#include "schedule/allocator/allocate.h"

#include "schedule/allocator/admission.h"
#include "schedule/allocator/arrivals.h"
#include "schedule/allocator/coordinator_places.h"
#include "schedule/allocator/draining.h"
#include "schedule/allocator/expected_starts.h"
#include "schedule/allocator/offers.h"
#include "schedule/allocator/priority.h"
#include "schedule/allocator/reasons.h"
#include "schedule/allocator/shares.h"
#include "schedule/allocator/sum_shares.h"

namespace harrow::schedule {
namespace {

void end_preemption(Loan& loan) {
  loan.yield = Yield::kNone;
  loan.preempted_by.reset();
  loan.on_trial = false;
}

// Of a preempted job, before its loan is pruned: whether a failure has met it as it saved its work,
// or cost it its coordinator then, or a node has died during its trial. It is then promised a
// resume like any job that runs.
bool has_met_a_failure(const Applicant& job, const Nodes& nodes) {
  const Loan& loan = job.loan;
  const auto is_dead = [&](const NodeRef& node) { return !find_live(nodes, node); };
  // A node that is paused or cut off is excluded some seconds before its lease ends.
  if (loan.on_trial && (std::ranges::any_of(loan.nodes, is_dead, &Borrowed::node) ||
                        std::ranges::any_of(job.demand().excluded, is_dead))) {
    return true;
  }
  if (loan.recalled.empty() || loan.recovering_since) return false;
  return (job.recovering() && !loan.on_trial) || !loan.coordinator ||
         std::ranges::any_of(loan.recalled,
                             [&](const NodeRef& node) { return job.uses(node) && is_dead(node); });
}

// Before its loan is pruned. A job that runs on fewer keeps those, and is not stopped for more.
std::size_t wish_of(const Applicant& job) {
  std::size_t wish = std::min(job.entry->shape.nodes_to_resume, job.demand().wanted);
  if (job.held() > 0) wish = std::min(wish, job.held());
  return wish > job.entry->shape.min_nodes ? wish : 0;
}

bool can_grant_wish(const Applicant& job, const Capacity& capacity) {
  return capacity.usable_by(job) >= job.entry->shape.nodes_to_resume &&
         (job.held() >= job.wish ||
          !(capacity.needs_full_nodes(job) || capacity.needs_suspects(job)));
}

void assess(Applicant& job, const Capacity& capacity) {
  Loan& loan = job.loan;
  job.enough_nodes = capacity.enough_for(job);
  if (job.wish > 0 && !can_grant_wish(job, capacity)) job.wish = 0;
  job.takes_full_nodes = capacity.needs_full_nodes(job);
  loan.paused = !job.running() && capacity.usable_by(job) < job.need();
  // Only its memory may pause a job.
  HARROW_CHECK(!loan.paused ||
               capacity.usable_by(job) <
                   std::max<std::size_t>(job.entry->shape.min_nodes, job.enough_nodes));
  // A pause for want of live nodes is no failed try, however long it is.
  const bool tries = job.recovering() && capacity.with_memory_for(job) >= job.need();
  // It has stopped for another plan, so no failure gives it a claim on others' nodes.
  loan.displaced |= loan.running_since && job.demand().awaits_plan && !job.recovering();
  const bool has_lost_nodes = loan.running_since && !job.running() && !loan.displaced;
  if (has_lost_nodes || (tries && !loan.recovering_since)) job.forget_lost_time();
  loan.recovering_since =
      tries ? loan.recovering_since.value_or(job.now) : std::optional<WallTime>();
}

// A job that cannot start is left with nothing, so that two never wait for each other's nodes.
void start_admitted(std::vector<Applicant>& jobs, NodePool& pool, const Nodes& live) {
  pool.release_all();
  for (Applicant& job : jobs) {
    if (job.running()) continue;
    if (job.target > 0 && is_moving(job, live)) {
      pool.claim(job);
      job.loan.reason = moving_off_a_drain(job);
    } else if (job.target > 0 && !pool.lend_gang(job)) {
      job.loan.reason = waiting_for_a_recall(job);
    }
    if (!job.loan.reason.empty()) {
      job.recall_down_to(0);
      continue;
    }
    // Those that it got may be smaller or larger than those that it was admitted with.
    job.enough_nodes = job.held();
    job.target = std::clamp(job.target, job.need(), job.most());
  }
}

// A preempted job that is lent a suspect is *on trial*: it counts as preempted until it has saved
// work. Or the suspect would fail it, and it would preempt a third job, which would get the node.
// So is a new job that starts on a suspect because others hold the sound nodes.
void note_outcome(Applicant& job, const Capacity& capacity, bool was_urgent) {
  Loan& loan = job.loan;
  const bool has_suspect = capacity.has_suspect(job);
  loan.could_leave_suspects = has_suspect && !capacity.needs_suspects(job);
  if (!job.running()) return job.note_stop();
  if (!loan.running_since) {
    loan.running_since = job.now;
    loan.resumed = was_urgent;
    if (loan.could_leave_suspects && !job.demand().started) loan.yield = Yield::kPreempted;
  }
  loan.displaced = false;
  loan.on_trial =
      job.preempted() && has_suspect && job.demand().saved_in_stint != loan.running_since;
  if (!loan.on_trial) end_preemption(loan);
}

void note_offer(Applicant& job, const ClusterSize& before) {
  Loan& loan = job.loan;
  if (loan.offer.nodes == 0 || job.demand().started) {
    loan.offered_at.reset();
  } else if (loan.offer != before || !loan.offered_at) {
    loan.offered_at = job.now;
  }
}

void check_invariants(const std::vector<Applicant>& jobs, const Nodes& live) {
  std::set<std::string_view> out;
  for (const Applicant& job : jobs) {
    const Loan& loan = job.loan;
    for (const NodeRef& node : loan.recalled) HARROW_CHECK(out.insert(node.id.value).second);
    for (const Borrowed& one : loan.nodes) {
      HARROW_CHECK(out.insert(one.node.id.value).second);
      const LiveNode* node = find_live(live, one.node);
      HARROW_CHECK(node && !node->profile.draining && !job.excludes(one.node));
    }
    // A job has all that it needs, or else nothing but a reason.
    HARROW_CHECK(job.running() ? loan.coordinator && loan.reason.empty()
                               : loan.nodes.empty() && !loan.reason.empty());
    HARROW_CHECK(job.held() <= job.most());
    HARROW_CHECK(loan.haste == Haste::kNobody || !loan.recalled.empty());
    HARROW_CHECK(!loan.waiter_is_out_of_time ||
                 (loan.haste == Haste::kStruckJob && !job.saves_for_a_notice));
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
  job.held_by_rack.clear();
  for (const Borrowed& one : loan.nodes) ++job.held_by_rack[one.rack];
}

Loans allocate(const Queue& queue, const Loans& before, const Nodes& listed, const FullDisks& full,
               const NodeId& allocator, WallTime now, const std::set<JobId>& silent,
               const Verdicts& verdicts, const DiskUse& disk_used, const Planners& planners) {
  const std::optional<Nodes> all_draining = if_ledger_is_leaving(listed);
  const Nodes& live = all_draining ? *all_draining : listed;
  const Loan none;
  const auto loan_before = [&](const JobId& job) -> const Loan& {
    return before.contains(job) ? before.at(job) : none;
  };
  std::vector<Applicant> jobs;
  for (const auto& [id, entry] : queue) {
    Applicant& job = jobs.emplace_back(Applicant{&id, &entry, loan_before(id), now});
    job.loan.haste = Haste::kNobody;
    job.loan.waiter_is_out_of_time = false;
    job.wish = wish_of(job);
    const auto verdict = verdicts.find(job.loan.coordinator.value_or(NodeRef{}));
    const bool unreachable = verdict != verdicts.end() && verdict->second == Standing::kUnreachable;
    if (silent.contains(id) || unreachable) depose_coordinator(job.loan);
    if (job.preempted() && job.loan.yield != Yield::kForDisk && has_met_a_failure(job, live))
      end_preemption(job.loan);
    prune(job, live);
    recall_draining(job, live);
  }
  const std::optional<Nodes> staying = without_draining(live);
  const Capacity capacity(staying ? *staying : live, full, verdicts, jobs);
  std::set<const JobId*> urgent;
  for (Applicant& job : jobs) {
    assess(job, capacity);
    if (job.urgent()) urgent.insert(job.id);
  }

  // A job's own planner is as good a node as any.
  const Planners still_planning =
      count_arrivals(jobs, before, planners) > 0 ? planners : Planners{};
  // Each preemption changes the order, and leaves fewer jobs running.
  std::optional<NodePool> pool;
  do {
    sort_by_priority(jobs, capacity);
    hold_back_for_disks(jobs, capacity.nodes(), disk_used);
    pool.emplace(jobs, capacity, allocator, still_planning);
  } while (!admit(jobs, capacity, *pool));
  share_out(jobs, capacity);
  leave_room_for_arrivals(jobs, before, capacity.live(), planners);
  start_admitted(jobs, *pool, live);
  resize(jobs, capacity, *pool);
  make_offers(jobs, capacity);
  for (Applicant& job : jobs) note_offer(job, loan_before(*job.id).offer);
  place_coordinators(jobs, capacity, allocator);
  for (Applicant& job : jobs) {
    mention_drains(job, live.size() - capacity.live());
    note_outcome(job, capacity, urgent.contains(job.id));
  }
  estimate_starts(jobs, capacity, now);
  check_invariants(jobs, live);

  Loans after;
  for (Applicant& job : jobs) {
    if (job.loan != loan_before(*job.id)) ++job.loan.number;
    after[*job.id] = std::move(job.loan);
  }
  return after;
}

}  // namespace harrow::schedule
