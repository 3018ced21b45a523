// Where a gang asks whether a checkpoint is overdue, between the places that the plan has marked.
//
// The marks are spaced by predicted time, so a job that is ten times slower than predicted meets
// them ten times too seldom. But asking makes the members wait for each other, which would be too
// dear after every operation. So whenever they do ask, rank 0 also tells the others how much more
// of the predicted time to let pass before the next look, going by the pace that it has measured.
// Once it has a pace, a gang that keeps to its plan meets a mark first, and never looks in between,
// unless one operation takes longer than that. It is then cut into stages (execute/stages.h), with
// a look after each.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <utility>

#include "base/units.h"
#include "execute/tunables.h"

namespace harrow {

class Lookout {
 public:
  // A stride is a power of two of seconds, and is sent as a number of this many bits.
  static constexpr int kStrideBits = 6;

  // All members must agree on `is_early`.
  explicit Lookout(bool is_early = false) : stride_(is_early ? kEarlyFirstLook : kFirstLookAfter) {}

  // Returns whether to look after this operation. Every member gets the same answer.
  bool passes(Seconds predicted) { return (since_look_ += predicted) >= stride_; }

  Seconds stride() const { return stride_; }

  // For rank 0, which has been `busy` for so long in all: the stride that takes at most `wanted`.
  std::uint8_t stride_for(Seconds wanted, Seconds busy) const {
    const Seconds done = before_look_ + since_look_;
    double speed = std::fmin(done / busy, std::max(done, kFirstLookAfter) / kLeastTimeForAPace);
    if (since_look_ > Seconds{0}) speed = std::fmin(speed, since_look_ / (busy - busy_at_look_));
    const double exponent = std::log2(wanted.count() * speed) + kOneSecond;
    return std::fmin(std::fmax(exponent, 0), 2 * kOneSecond - 1);
  }

  // The same, at a look.
  std::uint8_t propose(Seconds wanted, Seconds busy) {
    const std::uint8_t stride = stride_for(wanted, busy);
    busy_at_look_ = busy;
    return stride;
  }

  static Seconds length_of(std::uint8_t stride) {
    return Seconds{std::ldexp(1.0, stride - kOneSecond)};
  }

  void agree_on(std::uint8_t stride) {
    before_look_ += std::exchange(since_look_, {});
    stride_ = length_of(stride);
  }

 private:
  static constexpr int kOneSecond = 1 << (kStrideBits - 1);

  Seconds stride_;  // These three are predicted times.
  Seconds since_look_{};
  Seconds before_look_{};
  Seconds busy_at_look_{};
};

}  // namespace harrow
