// Decides whether a process has hung, from samples of its threads that are taken every
// kLookInterval. It does no I/O and reads no clock.
//
// A thread is *stuck* in a sample if it is stopped or waits for a disk. A watched thread (see
// watched_thread.h) is also stuck if it has slept since the last sample without saying that it is
// Waiting. Each thread has a count of lost time, which rises while it is stuck, falls while it is
// not, and is cleared by a *beat*: a sign of progress. The thread is hung once that count reaches
// kHungAfter. For a thread that is not watched, any running counts as a beat.
//
// For example, a thread that waits for a failing disk in three samples of four, and never beats,
// loses 2 s in every 4, and is hung after 30 s. One that waits in every second sample never is.
//
// A thread is also hung if it has spent more processor time without a beat than it said it could,
// or if it computes and has stopped ticking (tick.h).
// But one that is merely starved of a processor is never hung, and nor is a long step.
#pragma once

#include "base/hang_detection/symptoms.h"
#include "base/hang_detection/threads.h"
#include "base/hang_detection/tunables.h"

namespace harrow::hang_detection {

class Diagnosis {
 public:
  // Every kLookInterval.
  void look(const std::vector<ThreadSample>& threads, Seconds now);

  // Empty if the process is fit. It stays unfit for a while after a hang has ended.
  const std::string& ailment() const { return ailment_; }

  Symptoms symptoms() const;

 private:
  // The time that a thread has lost, on balance, since it last got somewhere.
  struct LostTime {
    Bytes enough = 0;  // Moving this much to or from files counts as progress.
    Seconds most = kHungAfter;
    Seconds time{};
    Bytes file_bytes_then = 0;

    void add(Seconds change, Bytes file_bytes);
    void clear(Bytes file_bytes);
  };

  struct History {
    ThreadSample last;
    LostTime hang{kLeastBytes};
    LostTime crawl{kLeastBytesOfASoundDisk};
    LostTime spin{kLeastBytes, Seconds::max()};
    LostTime without_tick{kLeastBytes, Seconds::max()};

    bool computes() const { return last.pulse && last.pulse->computes; }
    // Over what its WatchedThread or kMostCpuPerTick allows. Negative if it is within both.
    Seconds excess_cpu() const;
    double overrun() const;  // Of a thread that computes: see Symptoms.
  };

  static History continued(History history, const ThreadSample& thread, Seconds elapsed);
  std::string find_hang() const;
  void conclude(const std::string& hang, Seconds now);

  std::map<pid_t, History> histories_;
  Seconds looked_at_{};
  std::string ailment_;
  std::optional<Seconds> last_hung_at_;
  Seconds probation_{};
};

}  // namespace harrow::hang_detection
