// Holds the send buffers of some TCP connections at their SendWindows. The kernel keeps a byte in
// that buffer until it is acknowledged, so this bounds what is in flight. All bulk traffic between
// machines has one: a member's links to its gang, each upload, and each file that a node serves.
#pragma once

#include "wire/pacing/send_windows.h"

namespace harrow::wire {

// For one thread at a time. It only tunes, so it never fails.
class SendLimiter {
 public:
  // Leaves out connections on loopback, which has no queue in which bytes could wait.
  SendLimiter(std::vector<int> descriptors, Bytes largest_window);

  void add(int descriptor);

  // To be called at least every kSendWindowPeriod while they send, and never once one is closed.
  void adjust_if_due();

 private:
  void apply_windows();

  std::vector<int> descriptors_;
  SendWindows windows_;
  std::vector<Bytes> applied_;
  Clock::time_point measured_at_ = Clock::now();
};

}  // namespace harrow::wire
