#include "schedule/gang_memory.h"

#include <algorithm>
#include <utility>

namespace harrow {

GangMemory::Hold GangMemory::take(Bytes bytes, std::stop_token stop) {
  std::unique_lock lock(mutex_);
  if (!freed_.wait(lock, stop, [this] { return !claimed_; })) return {nullptr, end_claim};
  const bool granted = claim(lock, bytes, stop);
  lock.unlock();
  Hold hold(this, end_claim);
  if (!granted) hold.reset();
  return hold;
}

bool GangMemory::take_more(Bytes bytes, std::stop_token stop) {
  std::unique_lock lock(mutex_);
  return claim(lock, std::max(bytes, claimed_.value()), stop);
}

bool GangMemory::claim(std::unique_lock<std::mutex>& lock, Bytes bytes,
                       const std::stop_token& stop) {
  claimed_ = std::min(bytes, size_);
  const auto fits = [this] { return *claimed_ + lent_.value_or(0) <= size_; };
  if (!fits()) recall_.request_stop();
  return freed_.wait(lock, stop, fits);
}

std::optional<GangMemory::Loan> GangMemory::borrow(Bytes least, Bytes most,
                                                   std::stop_source recall) {
  const std::lock_guard lock(mutex_);
  const Bytes free = size_ - claimed_.value_or(0);
  if (lent_ || free < least) return std::nullopt;
  lent_ = std::min(free, most);
  recall_ = std::move(recall);
  return Loan{{this, end_loan}, *lent_};
}

Bytes GangMemory::borrow_more(Loan& loan, Bytes least, Bytes most) {
  const std::lock_guard lock(mutex_);
  const Bytes free = size_ - std::min(size_, claimed_.value_or(0) + loan.bytes);
  const Bytes more = free < least ? 0 : std::min(free, most);
  lent_ = loan.bytes += more;
  return more;
}

bool GangMemory::has_gang() {
  const std::lock_guard lock(mutex_);
  return claimed_.has_value();
}

void GangMemory::end_claim(GangMemory* memory) {
  const std::lock_guard lock(memory->mutex_);
  memory->claimed_.reset();
  memory->freed_.notify_all();
}

void GangMemory::end_loan(GangMemory* memory) {
  const std::lock_guard lock(memory->mutex_);
  memory->lent_.reset();
  memory->freed_.notify_all();
}

}  // namespace harrow
