#include "tensor/workers.h"

#include <cfenv>
#include <condition_variable>
#include <exception>
#include <mutex>
#include <thread>
#include <utility>
#include <vector>
#include "base/hang_detection/watched_thread.h"
#include "tensor/dither.h"

namespace harrow {

struct Workers::State {
  // Here, since it must also run if only some of the helpers could be started.
  ~State() {
    const std::lock_guard lock(mutex);
    stopping = true;
    posted.notify_all();
  }

  // Takes tasks until none is left. The lock is held except while one runs.
  void drain(std::unique_lock<std::mutex>& lock) {
    while (next_task < tasks) {
      const std::uint64_t task = next_task++;
      lock.unlock();
      std::exception_ptr thrown;
      try {
        (*work)(task);
      } catch (...) {
        thrown = std::current_exception();
      }
      lock.lock();
      if (thrown) failure = thrown;
      if (++finished_tasks == tasks) finished.notify_one();
    }
  }

  void help(std::unique_lock<std::mutex>& lock) {
    const hang_detection::Allowance like_the_callers(allowance);
    std::fesetround(rounding_mode);
    const DitherScope as_the_callers(dither);
    drain(lock);
  }

  void serve() {
    const hang_detection::WatchedThread watched;
    std::unique_lock lock(mutex);
    while (!stopping) {
      help(lock);
      const hang_detection::Waiting for_tasks;
      if (!stopping) posted.wait(lock);
    }
  }

  std::mutex mutex;
  std::condition_variable posted, finished;
  const std::function<void(std::uint64_t)>* work = nullptr;
  std::uint64_t tasks = 0, next_task = 0, finished_tasks = 0;
  Seconds allowance{};
  int rounding_mode = FE_TONEAREST;  // The caller's, like the allowance.
  Dither dither;                     // Likewise.
  std::exception_ptr failure;
  bool stopping = false;
  std::vector<std::jthread> helpers;  // Last, so that they are joined first.
};

Workers::Workers(unsigned threads) : state_(std::make_unique<State>()) {
  for (unsigned thread = 1; thread < threads; ++thread) {
    state_->helpers.emplace_back([state = state_.get()] { state->serve(); });
  }
}

Workers::~Workers() = default;

unsigned Workers::threads() const {
  return state_->helpers.size() + 1;
}

void Workers::for_each(std::uint64_t tasks, const std::function<void(std::uint64_t)>& work) {
  if (tasks <= 1 || threads() == 1) {
    for (std::uint64_t task = 0; task < tasks; ++task) work(task);
    return;
  }
  State& state = *state_;
  std::unique_lock lock(state.mutex);
  state.work = &work;
  state.tasks = tasks;
  state.allowance = hang_detection::Allowance::current();
  state.rounding_mode = std::fegetround();
  state.dither = thread_dither();
  state.next_task = state.finished_tasks = 0;
  state.posted.notify_all();
  state.drain(lock);
  const hang_detection::Waiting for_helpers;
  state.finished.wait(lock, [&] { return state.finished_tasks == tasks; });
  if (state.failure) std::rethrow_exception(std::exchange(state.failure, nullptr));
}

}  // namespace harrow
