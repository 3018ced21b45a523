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

// Of this process. It is never destroyed, since a lane may outlive it otherwise.
struct AllLanes {
  std::mutex mutex;  // Taken before a lane's own.
  std::set<ThreadLane*> lanes;
};

AllLanes& all_lanes() {
  static AllLanes& all = *new AllLanes;
  return all;
}

}  // namespace

ThreadLane::ThreadLane(std::string name, unsigned threads, unsigned reserved)
    : name_(std::move(name)), reserved_(reserved), slots_(threads) {
  const std::lock_guard lock(all_lanes().mutex);
  all_lanes().lanes.insert(this);
}

ThreadLane::~ThreadLane() {
  stop();
  const std::lock_guard lock(all_lanes().mutex);
  all_lanes().lanes.erase(this);
}

void ThreadLane::start_missing_threads() {
  const std::lock_guard of_all(all_lanes().mutex);
  for (ThreadLane* lane : all_lanes().lanes) {
    const std::unique_lock lock(lane->mutex_, std::try_to_lock);
    if (lock && lane->lacks_thread()) lane->start_thread();
  }
}

bool ThreadLane::lacks_thread() const {
  return !stopped_ && queued_ > 0 && std::ranges::none_of(slots_, &Slot::running);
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

void ThreadLane::post(std::function<void()> task) {
  post({}, std::move(task));
  await_thread();
}

void ThreadLane::await_thread() {
  std::unique_lock lock(mutex_);
  while (lacks_thread()) {
    lock.unlock();
    std::this_thread::sleep_for(kThreadRetryTime);
    lock.lock();
    if (!stopped_) start_thread();
  }
}

bool ThreadLane::has_backlog() {
  const std::lock_guard lock(mutex_);
  return !tasks_.empty();
}

void ThreadLane::stop() {
  Queues dropped;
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
    // The task stays queued for a running thread, or for start_missing_threads().
    spdlog::warn("cannot start a thread for {}: {}", name_, error.what());
  }
}

bool ThreadLane::may_run(const Party& party) const {
  return party.kind != Party::kUser ||
         (running_for_users_.size() + reserved_ < slots_.size() &&
          running_for_users_.count(party) + 2 * reserved_ < slots_.size());
}

// The end, if no task may run now.
ThreadLane::Queues::iterator ThreadLane::next_queue() {
  auto queue = tasks_.upper_bound(last_served_);
  for (std::size_t left = tasks_.size(); left > 0; --left, ++queue) {
    if (queue == tasks_.end()) queue = tasks_.begin();
    if (may_run(queue->first)) return queue;
  }
  return tasks_.end();
}

void ThreadLane::serve(Slot& slot) {
  pthread_setname_np(pthread_self(), name_.c_str());
  block_broken_pipe_signal();
  std::unique_lock lock(mutex_);
  while (true) {
    ++idle_;
    wake_.wait_for(lock, kThreadIdleTime,
                   [this] { return stopped_ || next_queue() != tasks_.end(); });
    --idle_;
    const auto queue = next_queue();
    if (queue == tasks_.end()) break;
    const Party party = last_served_ = queue->first;
    std::function<void()> task = std::move(queue->second.front());
    queue->second.pop_front();
    if (queue->second.empty()) tasks_.erase(queue);
    --queued_;
    if (party.kind == Party::kUser) running_for_users_.insert(party);
    const bool has_more = next_queue() != tasks_.end();
    lock.unlock();
    if (has_more) wake_.notify_one();
    std::exchange(task, nullptr)();
    lock.lock();
    if (party.kind == Party::kUser) running_for_users_.erase(running_for_users_.find(party));
  }
  slot.running = false;
}

}  // namespace harrow::wire
