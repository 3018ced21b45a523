#include "wire/server/budget.h"

#include <algorithm>

#include "wire/tunables.h"

namespace harrow::wire {
namespace {

Bytes left_of(Bytes limit, Bytes used) {
  return limit - std::min(limit, used);
}

}  // namespace

bool MessageBudget::has_room(const Party& party, Bytes amount) const {
  const Bytes peers = by_kind_[Party::kPeers];
  const Bytes reserve = party.kind == Party::kAdministrator ? 0 : kAdministratorsReserve;
  const Bytes clients = by_kind_[Party::kUser] + std::max(by_kind_[Party::kAdministrator], reserve);
  const Bytes room = std::min(left_of(kMessageBudget, peers + clients),
                              party.kind == Party::kPeers ? left_of(kCallsBudget, peers)
                                                          : left_of(kClientsBudget, clients));
  if (amount > room) return false;
  if (party.kind != Party::kUser) return true;
  const auto own = by_user_.find(party.user);
  const Bytes held = own == by_user_.end() ? 0 : own->second;
  return held + amount <= kHeldPerLeft * (room - amount);
}

BudgetShare::~BudgetShare() {
  const std::lock_guard lock(budget_->mutex_);
  if (is_extra_reply_) budget_->holds_extra_reply_[party_.kind] = false;
  budget_->by_kind_[party_.kind] -= held_;
  if (party_.kind == Party::kUser && held_ > 0 && (budget_->by_user_[party_.user] -= held_) == 0) {
    budget_->by_user_.erase(party_.user);
  }
}

bool BudgetShare::try_add(Bytes amount) {
  if (amount == 0) return true;
  const std::lock_guard lock(budget_->mutex_);
  if (!budget_->has_room(party_, amount)) return false;
  if (party_.kind == Party::kUser) budget_->by_user_[party_.user] += amount;
  budget_->by_kind_[party_.kind] += amount;
  held_ += amount;
  return true;
}

bool BudgetShare::try_add_reply(Bytes amount) {
  if (try_add(amount)) return true;
  const std::lock_guard lock(budget_->mutex_);
  if (budget_->holds_extra_reply_[party_.kind]) return false;
  budget_->holds_extra_reply_[party_.kind] = is_extra_reply_ = true;
  return true;
}

}  // namespace harrow::wire
