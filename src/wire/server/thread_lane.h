// A queue of tasks, served by up to a fixed number of threads that exist only while needed. Parties
// take turns, so one with many tasks does not hold up the others.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "wire/server/budget.h"

namespace harrow::wire {

class ThreadLane {
 public:
  ThreadLane(std::string name, unsigned threads);
  ~ThreadLane();

  // Tasks must not throw. Once stopped, drops the task.
  void post(const Party& party, std::function<void()> task);
  void post(std::function<void()> task) { post({}, std::move(task)); }
  bool has_backlog();

  // Waits for running tasks and drops the rest.
  void stop();

 private:
  struct Slot {
    std::thread thread;
    bool running = false;
  };

  void start_thread();
  std::function<void()> take_task();
  void serve(Slot& slot);

  const std::string name_;
  std::mutex mutex_;
  std::condition_variable wake_;
  std::map<Party, std::deque<std::function<void()>>> tasks_;  // None is empty.
  std::size_t queued_ = 0;
  Party last_served_;
  std::vector<Slot> slots_;
  std::size_t idle_ = 0;
  bool stopped_ = false;
};

}  // namespace harrow::wire
