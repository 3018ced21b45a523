#include "base/vitals/duty.h"

#include <unistd.h>

#include <mutex>

#include "base/error.h"

namespace harrow::vitals {
namespace {

struct Roll {
  std::mutex mutex;
  std::map<pid_t, const Duty*> duties;
};

// Never destroyed, since threads may outlive the process's statics.
Roll& roll() {
  static Roll* const roll = new Roll;
  return *roll;
}

thread_local Duty* own_duty = nullptr;

}  // namespace

Duty::Duty(Seconds most_cpu_per_beat) : most_cpu_per_beat_(most_cpu_per_beat) {
  HARROW_CHECK(own_duty == nullptr);
  const std::lock_guard lock(roll().mutex);
  roll().duties[::gettid()] = own_duty = this;
}

Duty::~Duty() {
  own_duty = nullptr;
  const std::lock_guard lock(roll().mutex);
  roll().duties.erase(::gettid());
}

Waiting::Waiting() {
  if (own_duty) own_duty->waiting_.store(true, std::memory_order_relaxed);
}

Waiting::~Waiting() {
  if (own_duty) own_duty->waiting_.store(false, std::memory_order_relaxed);
}

void beat() {
  if (own_duty) own_duty->beats_.fetch_add(1, std::memory_order_relaxed);
}

void count_file_bytes(Bytes moved) {
  if (own_duty) own_duty->file_bytes_.fetch_add(moved, std::memory_order_relaxed);
}

std::map<pid_t, Pulse> read_pulses() {
  std::map<pid_t, Pulse> pulses;
  const std::lock_guard lock(roll().mutex);
  for (const auto& [thread, duty] : roll().duties) {
    pulses[thread] = {duty->beats_, duty->file_bytes_, duty->waiting_, duty->most_cpu_per_beat_};
  }
  return pulses;
}

}  // namespace harrow::vitals
