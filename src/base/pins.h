// Lets other threads go on reading a pool's allocations after their owner has finished with them,
// as a checkpoint does while its gang computes on.
//
// The owner pins allocations, and must then wait to change one. One that it gives back stays out of
// the pool until its reader releases the pin. If the pool runs short, it tells the readers to
// hurry, and at worst waits for them. So the memory bound holds as if nothing were pinned.
#pragma once

#include <atomic>
#include <vector>

namespace harrow {

// For any number of threads. Readers must release every pin, whatever happens to them.
class Pins {
 public:
  enum class Urge {
    kNone,
    kHurry,   // The pool is short of room, so what is still needed must be copied elsewhere.
    kGiveUp,  // The pool is ending, or the readers are.
  };

  explicit Pins(std::size_t count) : released_(count) {}

  std::size_t size() const { return released_.size(); }
  bool is_released(std::size_t pin) const { return released_[pin]; }
  void await_release(std::size_t pin) const { released_[pin].wait(false); }
  void release(std::size_t pin) {
    released_[pin] = true;
    released_[pin].notify_all();
  }

  Urge urge() const { return urge_; }
  void await_urge() const { urge_.wait(Urge::kNone); }
  // It never falls.
  void raise_urge(Urge urge) {
    for (Urge now = urge_; now < urge;) {
      if (urge_.compare_exchange_weak(now, urge)) return urge_.notify_all();
    }
  }

 private:
  std::vector<std::atomic<bool>> released_;
  std::atomic<Urge> urge_ = Urge::kNone;
};

}  // namespace harrow
