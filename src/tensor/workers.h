// A node's compute threads. The caller is one of them, so Workers(1) starts no thread.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>

namespace harrow {

class Workers {
 public:
  explicit Workers(unsigned threads);
  ~Workers();

  unsigned threads() const;

  // Calls work(task, thread) for each task below `tasks`, and returns when all are done.
  void for_each(std::uint64_t tasks, const std::function<void(std::uint64_t, unsigned)>& work);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace harrow
