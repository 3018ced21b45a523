#include "schedule/allocator/coordinator_places.h"

#include <set>
#include <tuple>
#include <utility>

#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

bool is_queued(const Applicant& job) {
  return !job.demand().started && job.loan.nodes.empty() && job.loan.recalled.empty();
}

// It must stop excluding nodes, or resting, in due time. It also rests while it needs a plan.
bool has_business(const Applicant& job) {
  return !job.demand().excluded.empty() || job.demand().resting;
}

// A job that is in no need of a plan by then has been refused one.
bool is_still_to_ask(const Applicant& job) {
  const Loan& loan = job.loan;
  return loan.offered_at && job.now < std::max(*loan.offered_at, loan.turn_at) + kTurnToAsk;
}

// Each turn that brings no plan for this cluster doubles the wait for the next.
bool is_due_to_ask(const Applicant& job) {
  const Loan& loan = job.loan;
  return loan.offered_at &&
         (loan.turn_at < *loan.offered_at ||
          job.now - loan.turn_at >= loan.turn_at - *loan.offered_at + kFailureMemory);
}

class Turns {
 public:
  explicit Turns(const Capacity& capacity)
      : most_(std::clamp(capacity.live(), kFewestTurns, kMostTurns)) {}

  // No owner has over half, since requests wait behind their owner's submissions.
  bool take(const Applicant& job) {
    std::size_t& own = by_owner_[job.entry->owner];
    if (taken_ == most_ || 2 * own >= most_) return false;
    ++own;
    ++taken_;
    return true;
  }
  std::size_t most() const { return most_; }

 private:
  const std::size_t most_;
  std::size_t taken_ = 0;
  std::map<std::string_view, std::size_t> by_owner_;
};

// Ends the turns that are over, and returns the jobs whose turns begin. A job far back in the queue
// is left as it is: it could not start yet, and by then the nodes may have returned.
std::set<const Applicant*> give_turns(std::vector<Applicant>& jobs, const Capacity& capacity) {
  Turns turns(capacity);
  for (Applicant& job : jobs) {
    if (!is_queued(job) || !job.loan.coordinator) continue;
    const bool goes_on = (has_business(job) || is_still_to_ask(job)) && turns.take(job);
    if (!goes_on) job.loan.coordinator.reset();
  }
  std::set<const Applicant*> beginning;
  std::size_t ready = 0;
  for (Applicant& job : jobs) {
    if (!is_queued(job)) continue;
    ready += !job.stranded();
    const bool wants = has_business(job) || (ready < turns.most() && is_due_to_ask(job));
    if (job.loan.coordinator || !wants || !turns.take(job)) continue;
    job.loan.turn_at = job.now;
    beginning.insert(&job);
  }
  return beginning;
}

}  // namespace

void depose_coordinator(Loan& loan) {
  if (!loan.coordinator) return;
  loan.deposed[*std::exchange(loan.coordinator, std::nullopt)] = loan.number + 1;
  if (loan.deposed.size() <= kFaultyNodes) return;
  loan.deposed.erase(
      std::ranges::min_element(loan.deposed, {}, [](const auto& one) { return one.second; }));
}

// On one of the job's own nodes if possible: that spreads coordinators, and a failure that strikes
// one would have stopped a gang of the job anyway. A job with no nodes needs a coordinator only to
// stop excluding nodes, or resting, in due time, or to ask for a plan. The newest release is
// preferred, since it can mend the work of an older one.
void place_coordinators(std::vector<Applicant>& jobs, const Capacity& capacity,
                        const NodeId& allocator) {
  const std::set<const Applicant*> turns = give_turns(jobs, capacity);
  std::map<NodeId, std::size_t> duties;
  for (const Applicant& job : jobs) {
    if (job.loan.coordinator) ++duties[job.loan.coordinator->id];
  }
  for (Applicant& job : jobs) {
    if (job.loan.coordinator) continue;
    std::vector<NodeRef> candidates;
    for (const Borrowed& borrowed : job.loan.nodes) candidates.push_back(borrowed.node);
    const bool needs_one =
        is_queued(job) ? turns.contains(&job) : has_business(job) || job.loan.offer.nodes > 0;
    if (candidates.empty() && !needs_one) continue;
    const auto deposed_at = [&](const NodeRef& node) {
      return job.loan.deposed.contains(node) ? job.loan.deposed.at(node) : 0;
    };
    const auto doubtful = [&](const NodeRef& node) {
      return deposed_at(node) + capacity.doubt(job, node) > 0;
    };
    if (std::ranges::all_of(candidates, doubtful)) {
      for (const auto& [id, node] : capacity.nodes()) candidates.push_back(ref_of(node));
    }
    if (candidates.empty()) continue;
    job.loan.coordinator = std::ranges::min(candidates, {}, [&](const NodeRef& node) {
      // A coordinator may have excluded every other node before it fell silent.
      return std::tuple(deposed_at(node), job.excludes(node), capacity.doubt(job, node),
                        ~capacity.nodes().at(node.id).profile.format, node.id == allocator,
                        duties[node.id]);
    });
    job.loan.placement = job.loan.number + 1;
    ++duties[job.loan.coordinator->id];
  }
}

}  // namespace harrow::schedule
