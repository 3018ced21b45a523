#include "plan/order/contest.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "plan/order/tunables.h"

namespace harrow::order {
namespace {

constexpr double kDistinctWidth = 0.5;

bool is_progress(const Score& score, const Score& before) {
  return Score{score.excess, score.seconds * kProgress} < before;
}

// Keeps the best few, and only the best of each width.
void rank(std::vector<Candidate>& ranking, Candidate entrant, const Tree& tree) {
  const auto rival = std::ranges::find_if(ranking, [&](const Candidate& candidate) {
    return std::abs(candidate.totals.width - entrant.totals.width) < kDistinctWidth;
  });
  if (rival != ranking.end()) {
    if (rival->score <= entrant.score) return;
    ranking.erase(rival);
  }
  const auto place = std::ranges::upper_bound(ranking, entrant.score, {}, &Candidate::score);
  if (place == ranking.end() && ranking.size() == kFinalists) return;
  entrant.path = tree.path();
  entrant.slicing = tree.slicing();
  ranking.insert(place, std::move(entrant));
  if (ranking.size() > kFinalists) ranking.pop_back();
}

// The most that a search may take by its share of the run's core-seconds.
Seconds longest_by_core_share(const Totals& best, const Budget& budget) {
  if (budget.cluster_share() < 1) return kBusyClusterBudget;
  return best.is_long() ? Seconds() : kCompactBudget;
}

Seconds default_budget(const Candidate& best, const Scoring& scoring, const Budget& budget) {
  const Seconds run_time(best.score.seconds);
  const Seconds if_alone = budget.cluster_share() * run_time;
  return std::max(kBudgetShare * if_alone, std::min(kCompactCoreShare * scoring.cores() * run_time,
                                                    longest_by_core_share(best.totals, budget)));
}

}  // namespace

void Contest::enter(const Tree& tree, const Totals& totals, Start start, Seconds spent) {
  const Scoring& scoring = tree.scoring();
  const Score score = scoring.score(totals);
  const std::lock_guard lock(mutex_);
  rank(candidates_, {.totals = totals, .score = score, .start = start}, tree);
  if (score.excess > 0 && scoring.might_fit(totals)) {
    rank(gambles_, {.totals = totals, .score = {0, score.seconds}, .start = start, .gamble = true},
         tree);
  }

  const Candidate& best = candidates_.front();
  if (!last_progress_ || is_progress(best.score, *last_progress_)) {
    last_progress_ = best.score;
    spent_at_progress_ = std::max(spent_at_progress_, spent);
  }
  // Where the whole tree only just fits, the best that surely fits may be sliced into hours.
  const bool gamble_leads = !gambles_.empty() && gambles_.front().score < best.score;
  budget_.set_default(default_budget(gamble_leads ? gambles_.front() : best, scoring, budget_));
}

std::vector<Candidate> Contest::leaders() const {
  const std::lock_guard lock(mutex_);
  std::vector<Candidate> leaders;
  for (const Candidate& candidate : candidates_) {
    const Score best = candidates_.front().score;
    if (candidate.score <= Score{best.excess, best.seconds * kFinalistRatio}) {
      leaders.push_back(candidate);
    }
  }
  return leaders;
}

std::vector<Candidate> Contest::finalists() const {
  std::vector<Candidate> finalists = leaders();
  const std::lock_guard lock(mutex_);
  const auto faster = [&](const Candidate& gamble) {
    return is_progress(gamble.score, candidates_.front().score);
  };
  finalists.insert(finalists.begin(), gambles_.begin(), std::ranges::find_if_not(gambles_, faster));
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
  const bool is_long = candidates_.front().totals.is_long();
  const double patience = budget_.given() ? kGivenBudgetPatience
                          : is_long       ? kLongPatience
                                          : kPatience;
  return spent >= patience * spent_at_progress_;
}

}  // namespace harrow::order
