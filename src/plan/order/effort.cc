#include "plan/order/effort.h"

#include <algorithm>

#include "base/confinement.h"
#include "plan/order/tunables.h"

namespace harrow::order {

Seconds ordinary_search_time(const PlanOptions& options) {
  return std::max(kSearchShare * kOrdinaryShare * options.ceiling,
                  options.budget.value_or(Seconds()));
}

Seconds worth_of_run(Seconds run_time, double cores, const PlanOptions& options) {
  // A user who sets a budget thinks that even polishing is worth it.
  if (options.budget) return *options.budget / kPolishGain;
  return options.share < 1 || options.objective == Objective::kFlops ? cores * run_time : run_time;
}

Budget::Budget(const PlanOptions& options, const Deadline& deadline, double persistence)
    : options_(options),
      deadline_(deadline),
      persistence_(persistence),
      amount_(options.budget.value_or(ordinary_search_time(options))) {}

void Budget::set_default(Seconds amount, bool would_run) {
  if (given()) return;
  const Seconds ordinary = std::min(persistence_ * amount, ordinary_search_time(options_));
  const Seconds longest = would_run ? kSearchShare * options_.ceiling : Seconds();
  amount_ = std::max(ordinary, std::min(amount, longest));
}

// On an overloaded machine seconds of the clock buy next to nothing, so they last until they have
// bought a part of themselves.
bool Budget::has_lasted(Seconds amount) const {
  return deadline_.elapsed() >= amount && Seconds(counted_) >= kLeastBoughtShare * amount;
}

bool Budget::used_up(Seconds spent) const {
  if (hopeless_ && has_lasted(kHopelessBudget)) return true;
  return given() ? has_lasted(amount()) : spent >= amount();
}

bool Budget::stopped() const {
  return deadline_.stopped() ||
         deadline_.elapsed() >= std::max(amount(), ordinary_search_time(options_));
}

bool Effort::spend(double rotations) {
  heed_confinement();
  spent_ += rotations * kRotationTime;
  budget_.count(rotations * kRotationTime);
  return !exhausted();
}

bool Effort::exhausted() const {
  return (heeding_ && budget_.used_up(spent_)) || budget_.stopped();
}

}  // namespace harrow::order
