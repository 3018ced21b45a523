// How much one search thread has done, and whether it should go on.
//
// Effort is counted, not timed, so a seed gives the same plan on a busy machine as on an idle one.
// The clock matters only for a budget that the user set, and for the deadline.
#pragma once

#include <atomic>

#include "plan/deadline.h"
#include "plan/plan.h"

namespace harrow::order {

// Shared by the threads.
class Budget {
 public:
  Budget(const PlanOptions& options, const Deadline& deadline);

  // Has no effect on a budget that the user gave.
  void set_default(Seconds amount);

  double cluster_share() const { return cluster_share_; }
  bool given() const { return given_; }
  Seconds amount() const { return amount_.load(); }

  void count(Seconds effort) { counted_ += effort.count(); }

  // For a thread that has spent so much. The user's budget is in seconds of the clock, but on an
  // overloaded machine those buy next to nothing, so it lasts until it has bought a part of itself.
  bool used_up(Seconds spent) const;

  bool stopped() const { return deadline_.passed(); }

 private:
  const Deadline deadline_;
  const bool given_;
  const double cluster_share_;
  const Seconds longest_;
  std::atomic<Seconds> amount_;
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
