#include "plan/order/contest.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <ranges>

#include "plan/order/tunables.h"

namespace harrow::order {
namespace {

bool is_progress(const Score& score, const Score& before) {
  return Score{score.excess, score.seconds * kProgress} < before;
}

// log2 of its memory times its work. A large operand takes memory that the peak does not show.
double burden(const Candidate& candidate) {
  const Totals& totals = candidate.totals;
  return totals.peak_width + totals.has_large_operand + std::log2(totals.work);
}

Candidate with_tree(Candidate entrant, const Tree& tree) {
  entrant.path = tree.path();
  entrant.slicing = tree.slicing();
  return entrant;
}

// Keeps the best few, and only the best of those that resemble each other.
void rank(std::vector<Candidate>& ranking, const Candidate& entrant, const Tree& tree) {
  const auto rival = std::ranges::find_if(ranking, [&](const Candidate& candidate) {
    return candidate.totals.resembles(entrant.totals);
  });
  if (rival != ranking.end()) {
    if (rival->score <= entrant.score) return;
    ranking.erase(rival);
  }
  const auto place = std::ranges::upper_bound(ranking, entrant.score, {}, &Candidate::score);
  if (place == ranking.end() && ranking.size() == kFinalists) return;
  ranking.insert(place, with_tree(entrant, tree));
  if (ranking.size() > kFinalists) ranking.pop_back();
}

// Only laying them out tells which will fit, so it keeps a range from the fastest to the leanest.
void rank_gamble(std::vector<Candidate>& gambles, const Candidate& entrant, const Tree& tree) {
  const auto outdoes = [](const Candidate& one, const Candidate& other) {
    return one.score <= other.score &&
           one.totals.has_large_operand <= other.totals.has_large_operand &&
           (one.start == Start::kPlainSweep || other.start != Start::kPlainSweep) &&
           one.totals.peak_width < other.totals.peak_width + kDistinctPeak;
  };
  if (std::ranges::any_of(gambles, [&](const Candidate& old) { return outdoes(old, entrant); })) {
    return;
  }
  std::erase_if(gambles, [&](const Candidate& old) { return outdoes(entrant, old); });
  gambles.insert(std::ranges::upper_bound(gambles, entrant.score, {}, &Candidate::score),
                 with_tree(entrant, tree));
  if (gambles.size() <= kGambles) return;
  // The fastest stays, and so do plain sweeps, which are the likeliest to fit.
  const auto worth = [&](std::size_t i) {
    return std::tuple(gambles[i].start == Start::kPlainSweep, !gambles[i].totals.has_large_operand,
                      -gambles[i].totals.peak_width);
  };
  gambles.erase(gambles.begin() +
                std::ranges::min(std::views::iota(std::size_t{1}, gambles.size()), {}, worth));
}

// Annealing may wear away the narrow places that parts need, so each start keeps its own, and a
// plain sweep is never dropped for another start.
void rank_too_wide(std::vector<Candidate>& ranking, const Candidate& entrant, const Tree& tree) {
  const auto rival = std::ranges::find_if(ranking, [&](const Candidate& old) {
    return old.start == entrant.start && old.totals.resembles(entrant.totals);
  });
  if (rival == ranking.end()) {
    ranking.push_back(with_tree(entrant, tree));
  } else if (entrant.score.seconds < rival->score.seconds) {
    *rival = with_tree(entrant, tree);
  }
  if (ranking.size() <= kTooWideOrders) return;
  ranking.erase(std::ranges::max_element(ranking, {}, [](const Candidate& one) {
    return std::pair(one.start != Start::kPlainSweep, burden(one));
  }));
}

// The most that a search may take by its share of the run's core-seconds.
Seconds longest_by_core_share(bool is_long, const Budget& budget) {
  if (budget.cluster_share() < 1) return kBusyClusterBudget;
  return is_long ? Seconds() : kCompactBudget;
}

Seconds default_budget(const Candidate& best, bool is_long, const Tree& tree,
                       const Budget& budget) {
  const double core_share =
      tree.graph().size() >= kLargeNetwork ? kLargeCoreShare : kCompactCoreShare;
  const Seconds run_time(best.score.seconds);
  const Seconds if_alone = budget.cluster_share() * run_time;
  return std::max(kBudgetShare * if_alone, std::min(core_share * tree.scoring().cores() * run_time,
                                                    longest_by_core_share(is_long, budget)));
}

}  // namespace

bool Findings::counts_as_long(const Candidate& candidate) const {
  return candidate.totals.is_long() || long_seconds < kMostGainOfEnds * candidate.score.seconds;
}

void Findings::include(Findings earlier) {
  if (earlier.nearest && (!nearest || burden(*earlier.nearest) < burden(*nearest))) {
    nearest = std::move(earlier.nearest);
  }
  if (finalists.empty()) finalists = std::move(earlier.finalists);
  if (too_wide.empty()) too_wide = std::move(earlier.too_wide);
  least_work = std::min(least_work, earlier.least_work);
  least_seconds = std::min(least_seconds, earlier.least_seconds);
  leader_seconds = std::min(leader_seconds, earlier.leader_seconds);
  long_seconds = std::min(long_seconds, earlier.long_seconds);
  hopeless &= earlier.hopeless;
  spent += earlier.spent;
}

void Contest::enter(const Tree& tree, const Totals& totals, Start start, Seconds spent) {
  const Scoring& scoring = tree.scoring();
  const Score score = scoring.score(totals);
  const std::lock_guard lock(mutex_);
  const Candidate entrant{.totals = totals, .score = score, .start = start};
  note(entrant, tree);
  rank(candidates_, entrant, tree);
  if (start == Start::kPlainSweep && score.excess == 0) {
    const auto key = [](const Candidate& one) {
      return std::pair(one.totals.has_large_operand, one.score);
    };
    if (!plain_ || key(entrant) < key(*plain_)) plain_ = with_tree(entrant, tree);
  }
  if (score.excess > 0 && scoring.might_fit(totals)) {
    rank_gamble(gambles_,
                {.totals = totals, .score = {0, score.seconds}, .start = start, .gamble = true},
                tree);
  }

  const Candidate& best = candidates_.front();
  if (!last_progress_ || is_progress(best.score, *last_progress_)) {
    last_progress_ = best.score;
    spent_at_progress_ = std::max(spent_at_progress_, spent);
  }
  set_budget(tree);
}

void Contest::note(const Candidate& entrant, const Tree& tree) {
  if (!findings_.nearest || burden(entrant) < burden(*findings_.nearest)) {
    findings_.nearest = with_tree(entrant, tree);
  }
  if (tree.scoring().narrow_enough(entrant.totals)) {
    findings_.least_work = std::min(findings_.least_work, entrant.totals.work);
    findings_.least_seconds = std::min(findings_.least_seconds, entrant.score.seconds);
    fewest_slices_ = std::min(fewest_slices_, entrant.totals.slices);
    if (entrant.totals.slices == fewest_slices_ &&
        entrant.totals.peak_width + kNearlyTooWide > tree.scoring().cluster_width())
      rank_too_wide(findings_.too_wide, entrant, tree);
  }
  if (entrant.score.excess == 0 && entrant.totals.is_long())
    findings_.long_seconds = std::min(findings_.long_seconds, entrant.score.seconds);
  const Seconds time(tree.scoring().limits_time() ? entrant.score.seconds : 0);
  if (std::max(std::exp2(entrant.score.excess), time / kAbsurdTime) < kHopelessRatio) {
    findings_.hopeless = false;
    budget_.set_hopeless(false);
  }
}

// The budget is a share of the time of the candidate that is likely to be run. That need not be the
// best one that surely fits: if the unsliced tree is slightly too wide, that one may be sliced so
// far that it would take years.
void Contest::set_budget(const Tree& tree) {
  const Scoring& scoring = tree.scoring();
  const Candidate& best = candidates_.front();
  const Seconds time(best.score.seconds);
  const bool gamble_leads = !gambles_.empty() && gambles_.front().score < best.score;
  const bool fits =
      best.score.excess == 0 && !is_oversliced(best.totals.work / findings_.least_work, time);
  const Candidate& likely = gamble_leads ? gambles_.front() : fits ? best : *findings_.nearest;
  const Seconds run_time(likely.score.seconds);
  const bool would_run = (gamble_leads || fits) && scoring.limits_time() && run_time < kAbsurdTime;
  const bool is_long = findings_.counts_as_long(likely);
  budget_.set_default(default_budget(likely, is_long, tree, budget_), would_run);
  budget_.set_run(budget_.persistence() * run_time, scoring.cores());
  const double share = is_long ? kLongLeastShare : kLeastShareOfRun;
  least_search_ = would_run ? share * budget_.cluster_share() * run_time : Seconds();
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

Findings Contest::findings() const {
  const std::vector<Candidate> sure = leaders();
  const double leader_seconds = best_seconds();
  const std::lock_guard lock(mutex_);
  Findings findings = findings_;
  findings.leader_seconds = leader_seconds;
  const auto slower = std::ranges::find_if_not(gambles_, [&](const Candidate& gamble) {
    return is_progress(gamble.score, candidates_.front().score);
  });
  findings.finalists.assign(gambles_.begin(), slower);
  findings.finalists.insert(findings.finalists.end(), sure.begin(), sure.end());
  std::copy_if(
      slower, gambles_.end(), std::back_inserter(findings.finalists), [&](const Candidate& gamble) {
        return gamble.totals.is_long() && gamble.score.seconds < kFinalistRatio * leader_seconds;
      });
  if (plain_) findings.finalists.push_back(*plain_);
  return findings;
}

double Contest::best_seconds() const {
  const std::lock_guard lock(mutex_);
  const bool fits = !candidates_.empty() && candidates_.front().score.excess == 0;
  return fits ? candidates_.front().score.seconds : std::numeric_limits<double>::infinity();
}

bool Contest::is_compact() const {
  const std::lock_guard lock(mutex_);
  return !candidates_.empty() && !findings_.counts_as_long(candidates_.front());
}

bool Contest::converged(Seconds spent) const {
  const std::lock_guard lock(mutex_);
  if (candidates_.empty()) return true;  // Every start was hopeless.
  const bool is_long = findings_.counts_as_long(candidates_.front());
  const double patience = budget_.given() ? kGivenBudgetPatience
                          : is_long       ? kLongPatience
                                          : kPatience;
  return spent >= budget_.persistence() * patience * spent_at_progress_ &&
         spent >= std::min(least_search_, kMostPatience * spent_at_progress_);
}

}  // namespace harrow::order
