#include "plan/order/contest.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "plan/order/tunables.h"

namespace harrow::order {
namespace {

bool is_progress(const Score& score, const Score& before) {
  return Score{score.excess, score.seconds * kProgress} < before;
}

}  // namespace

Contest::Contest(const PlanOptions& options, std::stop_token stop)
    : stop_(std::move(stop)),
      budget_given_(options.budget.has_value()),
      budget_seconds_(options.budget.value_or(kLongestBudget).count()) {}

void Contest::enter(const Tree& tree, const Totals& totals, Start start) {
  const Score score = tree.scoring().score(totals);
  const std::lock_guard lock(mutex_);
  const auto rival = std::ranges::find_if(candidates_, [&](const Candidate& candidate) {
    return std::abs(candidate.totals.width - totals.width) < 0.5;
  });
  if (rival != candidates_.end()) {
    if (rival->score <= score) return;
    candidates_.erase(rival);
  }
  const auto place = std::ranges::upper_bound(candidates_, score, {}, &Candidate::score);
  if (place == candidates_.end() && candidates_.size() == kFinalists) return;
  candidates_.insert(place, {tree.path(), tree.slicing(), totals, score, start});
  if (candidates_.size() > kFinalists) candidates_.pop_back();

  const Score best = candidates_.front().score;
  if (!last_progress_ || is_progress(best, *last_progress_)) {
    last_progress_ = best;
    effort_at_progress_ = effort_;
  }
  if (!budget_given_ && best.excess == 0) {
    budget_seconds_ = std::min(kBudgetShare * best.seconds, kLongestBudget.count());
  }
}

std::vector<Candidate> Contest::finalists() const {
  const std::lock_guard lock(mutex_);
  std::vector<Candidate> finalists;
  for (const Candidate& candidate : candidates_) {
    const Score best = candidates_.front().score;
    if (candidate.score <= Score{best.excess, best.seconds * kFinalistRatio}) {
      finalists.push_back(candidate);
    }
  }
  return finalists;
}

double Contest::best_seconds() const {
  const std::lock_guard lock(mutex_);
  const bool fits = !candidates_.empty() && candidates_.front().score.excess == 0;
  return fits ? candidates_.front().score.seconds : std::numeric_limits<double>::infinity();
}

bool Contest::stopped() const {
  return budget_given_ ? out_of_time() : stop_.stop_requested();
}

bool Contest::out_of_time() const {
  return stop_.stop_requested() || Clock::now() - began_ >= budget();
}

void Contest::count_effort(double passes) {
  const std::lock_guard lock(mutex_);
  effort_ += passes;
}

bool Contest::converged() const {
  const std::lock_guard lock(mutex_);
  const bool sweep_leads = !candidates_.empty() && candidates_.front().start == Start::kSweep;
  const double patience = budget_given_ ? kGivenBudgetPatience
                          : sweep_leads ? kSweepPatience
                                        : kPatience;
  return effort_ >= patience * std::max<double>(effort_at_progress_, kFirstPasses);
}

}  // namespace harrow::order
