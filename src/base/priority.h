// Who gets a busy processor first. Any thread may give way, but only root may take precedence or
// take it back, and a new thread or process starts where its maker stands. So etcd, and the
// threads that tend it, stay where the process started, and all others step back from there.
#pragma once

#include <condition_variable>
#include <functional>
#include <future>
#include <mutex>
#include <thread>

namespace harrow {

// The niceness added to the process's first. Five more are worth a third as much of a processor.
enum class Priority {
  kLiveness = 9,    // Renewals, and the watch for hangs. Hundreds of them must not outrun etcd.
  kService = 11,    // Calls and reports. One coordinator must keep up with hundreds of members.
  kTransport = 15,  // Linking a gang, fetching its inputs, and moving its tensors.
  kPlanning = 17,   // Ahead of computing, since a user is waiting.
  kComputing = 19,
};

// For the calling thread, and any that it starts. This only tunes, so it may fail.
void step_back_to(Priority priority);
bool stands_behind(Priority priority);

// Lets the calling thread keep its core for longer at a time, so that its tiles stay in the cache.
// It gets no larger share, and threads with the usual turns still interrupt it when they wake.
// Linux heeds the length from 6.12 on. This only tunes, so it may fail.
void take_long_turns();

// Does work at the priority of the thread that made it, for threads that have since stepped back.
class PriorityKeeper {
 public:
  // Returns when `work` has, and throws what it throws. For one thread at a time.
  void run(std::function<void()> work);

 private:
  void serve(std::stop_token stop);

  std::mutex mutex_;
  std::condition_variable_any posted_;
  std::packaged_task<void()> task_;
  std::jthread thread_{[this](std::stop_token stop) { serve(stop); }};
};

}  // namespace harrow
