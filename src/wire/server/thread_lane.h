// A queue of tasks, served by up to a fixed number of threads that exist only while needed. Parties
// take turns, so one with many tasks does not hold up the others.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "wire/server/budget.h"

namespace harrow::wire {

class ThreadLane {
 public:
  // Users together never occupy the last `reserved` threads, and one user leaves as many again.
  ThreadLane(std::string name, unsigned threads, unsigned reserved = 0);
  ~ThreadLane();

  // Tasks must not throw. Once stopped, drops the task.
  void post(const Party& party, std::function<void()> task);
  // For a task after which no other may come: waits until the lane has a thread.
  void post(std::function<void()> task);
  void await_thread();
  // For all lanes whose tasks came when the system had no thread to give. A server's loop calls it.
  static void start_missing_threads();
  bool has_backlog();

  // Waits for running tasks and drops the rest.
  void stop();

 private:
  struct Slot {
    std::thread thread;
    bool running = false;
  };

  using Queues = std::map<Party, std::deque<std::function<void()>>>;  // None is empty.

  bool lacks_thread() const;
  void start_thread();
  bool may_run(const Party& party) const;
  Queues::iterator next_queue();
  void serve(Slot& slot);

  const std::string name_;
  const unsigned reserved_;
  std::mutex mutex_;
  std::condition_variable wake_;
  Queues tasks_;
  std::multiset<Party> running_for_users_;
  std::size_t queued_ = 0;
  Party last_served_;
  std::vector<Slot> slots_;
  std::size_t idle_ = 0;
  bool stopped_ = false;
};

}  // namespace harrow::wire
