#include "wire/server/budget.h"

#include <algorithm>

#include "wire/tunables.h"

namespace harrow::wire {
namespace {

Bytes left_of(Bytes limit, Bytes used) {
  return limit - std::min(limit, used);
}

}  // namespace

Bytes MessageBudget::room_for(const Party& party) const {
  const Bytes peers = by_kind_[Party::kPeers];
  const Bytes reserve = party.kind == Party::kAdministrator ? 0 : kAdministratorsReserve;
  const Bytes clients = by_kind_[Party::kUser] + std::max(by_kind_[Party::kAdministrator], reserve);
  return std::min(left_of(kMessageBudget, peers + clients), party.kind == Party::kPeers
                                                                ? left_of(kCallsBudget, peers)
                                                                : left_of(kClientsBudget, clients));
}

Bytes MessageBudget::held_by(const Party& party) const {
  const auto own = by_user_.find(party.user);
  return own == by_user_.end() ? 0 : own->second;
}

bool MessageBudget::has_room(const Party& party, Bytes amount) const {
  const Bytes room = room_for(party);
  if (amount > room) return false;
  return party.kind != Party::kUser || held_by(party) + amount <= kHeldPerLeft * (room - amount);
}

std::vector<std::stop_source> MessageBudget::choose_recalls(const Party& party, Bytes amount) {
  if (party.kind != Party::kUser || room_for(party) >= kRoomForNewcomers + amount) return {};
  std::map<std::string_view, Bytes> loads;
  for (const BudgetShare* share : recallable_) loads[share->party_.user] += share->held_;
  std::vector<std::stop_source> recalls;
  // More than is asked for, since a user must also leave some room.
  for (Bytes freed = 0; freed < 2 * amount && !loads.empty();) {
    auto& [user, load] = *std::ranges::max_element(loads, {}, [](auto& one) { return one.second; });
    if (load <= held_by(party) + amount) break;
    const auto newest = std::ranges::find(
        recallable_, user, [](auto* share) { return std::string_view(share->party_.user); });
    recalls.push_back((*newest)->recall_);
    load -= (*newest)->held_;
    freed += (*newest)->held_;
    recallable_.erase(newest);
  }
  return recalls;
}

BudgetShare::~BudgetShare() {
  const std::lock_guard lock(budget_->mutex_);
  if (recall_.stop_possible()) budget_->recallable_.remove(this);
  if (is_extra_reply_) budget_->holds_extra_reply_[party_.kind] = false;
  budget_->by_kind_[party_.kind] -= held_;
  if (party_.kind == Party::kUser && held_ > 0 && (budget_->by_user_[party_.user] -= held_) == 0) {
    budget_->by_user_.erase(party_.user);
  }
}

bool BudgetShare::try_add(Bytes amount) {
  if (amount == 0) return true;
  std::unique_lock lock(budget_->mutex_);
  std::vector<std::stop_source> recalls = budget_->choose_recalls(party_, amount);
  const bool fits = budget_->has_room(party_, amount);
  if (fits) {
    if (party_.kind == Party::kUser) budget_->by_user_[party_.user] += amount;
    budget_->by_kind_[party_.kind] += amount;
    held_ += amount;
  }
  lock.unlock();
  for (std::stop_source& recall : recalls) recall.request_stop();
  return fits;
}

std::stop_token BudgetShare::allow_recall() {
  if (party_.kind != Party::kUser) return {};
  const std::lock_guard lock(budget_->mutex_);
  recall_ = std::stop_source();
  budget_->recallable_.push_front(this);
  return recall_.get_token();
}

bool BudgetShare::try_add_reply(Bytes amount) {
  if (try_add(amount)) return true;
  const std::lock_guard lock(budget_->mutex_);
  if (budget_->holds_extra_reply_[party_.kind]) return false;
  budget_->holds_extra_reply_[party_.kind] = is_extra_reply_ = true;
  return true;
}

}  // namespace harrow::wire
