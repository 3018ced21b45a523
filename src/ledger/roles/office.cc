#include "ledger/roles/office.h"

#include "ledger/tunables.h"

namespace harrow {

bool Office::hold() {
  const std::optional<LiveNode> self = self_();
  const bool abstains = resigned_at_ && Clock::now() - *resigned_at_ < kAbstentionTime;
  if (!self || !(tenure_ || (eligible_() && !abstains))) return false;
  // A damaged member could hide a vacancy from glances, so they are trusted only for a while.
  const bool stood_lately = stood_at_ && Clock::now() - *stood_at_ < kLedgerPatience;
  if (!tenure_ && stood_lately && seems_taken(ledger_, role_, *self)) return false;
  tenure_ = campaign(ledger_, role_, *self);
  stood_at_ = Clock::now();
  if (tenure_->incarnation != self->incarnation) tenure_.reset();
  return tenure_.has_value();
}

bool Office::held() const {
  const std::optional<LiveNode> self = self_();
  return self && tenure_ && tenure_->incarnation == self->incarnation;
}

bool Office::step_aside() {
  if (resigned_at_ && Clock::now() - *resigned_at_ < kResignationGap) return false;
  resign(ledger_, tenure_.value());
  tenure_.reset();
  resigned_at_ = Clock::now();
  return true;
}

}  // namespace harrow
