#include "plan/order/effort.h"

#include <algorithm>

#include "plan/order/tunables.h"

namespace harrow::order {

Budget::Budget(const PlanOptions& options, std::stop_token stop)
    : stop_(std::move(stop)),
      given_(options.budget.has_value()),
      longest_(options.budget.value_or(kLongestBudget)),
      amount_(longest_) {}

void Budget::set_default(Seconds amount) {
  if (!given_) amount_ = std::min(amount, longest_);
}

bool Budget::stopped() const {
  return stop_.stop_requested() || Clock::now() - began_ >= longest_;
}

bool Effort::spend(double rotations) {
  spent_ += rotations * kRotationTime;
  return !exhausted();
}

bool Effort::exhausted() const {
  return (heeding_ && !budget_.given() && spent_ >= budget_.amount()) || budget_.stopped();
}

}  // namespace harrow::order
