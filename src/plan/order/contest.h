// What the search's threads share: the best candidates so far, and whether to go on.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <stop_token>
#include <vector>

#include "plan/order/tree.h"

namespace harrow::order {

// Where a tree came from, before annealing.
enum class Start { kGreedy, kSweep };

struct Candidate {
  SsaPath path;
  Slicing slicing;
  Totals totals;
  Score score;
  Start start = Start::kGreedy;
};

// Thread-safe.
class Contest {
 public:
  Contest(const PlanOptions& options, std::stop_token stop);

  void enter(const Tree& tree, const Totals& totals, Start start);

  // Best first, of different widths, and all with a chance of being the fastest.
  std::vector<Candidate> finalists() const;

  // Infinite until some candidate fits.
  double best_seconds() const;

  // The user's, or else one that follows from the best candidate so far.
  Seconds budget() const { return Seconds(budget_seconds_.load()); }

  bool stopped() const;      // By the user: with the stop token, or by a budget of their own.
  bool out_of_time() const;  // Stopped, or past the budget.

  // Counts a round of so many annealing passes.
  void count_effort(double passes);
  bool converged() const;

 private:
  const std::stop_token stop_;
  const bool budget_given_;
  const Clock::time_point began_ = Clock::now();
  std::atomic<double> budget_seconds_;

  mutable std::mutex mutex_;
  std::vector<Candidate> candidates_;  // Best first.
  std::optional<Score> last_progress_;
  double effort_ = 0;
  double effort_at_progress_ = 0;
};

}  // namespace harrow::order
