#include "wire/server/thread_lane.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <csignal>
#include <utility>

#include "wire/tunables.h"

namespace harrow::wire {
namespace {

// sendfile() has no flag against it.
void block_broken_pipe_signal() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

}  // namespace

ThreadLane::ThreadLane(std::string name, unsigned threads)
    : name_(std::move(name)), slots_(threads) {}

ThreadLane::~ThreadLane() {
  stop();
}

void ThreadLane::post(const Party& party, std::function<void()> task) {
  {
    const std::lock_guard lock(mutex_);
    if (stopped_) return;
    tasks_[party].push_back(std::move(task));
    if (++queued_ > idle_) start_thread();
  }
  wake_.notify_one();
}

bool ThreadLane::has_backlog() {
  const std::lock_guard lock(mutex_);
  return !tasks_.empty();
}

void ThreadLane::stop() {
  decltype(tasks_) dropped;
  {
    const std::lock_guard lock(mutex_);
    stopped_ = true;
    dropped.swap(tasks_);
  }
  wake_.notify_all();
  for (Slot& slot : slots_) {
    if (slot.thread.joinable()) slot.thread.join();
  }
}

void ThreadLane::start_thread() {
  const auto slot = std::ranges::find(slots_, false, &Slot::running);
  if (slot == slots_.end()) return;
  if (slot->thread.joinable()) slot->thread.join();
  try {
    slot->thread = std::thread([this, slot] { serve(*slot); });
    slot->running = true;
  } catch (const std::system_error& error) {
    // The task stays queued for a running thread, or for the one that the next task starts.
    spdlog::warn("cannot start a thread for {}: {}", name_, error.what());
  }
}

std::function<void()> ThreadLane::take_task() {
  auto next = tasks_.upper_bound(last_served_);
  if (next == tasks_.end()) next = tasks_.begin();
  last_served_ = next->first;
  std::function<void()> task = std::move(next->second.front());
  next->second.pop_front();
  if (next->second.empty()) tasks_.erase(next);
  --queued_;
  return task;
}

void ThreadLane::serve(Slot& slot) {
  pthread_setname_np(pthread_self(), name_.c_str());
  block_broken_pipe_signal();
  std::unique_lock lock(mutex_);
  while (true) {
    ++idle_;
    wake_.wait_for(lock, kThreadIdleTime, [this] { return stopped_ || !tasks_.empty(); });
    --idle_;
    if (tasks_.empty()) break;
    std::function<void()> task = take_task();
    lock.unlock();
    std::exchange(task, nullptr)();
    lock.lock();
  }
  slot.running = false;
}

}  // namespace harrow::wire
