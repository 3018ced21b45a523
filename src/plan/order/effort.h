// How much one search thread has done, and whether it should go on.
//
// Effort is counted, not timed, so a seed gives the same plan on a busy machine as on an idle one.
// The clock matters only for a budget that the user set, and for the deadline.
#pragma once

#include <atomic>

#include "plan/deadline.h"
#include "plan/plan.h"

namespace harrow::order {

// The longest that the search for an ordinary job may take, by the clock.
Seconds ordinary_search_time(const PlanOptions& options);

// The planning that takes as much from the user as a run of so long. Alone on a cluster the user
// waits for both. On a busy one, planning takes one core from other jobs, and the run all of its.
// So it is for a user who ranks by flops.
Seconds worth_of_run(Seconds run_time, double cores, const PlanOptions& options);

// Shared by the threads.
class Budget {
 public:
  // Of `deadline` only the start and the stop token matter. `persistence` multiplies the default.
  // `options` must outlive the budget.
  Budget(const PlanOptions& options, const Deadline& deadline, double persistence = 1);
  Budget(PlanOptions&&, const Deadline&, double = 1) = delete;

  // Has no effect on a budget that the user gave. It goes beyond ordinary_search_time() only for a
  // job that would really be run.
  void set_default(Seconds amount, bool would_run);

  // Whether to spend so much on what is likely to save only this share of the run.
  bool justifies(Seconds effort, double saved_share) const {
    return effort <= saved_share * worth_.load();
  }
  void set_run(Seconds time, double cores) { worth_ = worth_of_run(time, cores, options_); }

  // While every tree is hopeless, the search has only kHopelessBudget.
  void set_hopeless(bool hopeless) { hopeless_ = hopeless; }

  double cluster_share() const { return options_.share; }
  double persistence() const { return persistence_; }
  bool given() const { return options_.budget.has_value(); }
  Seconds amount() const { return amount_.load(); }

  void count(Seconds effort) { counted_ += effort.count(); }

  // For a thread that has spent so much.
  bool used_up(Seconds spent) const;

  bool stopped() const;

 private:
  bool has_lasted(Seconds amount) const;

  const PlanOptions& options_;
  const Deadline deadline_;
  const double persistence_;
  std::atomic<Seconds> amount_;
  std::atomic<Seconds> worth_{};
  std::atomic<bool> hopeless_ = false;
  std::atomic<double> counted_ = 0;  // Seconds, by all threads.
};

class Effort {
 public:
  explicit Effort(Budget& budget) : budget_(budget) {}

  // Counts work that takes as long as trying so many rotations. False means give up.
  bool spend(double rotations);

  // Until this is called, only the deadline ends the effort.
  void heed_budget() { heeding_ = true; }

  bool exhausted() const;

  // What it would take on an idle machine.
  Seconds spent() const { return spent_; }

 private:
  Budget& budget_;
  Seconds spent_{};
  bool heeding_ = false;
};

}  // namespace harrow::order
