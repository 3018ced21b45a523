// A node's compute threads. The caller is one of them, so Workers(1) starts no thread.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>

namespace harrow {

class Workers {
 public:
  explicit Workers(unsigned threads);
  ~Workers();

  unsigned threads() const;

  // Calls work(task) for each task below `tasks`, and returns when all are done.
  void for_each(std::uint64_t tasks, const std::function<void(std::uint64_t)>& work);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// Runs the tasks, and adds up the tallies that they return. Does not allocate.
template <typename Tally, typename Task>
Tally tally_tasks(Workers& workers, std::uint64_t tasks, const Task& task) {
  if (tasks == 1) return task(0);
  Tally total;
  std::mutex mutex;
  const auto run = [&](std::uint64_t index) {
    const Tally tally = task(index);
    const std::lock_guard lock(mutex);
    total.include(tally);
  };
  workers.for_each(tasks, std::cref(run));
  return total;
}

}  // namespace harrow
