// What a thread says about itself, so that a hang can be told from idleness. The kernel shows that
// a thread is stopped or waits for a disk. But to the kernel a deadlock looks like an idle thread,
// and an endless loop like work. So each thread that others depend on holds a WatchedThread, and
// calls beat() whenever it has made progress.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <map>

#include "base/hang_detection/tick.h"
#include "base/units.h"

namespace harrow::hang_detection {

struct Pulse {
  std::uint64_t beats = 0;
  Bytes file_bytes = 0;
  bool waiting = false;
  Seconds most_cpu_per_beat = Seconds::max();
  bool computes = false;  // It has an Allowance.
  std::uint64_t ticks = 0;
};

// While this lives, others depend on its thread. The thread promises never to sleep on a lock or a
// condition for kHungAfter unless it is Waiting, and not to spend that long mostly on a disk
// between two beats. A loop with short rounds can also bound the processor time between two beats.
class WatchedThread {
 public:
  explicit WatchedThread(Seconds most_cpu_per_beat = Seconds::max());
  WatchedThread(const WatchedThread&) = delete;
  ~WatchedThread();

 private:
  friend class Allowance;
  friend class Waiting;
  friend void beat();
  friend void count_file_bytes(Bytes);
  friend std::map<pid_t, Pulse> read_pulses();

  static constexpr Seconds kNoAllowance{0};

  const Seconds most_cpu_per_beat_;
  std::atomic<Seconds> allowance_ = kNoAllowance;
  std::atomic<std::uint64_t> beats_ = 0;
  std::atomic<bool> waiting_ = false;
  std::atomic<Bytes> file_bytes_ = 0;
  const std::atomic<std::uint64_t>& ticks_ = own_ticks;
};

// The rest do nothing on a thread that is not watched.

// A wait, of any length, for another thread or node that is watched in its own right.
class Waiting {
 public:
  Waiting();
  Waiting(const Waiting&) = delete;
  ~Waiting();
};

// A piece of a gang's work, which needs nowhere near this much processor time between two beats. It
// begins and ends with one. Allowances nest, and the innermost holds. Meanwhile the thread must
// also tick: see tick.h.
class Allowance {
 public:
  explicit Allowance(Seconds most_cpu_per_beat);
  Allowance(const Allowance&) = delete;
  ~Allowance();

  // The one that holds for the calling thread, so that its helpers can take the same.
  static Seconds current();

 private:
  static void change_to(Seconds allowance);

  const Seconds outer_;
};

// The calling thread has got somewhere.
void beat();
void count_file_bytes(Bytes moved);

// Of the watched threads, by their ids.
std::map<pid_t, Pulse> read_pulses();

}  // namespace harrow::hang_detection
