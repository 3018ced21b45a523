#include "schedule/gang_memory.h"

#include <utility>

namespace harrow {

GangMemory::Hold GangMemory::take(std::stop_token stop) {
  std::unique_lock lock(mutex_);
  wanted_ = true;
  recall_.request_stop();
  const bool free = freed_.wait(lock, stop, [this] { return !held_; });
  wanted_ = false;
  held_ = true;
  return {free ? this : nullptr, give_back};
}

GangMemory::Hold GangMemory::borrow(std::stop_source recall) {
  const std::lock_guard lock(mutex_);
  if (held_ || wanted_) return {nullptr, give_back};
  held_ = lent_ = true;
  recall_ = std::move(recall);
  return {this, give_back};
}

bool GangMemory::has_gang() {
  const std::lock_guard lock(mutex_);
  return wanted_ || (held_ && !lent_);
}

void GangMemory::give_back(GangMemory* memory) {
  const std::lock_guard lock(memory->mutex_);
  memory->held_ = memory->lent_ = false;
  memory->freed_.notify_all();
}

}  // namespace harrow
