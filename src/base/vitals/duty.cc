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

Allowance::Allowance(Seconds most_cpu_per_beat) : outer_(current()) {
  change_to(most_cpu_per_beat);
}

Allowance::~Allowance() {
  change_to(outer_);
}

Seconds Allowance::current() {
  return own_duty ? own_duty->allowance_.load(std::memory_order_relaxed) : Duty::kNoAllowance;
}

// Whoever sees the new allowance sees the beat too, and does not charge the old work to it.
void Allowance::change_to(Seconds allowance) {
  beat();
  if (own_duty) own_duty->allowance_.store(allowance, std::memory_order_release);
}

// No other thread writes the count, and a locked addition would show in the smallest steps.
void beat() {
  if (!own_duty) return;
  const std::uint64_t beats = own_duty->beats_.load(std::memory_order_relaxed);
  own_duty->beats_.store(beats + 1, std::memory_order_relaxed);
}

void count_file_bytes(Bytes moved) {
  if (own_duty) own_duty->file_bytes_.fetch_add(moved, std::memory_order_relaxed);
}

std::map<pid_t, Pulse> read_pulses() {
  std::map<pid_t, Pulse> pulses;
  const std::lock_guard lock(roll().mutex);
  for (const auto& [thread, duty] : roll().duties) {
    const Seconds allowance = duty->allowance_;  // Before the beats.
    const bool computes = allowance != Duty::kNoAllowance;
    pulses[thread] = {duty->beats_, duty->file_bytes_, duty->waiting_,
                      computes ? allowance : duty->most_cpu_per_beat_, computes};
  }
  return pulses;
}

}  // namespace harrow::vitals
