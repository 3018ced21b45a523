#include "schedule/allocator/suspects.h"

namespace harrow::schedule {
namespace {

void forget_yield(Loan& loan) {
  loan.yield = Yield::kNone;
  loan.made_way_for.reset();
  loan.on_trial = false;
}

// A job with more suspects than can be faulty has a trouble of its own, so only its latest count.
std::set<NodeRef> latest_suspects(const std::vector<Applicant>& jobs, const Nodes& nodes) {
  std::set<NodeRef> all;
  for (const Applicant& job : jobs) {
    for (const NodeRef& node : job.loan.heeded) {
      if (find_live(nodes, node)) all.insert(node);
    }
    const std::vector<NodeRef>& its = job.demand().suspects;
    std::size_t count = 0;
    for (auto node = its.rbegin(); node != its.rend() && count < kFaultyNodes; ++node) {
      if (!find_live(nodes, *node)) continue;
      all.insert(*node);
      ++count;
    }
  }
  return all;
}

void acquit_those_at_work(std::set<NodeRef>& suspects, const std::vector<Applicant>& jobs) {
  for (const Applicant& job : jobs) {
    if (job.recovering() || job.loan.on_trial) continue;
    for (const Borrowed& one : job.loan.nodes) {
      if (job.uses(one.node)) suspects.erase(one.node);
    }
  }
}

// One that is lent is left to the judgment of the job that has it.
void add_idle(std::set<NodeRef>& suspects, std::set<NodeRef> past,
              const std::vector<Applicant>& jobs) {
  for (const Applicant& job : jobs) {
    for (const Borrowed& one : job.loan.nodes) past.erase(one.node);
  }
  past.insert(suspects.begin(), suspects.end());
  if (past.size() <= kMostSharedSuspects) suspects = std::move(past);
}

}  // namespace

void share_suspects(std::vector<Applicant>& jobs, const Nodes& nodes,
                    const std::set<NodeRef>& past) {
  std::set<NodeRef> shared = latest_suspects(jobs, nodes);
  acquit_those_at_work(shared, jobs);
  if (shared.size() > kMostSharedSuspects) shared.clear();
  add_idle(shared, past, jobs);
  for (Applicant& job : jobs) {
    // Or the node would seem sound once its accuser has forgotten it, and all would begin again.
    job.loan.heeded = job.loan.yield == Yield::kNone ? std::set<NodeRef>{} : shared;
    const std::vector<NodeRef>& own = job.demand().suspects;
    for (const NodeRef& node : shared) {
      if (std::ranges::count(own, node) == 0) job.suspects_of_others.push_back(node);
    }
  }
}

void follow_trial(Applicant& job) {
  Loan& loan = job.loan;
  const auto is_suspect = [&](const Borrowed& one) { return job.suspects(one.node); };
  loan.on_trial = loan.yield != Yield::kNone && std::ranges::any_of(loan.nodes, is_suspect) &&
                  job.demand().saved_in_stint != loan.running_since;
  if (!loan.on_trial) forget_yield(loan);
}

void note_choice_of_nodes(Applicant& job, const Capacity& capacity) {
  const auto is_suspect = [&](const Borrowed& one) { return job.suspects(one.node); };
  job.loan.could_leave_suspects =
      std::ranges::any_of(job.loan.nodes, is_suspect) && !capacity.needs_suspects(job);
}

// A node that is paused or cut off is excluded some seconds before its lease ends.
void end_trial_at_a_death(Applicant& job, const Nodes& nodes) {
  if (!job.loan.on_trial) return;
  const auto is_dead = [&](const NodeRef& node) { return !find_live(nodes, node); };
  if (std::ranges::any_of(job.loan.nodes, is_dead, &Borrowed::node) ||
      std::ranges::any_of(job.demand().excluded, is_dead)) {
    forget_yield(job.loan);
  }
}

void end_yield_at_a_failure(Applicant& job, const Nodes& nodes) {
  const Loan& loan = job.loan;
  if (loan.recalled.empty() || loan.recovering_since) return;
  const auto has_died = [&](const NodeRef& node) {
    return job.uses(node) && !find_live(nodes, node);
  };
  if (job.recovering() || std::ranges::any_of(loan.recalled, has_died)) forget_yield(job.loan);
}

}  // namespace harrow::schedule
