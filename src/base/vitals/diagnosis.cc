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

bool Diagnosis::disk_crawls() const {
  return std::ranges::any_of(std::views::values(histories_),
                             [](const History& one) { return one.crawl.time == kHungAfter; });
}

void Diagnosis::Arrears::add(const ThreadSample& before, const ThreadSample& after, Seconds elapsed,
                             Bytes enough) {
  const Bytes file_bytes = after.pulse ? after.pulse->file_bytes : 0;
  // The count starts again with each duty.
  if (has_advanced(before, after) || file_bytes < file_bytes_then ||
      file_bytes - file_bytes_then >= enough) {
    time = {};
  } else {
    // A thread that crawls is now and then seen at something else, which must not acquit it.
    time = std::clamp(time + (is_stuck(before, after) ? elapsed : -elapsed), Seconds{}, kHungAfter);
  }
  if (time == Seconds{}) file_bytes_then = file_bytes;
}

Diagnosis::History Diagnosis::continued(History history, const ThreadSample& thread,
                                        Seconds elapsed) {
  if (has_advanced(history.last, thread)) history.cpu_at_beat = thread.cpu;
  history.hang.add(history.last, thread, elapsed, kLeastBytes);
  history.crawl.add(history.last, thread, elapsed, kLeastBytesOfASoundDisk);
  history.last = thread;
  return history;
}

std::string Diagnosis::find_hang() const {
  const auto histories = std::views::values(histories_);
  bool hung = false;
  for (const History& one : histories) {
    const Seconds spent = one.last.cpu - one.cpu_at_beat;
    if (one.last.pulse && spent > one.last.pulse->most_cpu_per_beat) {
      return describe(one.last, "ran without getting anywhere", spent);
    }
    hung |= one.hang.time == kHungAfter;
  }
  if (!hung) return "";
  // One that waits for a lock is seldom the cause, if another is stuck too.
  const History cause = std::ranges::max(histories, {}, [](const History& one) {
    return std::pair(one.hang.time > Seconds{} && is_held_up(one.last), one.hang.time);
  });
  const ThreadSample& thread = cause.last;
  if (thread.state == State::kStopped) return describe(thread, "was stopped", cause.hang.time);
  return describe(thread, is_held_up(thread) ? "waited for a disk" : "waited for a lock",
                  cause.hang.time);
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
