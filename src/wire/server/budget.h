// Counts memory that many threads hold, so that it can be refused before it is allocated.
#pragma once

#include <atomic>
#include <memory>

#include "base/units.h"

namespace harrow::wire {

// One holder's part of a shared count, given back when it ends.
class BudgetShare {
 public:
  using Total = std::shared_ptr<std::atomic<Bytes>>;

  explicit BudgetShare(Total total) : total_(std::move(total)) {}
  BudgetShare(const BudgetShare&) = delete;
  BudgetShare& operator=(const BudgetShare&) = delete;
  ~BudgetShare() { set(0); }

  Bytes held() const { return held_; }

  void set(Bytes amount) {
    *total_ += amount - held_;
    held_ = amount;
  }

  // Unless that would take the total beyond `limit`.
  bool try_add(Bytes amount, Bytes limit) {
    if (amount > limit || *total_ > limit - amount) return false;
    set(held_ + amount);
    return true;
  }

 private:
  Total total_;
  Bytes held_ = 0;
};

}  // namespace harrow::wire
