// This process's threads, as the kernel sees them. Looking touches no disk.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/hang_detection/watched_thread.h"

namespace harrow::hang_detection {

struct ThreadSample {
  enum class State {
    kRunnable,   // Whether or not it gets a processor.
    kListening,  // For sockets, signals or a child.
    kAsleep,     // On a lock, a condition or a timer.
    kHeld,       // In any other call, which means a disk.
    kStopped,    // By a debugger, say.
  };

  pid_t id = 0;
  std::string name;
  State state = State::kRunnable;
  Seconds cpu{};
  std::optional<Pulse> pulse;     // If it is watched.
  bool stopped_off_disk = false;  // It is kStopped, and not in a call that means a disk.
  Seconds user_cpu{};             // The part of `cpu` outside the kernel. Only if it is watched.
};

// Leaves out what the system does not show. A thread that was harmlessly idle in an `earlier`
// sample, and has not run since, is not looked up again.
std::vector<ThreadSample> sample_threads(const std::vector<ThreadSample>& earlier = {});

}  // namespace harrow::hang_detection
