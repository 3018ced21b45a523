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

void Contest::enter(const Tree& tree, const Totals& totals, Start start, Seconds spent) {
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
    spent_at_progress_ = std::max(spent_at_progress_, spent);
  }
  if (best.excess == 0) budget_.follow(Seconds(best.seconds));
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

bool Contest::converged(Seconds spent) const {
  const std::lock_guard lock(mutex_);
  if (candidates_.empty()) return true;  // Every start was hopeless.
  const bool sweep_leads = candidates_.front().start == Start::kSweep;
  const double patience = budget_.given() ? kGivenBudgetPatience
                          : sweep_leads   ? kSweepPatience
                                          : kPatience;
  return spent >= patience * spent_at_progress_;
}

}  // namespace harrow::order
