#include "library/call_thread.h"

#include <boost/container/static_vector.hpp>

#include "execute/kept_executors.h"
#include "execute/spare_threads.h"

namespace harrow::library {
namespace {

constexpr std::size_t kMostIdle = 4;
// After so long without a call, what it has kept would save the caller next to nothing.
constexpr Seconds kKeepingTime{5};

std::mutex idle_mutex;
boost::container::static_vector<std::unique_ptr<CallThread>, kMostIdle> idle;

}  // namespace

std::unique_ptr<CallThread> CallThread::start(std::function<void()> work) {
  std::unique_ptr<CallThread> thread;
  if (const std::lock_guard lock(idle_mutex); !idle.empty()) {
    thread = std::move(idle.back());
    idle.pop_back();
  }
  if (!thread) thread = std::make_unique<CallThread>();
  {
    const std::lock_guard lock(thread->mutex_);
    thread->work_ = std::move(work);
  }
  thread->changed_.notify_all();
  return thread;
}

void CallThread::give_back(std::unique_ptr<CallThread> thread) {
  while (!thread->wait(kKeepingTime)) continue;
  const std::lock_guard lock(idle_mutex);
  if (idle.size() < kMostIdle) idle.push_back(std::move(thread));
}

void CallThread::end_idle_ones() {
  const std::lock_guard lock(idle_mutex);
  idle.clear();
}

void CallThread::free_what_is_kept() {
  KeptExecutors::forget_all();
  SpareThreads::dismiss();
}

bool CallThread::wait(Seconds time) {
  std::unique_lock lock(mutex_);
  return changed_.wait_for(lock, time, [&] { return !work_; });
}

void CallThread::serve(const std::stop_token& stop) {
  const auto has_work = [&] { return work_ != nullptr; };
  while (true) {
    std::unique_lock lock(mutex_);
    if (!changed_.wait_for(lock, stop, kKeepingTime, has_work)) {
      free_what_is_kept();
      if (!changed_.wait(lock, stop, has_work)) return;
    }
    lock.unlock();
    work_();
    lock.lock();
    work_ = nullptr;
    lock.unlock();
    changed_.notify_all();
  }
}

}  // namespace harrow::library
