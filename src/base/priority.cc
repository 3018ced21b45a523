#include "base/priority.h"

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <utility>

namespace harrow {
namespace {

const int kFirstNiceness = ::getpriority(PRIO_PROCESS, 0);

// A block of 4 MiB takes 10 to 20 ms.
constexpr std::chrono::nanoseconds kLongTurn = std::chrono::milliseconds(20);

// The kernel's `sched_attr`, which the C library may not declare.
struct SchedulingAttributes {
  std::uint32_t size = sizeof(SchedulingAttributes), policy = SCHED_OTHER;
  std::uint64_t flags = 0;
  std::int32_t niceness = 0;
  std::uint32_t priority = 0;
  std::uint64_t turn_nanoseconds = 0, deadline = 0, period = 0;
};

}  // namespace

void step_back_to(Priority priority) {
  ::setpriority(PRIO_PROCESS, ::gettid(), kFirstNiceness + static_cast<int>(priority));
}

bool stands_behind(Priority priority) {
  return ::getpriority(PRIO_PROCESS, ::gettid()) > kFirstNiceness + static_cast<int>(priority);
}

void take_long_turns() {
  const SchedulingAttributes attributes{.policy = SCHED_BATCH,
                                        .niceness = ::getpriority(PRIO_PROCESS, ::gettid()),
                                        .turn_nanoseconds = kLongTurn.count()};
  ::syscall(SYS_sched_setattr, 0, &attributes, 0);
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
