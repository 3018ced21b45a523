#include "node/care/office.h"

#include "node/tunables.h"

namespace harrow {
namespace {

constexpr char kRole[] = "caretaker";

}  // namespace

bool Office::hold() {
  const std::optional<LiveNode> self = parts_.self();
  const bool abstains = resigned_at_ && Clock::now() - *resigned_at_ < kAbstentionTime;
  if (!self || !(tenure_ || (parts_.may_allocate() && !abstains))) return false;
  tenure_ = campaign(parts_.ledger, kRole, *self);
  if (tenure_->incarnation != self->incarnation) tenure_.reset();
  return tenure_.has_value();
}

bool Office::step_aside() {
  if (resigned_at_ && Clock::now() - *resigned_at_ < kResignationGap) return false;
  resign(parts_.ledger, tenure_.value());
  tenure_.reset();
  resigned_at_ = Clock::now();
  return true;
}

}  // namespace harrow
