// Holds up a real process's syncs of certain files, by tracing it. Its other threads run on, as
// they do when a disk hangs. The process must descend from this one.
#pragma once

#include <sys/types.h>

#include <future>
#include <map>
#include <string>
#include <thread>

#include "base/units.h"

namespace harrow {

class SlowDisk {
 public:
  // Each sync of a file whose path contains `files` takes `delay` longer, while this object lives.
  // Throws Unavailable if the system forbids tracing.
  SlowDisk(pid_t process, std::string files, Seconds delay);

 private:
  void trace(std::promise<int> attached, std::stop_token stop);
  int attach() const;
  void handle_stop(pid_t thread, int status);
  bool begins_sync(pid_t thread) const;

  const pid_t process_;
  const std::string files_;
  const Seconds delay_;
  std::map<pid_t, Clock::time_point> held_;  // Threads, and since when.
  std::jthread tracer_;                      // The kernel lets go of the process when it ends.
};

}  // namespace harrow
