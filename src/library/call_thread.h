// The thread of a call. It then waits for another, since a new thread would have to generate its
// kernels, start its helpers and compile the plan's phases again.
#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>

#include "base/units.h"

namespace harrow::library {

class CallThread {
 public:
  // An idle one, or else a new one. `work` must not throw.
  static std::unique_ptr<CallThread> start(std::function<void()> work);
  // Waits for the work to end.
  static void give_back(std::unique_ptr<CallThread> thread);
  static void end_idle_ones();

  // For work on such a thread: frees what earlier calls have left there.
  static void free_what_is_kept();

  // Whether the work has ended.
  bool wait(Seconds time);

 private:
  void serve(const std::stop_token& stop);

  std::mutex mutex_;
  std::function<void()> work_;  // Guarded by the mutex. Empty once it has ended.
  std::condition_variable_any changed_;
  std::jthread thread_{[this](const std::stop_token& stop) { serve(stop); }};  // Ends first.
};

}  // namespace harrow::library
