// When a stage of planning must make do with the best that it has.
#pragma once

#include <stop_token>
#include <utility>

#include "base/units.h"

namespace harrow {

class Deadline {
 public:
  Deadline() = default;  // Never passes.
  Deadline(Seconds from_now, std::stop_token stop) : allowed_(from_now), stop_(std::move(stop)) {}

  // With the same start and stop token.
  Deadline moved_to(Seconds from_start) const {
    Deadline moved = *this;
    moved.allowed_ = from_start;
    return moved;
  }

  Seconds elapsed() const { return Clock::now() - began_; }

  // By the clock, or by the stop token.
  bool passed() const { return stopped() || elapsed() >= allowed_; }
  bool stopped() const { return stop_.stop_requested(); }

 private:
  Clock::time_point began_ = Clock::now();
  Seconds allowed_ = Seconds::max();
  std::stop_token stop_;
};

}  // namespace harrow
