#include "base/vitals/diagnosis.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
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

bool is_held_up(const ThreadSample& thread) {
  return thread.state == State::kStopped || thread.state == State::kHeld;
}

bool is_stuck(const ThreadSample& before, const ThreadSample& after) {
  if (after.state == State::kAsleep) {
    return after.cpu == before.cpu && after.pulse && !after.pulse->waiting;
  }
  return is_held_up(after);
}

std::string describe(const ThreadSample& thread, std::string_view what, Seconds time) {
  return fmt::format("its thread {} ({}) {} for {:.0f} s", thread.id, thread.name, what,
                     time.count());
}

}  // namespace

void Diagnosis::look(const std::vector<ThreadSample>& threads, Seconds now) {
  // A pause of the whole process is no thread's fault.
  const Seconds elapsed = std::min(now - std::exchange(looked_at_, now), 2 * kLookInterval);
  std::map<pid_t, History> histories;
  for (const ThreadSample& thread : threads) {
    const auto known = histories_.find(thread.id);
    histories[thread.id] = known == histories_.end()
                               ? History{.last = thread, .cpu_at_beat = thread.cpu}
                               : continued(known->second, thread, elapsed);
  }
  histories_ = std::move(histories);
  conclude(find_hang(), now);
}

Diagnosis::History Diagnosis::continued(const History& history, const ThreadSample& thread,
                                        Seconds elapsed) {
  if (has_advanced(history.last, thread)) return {.last = thread, .cpu_at_beat = thread.cpu};
  // A thread that crawls is now and then seen at something else, which must not acquit it.
  const Seconds change = is_stuck(history.last, thread) ? elapsed : -elapsed;
  return {thread, std::clamp(history.stuck_for + change, Seconds{}, kHungAfter),
          history.cpu_at_beat};
}

std::string Diagnosis::find_hang() const {
  const auto histories = std::views::values(histories_);
  for (const auto& [thread, stuck_for, cpu_at_beat] : histories) {
    if (thread.pulse && thread.cpu - cpu_at_beat > thread.pulse->most_cpu_per_beat) {
      return describe(thread, "ran without getting anywhere", thread.cpu - cpu_at_beat);
    }
  }
  if (std::ranges::count(histories, kHungAfter, &History::stuck_for) == 0) return "";
  // One that waits for a lock is seldom the cause, if another is stuck too.
  const History cause = std::ranges::max(histories, {}, [](const History& one) {
    return std::pair(one.stuck_for > Seconds{} && is_held_up(one.last), one.stuck_for);
  });
  const ThreadSample& thread = cause.last;
  if (thread.state == State::kStopped) return describe(thread, "was stopped", cause.stuck_for);
  return describe(thread, is_held_up(thread) ? "waited for a disk" : "waited for a lock",
                  cause.stuck_for);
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
