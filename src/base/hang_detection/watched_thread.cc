#include "base/hang_detection/watched_thread.h"

#include <unistd.h>

#include <mutex>

#include "base/error.h"

namespace harrow::hang_detection {
namespace {

struct Roll {
  std::mutex mutex;
  std::map<pid_t, const WatchedThread*> watched_threads;
};

// Never destroyed, since threads may outlive the process's statics.
Roll& roll() {
  static Roll* const roll = new Roll;
  return *roll;
}

thread_local WatchedThread* own_watch = nullptr;

}  // namespace

WatchedThread::WatchedThread(Seconds most_cpu_per_beat) : most_cpu_per_beat_(most_cpu_per_beat) {
  HARROW_CHECK(own_watch == nullptr);
  const std::lock_guard lock(roll().mutex);
  roll().watched_threads[::gettid()] = own_watch = this;
}

WatchedThread::~WatchedThread() {
  own_watch = nullptr;
  const std::lock_guard lock(roll().mutex);
  roll().watched_threads.erase(::gettid());
}

Waiting::Waiting() {
  if (own_watch) own_watch->waiting_.store(true, std::memory_order_relaxed);
}

Waiting::~Waiting() {
  if (own_watch) own_watch->waiting_.store(false, std::memory_order_relaxed);
}

Allowance::Allowance(Seconds most_cpu_per_beat) : outer_(current()) {
  change_to(most_cpu_per_beat);
}

Allowance::~Allowance() {
  change_to(outer_);
}

Seconds Allowance::current() {
  return own_watch ? own_watch->allowance_.load(std::memory_order_relaxed)
                   : WatchedThread::kNoAllowance;
}

// Whoever sees the new allowance sees the beat too, and does not charge the old work to it.
void Allowance::change_to(Seconds allowance) {
  beat();
  if (own_watch) own_watch->allowance_.store(allowance, std::memory_order_release);
}

// No other thread writes the count, and a locked addition would show in the smallest steps.
void beat() {
  if (!own_watch) return;
  const std::uint64_t beats = own_watch->beats_.load(std::memory_order_relaxed);
  own_watch->beats_.store(beats + 1, std::memory_order_relaxed);
}

void count_file_bytes(Bytes moved) {
  if (own_watch) own_watch->file_bytes_.fetch_add(moved, std::memory_order_relaxed);
}

std::map<pid_t, Pulse> read_pulses() {
  std::map<pid_t, Pulse> pulses;
  const std::lock_guard lock(roll().mutex);
  for (const auto& [thread, watched] : roll().watched_threads) {
    const Seconds allowance = watched->allowance_;  // Before the beats.
    const bool computes = allowance != WatchedThread::kNoAllowance;
    pulses[thread] = {watched->beats_,   watched->file_bytes_,
                      watched->waiting_, computes ? allowance : watched->most_cpu_per_beat_,
                      computes,          watched->ticks_};
  }
  return pulses;
}

}  // namespace harrow::hang_detection
