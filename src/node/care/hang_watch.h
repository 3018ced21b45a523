// Looks at the node's threads, and says when one has hung. The node then gives up its lease, and
// with it every gang, office and copy, so that the others meet a failure that they know: an absent
// node. It returns by itself when the thread does.
#pragma once

#include <atomic>
#include <mutex>
#include <string>
#include <thread>

#include "base/units.h"

namespace harrow {

class HangWatch {
 public:
  HangWatch();

  // Empty while the node is fit for work. Otherwise a sentence for clients. For any thread.
  std::string ailment() const;
  // Too slow for a sound disk, though not slow enough to withdraw for.
  bool disk_crawls() const { return disk_crawls_; }
  // As of the last look. The node withdraws if that goes on.
  bool work_spins() const { return work_spins_; }

 private:
  void watch(std::stop_token stop);

  std::atomic<bool> disk_crawls_ = false;
  std::atomic<bool> work_spins_ = false;
  mutable std::mutex mutex_;  // Never held during a look, or a write to the log.
  std::string found_;
  Clock::time_point looked_at_ = Clock::now();
  std::jthread thread_;
};

}  // namespace harrow
