#include "base/hang_detection/diagnosis.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <utility>

namespace harrow::hang_detection {
namespace {

using State = ThreadSample::State;

// A thread that is not watched has no other beat than running.
bool has_advanced(const ThreadSample& before, const ThreadSample& after) {
  if (!before.pulse || !after.pulse) return after.cpu != before.cpu;
  return after.pulse->beats != before.pulse->beats;
}

// Only a thread that computes has to tick.
bool owes_a_tick(const ThreadSample& before, const ThreadSample& after) {
  return before.pulse && after.pulse && after.pulse->computes && !has_advanced(before, after) &&
         after.pulse->ticks == before.pulse->ticks;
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
    if (thread.name == kSharedFilesThread) continue;
    const auto known = histories_.find(thread.id);
    histories[thread.id] = known == histories_.end() ? History{.last = thread}
                                                     : continued(known->second, thread, elapsed);
  }
  histories_ = std::move(histories);
  conclude(find_hang(), now);
}

Symptoms Diagnosis::symptoms() const {
  const auto histories = std::views::values(histories_);
  // A wait for a lock is the disk's doing only if some thread waits for the disk.
  const bool at_disk = std::ranges::any_of(histories, is_held_up, &History::last);
  Symptoms found;
  for (const History& one : histories) {
    found.disk_delays_work |= at_disk && one.computes() && one.crawl.time > Seconds{};
    found.disk_crawls |= at_disk && one.crawl.time >= kCrawlsAfter;
    found.work_spins |= one.computes() && one.excess_cpu() > Seconds{};
    if (one.computes()) found.overrun = std::max(found.overrun, one.overrun());
  }
  return found;
}

void Diagnosis::LostTime::add(Seconds change, Bytes file_bytes) {
  time = std::clamp(time + change, Seconds{}, most);
  // The count of bytes starts again with each WatchedThread.
  if (time == Seconds{} || file_bytes < file_bytes_then || file_bytes - file_bytes_then >= enough) {
    clear(file_bytes);
  }
}

void Diagnosis::LostTime::clear(Bytes file_bytes) {
  time = {};
  file_bytes_then = file_bytes;
}

Seconds Diagnosis::History::excess_cpu() const {
  return std::max(spin.time - last.pulse.value_or(Pulse{}).most_cpu_per_beat,
                  without_tick.time - kMostCpuPerTick);
}

double Diagnosis::History::overrun() const {
  return spin.time /
         std::max(kLeastLikelyCpu, kLikelyShareOfAllowance * last.pulse->most_cpu_per_beat);
}

Diagnosis::History Diagnosis::continued(History history, const ThreadSample& thread,
                                        Seconds elapsed) {
  const ThreadSample before = std::exchange(history.last, thread);
  const Bytes file_bytes = thread.pulse.value_or(Pulse{}).file_bytes;
  // A thread that a slow disk holds up is now and then sampled doing something else. That must not
  // clear the symptom.
  const Seconds lost = is_stuck(before, thread) ? elapsed : -elapsed;
  history.hang.add(lost, file_bytes);
  history.crawl.add(thread.stopped_off_disk ? -elapsed : lost, file_bytes);
  // A virtual machine may charge a pause of its own to the thread that was running.
  history.spin.add(std::min(thread.cpu - before.cpu, elapsed), file_bytes);
  history.without_tick.add(std::min(thread.user_cpu - before.user_cpu, elapsed), file_bytes);
  if (!owes_a_tick(before, thread)) history.without_tick.clear(file_bytes);
  if (has_advanced(before, thread)) {
    history.hang.clear(file_bytes);
    history.spin.clear(file_bytes);
    if (!history.computes()) history.crawl.clear(file_bytes);
  }
  return history;
}

std::string Diagnosis::find_hang() const {
  const auto histories = std::views::values(histories_);
  bool hung = false;
  for (const History& one : histories) {
    if (one.excess_cpu() > (one.computes() ? kHungAfter : Seconds{})) {
      return describe(one.last, "ran without getting anywhere", one.spin.time);
    }
    hung |= one.hang.time == kHungAfter;
  }
  if (!hung) return "";
  // If several threads are stuck, one that waits for a lock is seldom the cause, so another is
  // named.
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

}  // namespace harrow::hang_detection
