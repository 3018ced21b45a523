// How much one search thread has done, and whether it should go on.
//
// Effort is counted, not timed, so a seed gives the same plan on a busy machine as on an idle one.
// The clock matters only for a budget that the user set, and for the longest budget.
#pragma once

#include <atomic>
#include <stop_token>

#include "plan/plan.h"

namespace harrow::order {

// Shared by the threads.
class Budget {
 public:
  Budget(const PlanOptions& options, std::stop_token stop);

  // Has no effect on a budget that the user gave.
  void set_default(Seconds amount);

  bool given() const { return given_; }
  Seconds amount() const { return amount_.load(); }

  // By the stop token or by the clock.
  bool stopped() const;

 private:
  const std::stop_token stop_;
  const bool given_;
  const Seconds longest_;
  const Clock::time_point began_ = Clock::now();
  std::atomic<Seconds> amount_;
};

class Effort {
 public:
  explicit Effort(const Budget& budget) : budget_(budget) {}

  // Counts work that takes as long as trying so many rotations. False means give up.
  bool spend(double rotations);

  // Until this is called, only a stop ends the effort.
  void heed_budget() { heeding_ = true; }

  bool exhausted() const;

  // What it would take on an idle machine.
  Seconds spent() const { return spent_; }

 private:
  const Budget& budget_;
  Seconds spent_{};
  bool heeding_ = false;
};

}  // namespace harrow::order
