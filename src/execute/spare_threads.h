// The threads of a job without a cluster, for its passes over large arrays outside the executor.
//
// They serve the thread that made this object, for as long as it lives. They start at their first
// use, and stay for that thread's next job. Any other thread, such as a node's, works alone.
#pragma once

#include "base/units.h"
#include "tensor/workers.h"

namespace harrow {

// One of `count` equal shares of some items.
struct ThreadShare {
  std::uint64_t number = 0, count = 1;

  std::uint64_t begin(std::uint64_t items) const { return items * number / count; }
  std::uint64_t end(std::uint64_t items) const { return items * (number + 1) / count; }
};

class SpareThreads {
 public:
  explicit SpareThreads(unsigned threads);
  SpareThreads(const SpareThreads&) = delete;
  SpareThreads& operator=(const SpareThreads&) = delete;
  ~SpareThreads();

  // The workers for a pass that takes as long as moving so many bytes. Their tasks must not ask
  // again, unless the caller has since made a SpareThreads(1).
  static Workers& for_moving(Bytes size);

  // Calls `work` once for each of those.
  static void share_out(Bytes size, const std::function<void(ThreadShare)>& work);

  // For two tasks that wake nobody else.
  static Workers& pair();

  static bool are_given();
  // Ends those of the calling thread.
  static void dismiss();

 private:
  const unsigned before_;
};

}  // namespace harrow
