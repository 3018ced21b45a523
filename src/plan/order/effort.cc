#include "plan/order/effort.h"

#include <algorithm>

#include "plan/order/tunables.h"

namespace harrow::order {

Budget::Budget(const PlanOptions& options, const Deadline& deadline)
    : deadline_(deadline),
      given_(options.budget.has_value()),
      cluster_share_(options.share),
      longest_(kSearchShare * options.ceiling),
      amount_(options.budget.value_or(longest_)) {}

void Budget::set_default(Seconds amount) {
  if (!given_) amount_ = std::min(amount, longest_);
}

bool Budget::used_up(Seconds spent) const {
  if (!given_) return spent >= amount();
  return deadline_.elapsed() >= amount() && Seconds(counted_) >= kLeastBoughtShare * amount();
}

bool Effort::spend(double rotations) {
  spent_ += rotations * kRotationTime;
  budget_.count(rotations * kRotationTime);
  return !exhausted();
}

bool Effort::exhausted() const {
  return (heeding_ && budget_.used_up(spent_)) || budget_.stopped();
}

}  // namespace harrow::order
