#include "base/priority.h"

#include <sys/resource.h>
#include <unistd.h>

#include <utility>

namespace harrow {
namespace {

const int kFirstNiceness = ::getpriority(PRIO_PROCESS, 0);

}  // namespace

void step_back_to(Priority priority) {
  ::setpriority(PRIO_PROCESS, ::gettid(), kFirstNiceness + static_cast<int>(priority));
}

bool stands_behind(Priority priority) {
  return ::getpriority(PRIO_PROCESS, ::gettid()) > kFirstNiceness + static_cast<int>(priority);
}

void PriorityKeeper::run(std::function<void()> work) {
  std::unique_lock lock(mutex_);
  task_ = std::packaged_task<void()>(std::move(work));
  std::future<void> done = task_.get_future();
  posted_.notify_one();
  lock.unlock();
  done.get();
}

void PriorityKeeper::serve(std::stop_token stop) {
  std::unique_lock lock(mutex_);
  while (posted_.wait(lock, stop, [this] { return task_.valid(); })) std::exchange(task_, {})();
}

}  // namespace harrow
