// Samples the node's threads, and says when one has hung. The node then gives up its lease, and
// with it its gang, its elected roles and its copies. So the other nodes need no handling for
// hangs: they see a node that is absent. It rejoins by itself once the thread moves again.
#pragma once

#include <mutex>
#include <string>
#include <thread>

#include "base/hang_detection/symptoms.h"
#include "base/units.h"

namespace harrow {

class HangWatch {
 public:
  HangWatch();

  // Empty while the node is fit for work. Otherwise a sentence for clients. For any thread.
  std::string ailment() const;
  // As of the last look. For any thread.
  hang_detection::Symptoms symptoms() const;

 private:
  void watch(std::stop_token stop);

  mutable std::mutex mutex_;  // Never held during a look, or a write to the log.
  std::string found_;
  hang_detection::Symptoms symptoms_;
  Clock::time_point looked_at_ = Clock::now();
  std::jthread thread_;
};

}  // namespace harrow
