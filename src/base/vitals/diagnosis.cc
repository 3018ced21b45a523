#include "base/vitals/diagnosis.h"

#include <fmt/format.h>

#include <utility>

#include "base/vitals/tunables.h"

namespace harrow::vitals {
namespace {

using State = ThreadSample::State;

// A thread that is not on duty has no other beat than running.
bool has_advanced(const ThreadSample& before, const ThreadSample& after) {
  if (!before.pulse || !after.pulse) return after.cpu != before.cpu;
  return after.pulse->beats != before.pulse->beats;
}

bool is_stuck(const ThreadSample& before, const ThreadSample& after) {
  switch (after.state) {
    case State::kStopped:
    case State::kHeld:
      return !has_advanced(before, after);
    case State::kAsleep:
      return after.cpu == before.cpu && after.pulse && !after.pulse->waiting;
    default:
      return false;
  }
}

}  // namespace

void Diagnosis::look(const std::vector<ThreadSample>& threads, Seconds now) {
  // A pause of the whole process is no thread's fault.
  const Seconds elapsed = std::min(now - std::exchange(looked_at_, now), 2 * kLookInterval);
  std::map<pid_t, History> histories;
  std::string hang;
  for (const ThreadSample& thread : threads) {
    const auto known = histories_.find(thread.id);
    const History& history = histories[thread.id] =
        known == histories_.end() ? History{.last = thread, .cpu_at_beat = thread.cpu}
                                  : continued(known->second, thread, elapsed);
    if (hang.empty()) hang = hang_of(history);
  }
  histories_ = std::move(histories);
  conclude(hang, now);
}

Diagnosis::History Diagnosis::continued(const History& history, const ThreadSample& thread,
                                        Seconds elapsed) {
  return {thread, is_stuck(history.last, thread) ? history.stuck_for + elapsed : Seconds{},
          has_advanced(history.last, thread) ? thread.cpu : history.cpu_at_beat};
}

std::string Diagnosis::hang_of(const History& history) {
  const ThreadSample& thread = history.last;
  const auto describe = [&](std::string_view what, Seconds time) {
    return fmt::format("its thread {} ({}) {} for {:.0f} s", thread.id, thread.name, what,
                       time.count());
  };
  if (thread.pulse && thread.cpu - history.cpu_at_beat > thread.pulse->most_cpu_per_beat) {
    return describe("ran without getting anywhere", thread.pulse->most_cpu_per_beat);
  }
  if (history.stuck_for < kHungAfter) return "";
  if (thread.state == State::kStopped) return describe("was stopped", kHungAfter);
  return describe(thread.state == State::kHeld ? "waited for a disk" : "waited for a lock",
                  kHungAfter);
}

void Diagnosis::conclude(const std::string& hang, Seconds now) {
  if (hang.empty()) {
    if (last_hung_at_ && now - *last_hung_at_ >= probation_) ailment_.clear();
    return;
  }
  if (ailment_.empty()) {
    const bool repeat = last_hung_at_ && now - *last_hung_at_ < kForgiveAfter;
    probation_ = repeat ? std::min(2 * probation_, kLongestProbation) : kFirstProbation;
    ailment_ = hang;
  }
  last_hung_at_ = now;
}

}  // namespace harrow::vitals
