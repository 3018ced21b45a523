// Holds a piece of work to a budget of memory and of processor time, and to a stop token, whatever
// code it runs. That is for work whose cost its input decides, such as planning a user's network.
//
// Work that has been stopped, or has used up its time, ends at its next *stopping point*: a call of
// heed_confinement(), which each use of a File makes too. That throws Breach.
//
// The program's `operator new` and `operator delete` count what a confined thread holds. The cap
// cannot wait for a stopping point, so an allocation beyond the budget fails, with a Breach too. So
// does one of work that has ended, and then computed for seconds without passing a stopping point.
// tests/test_ended_planning.py shows that confined code bears that at every allocation. Whatever
// shares state with other work, such as a call to the ledger, and any destructor that allocates,
// must leave the confinement first.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <mutex>
#include <new>
#include <stop_token>
#include <thread>

#include "base/units.h"

namespace harrow {

// Not an Error, so that it passes those who catch a refusal and try something else.
class Breach : public std::bad_alloc {
 public:
  enum class Kind { kNone, kMemory, kTime, kStopped };

  explicit Breach(Kind kind) : kind(kind) {}
  const char* what() const noexcept override { return "confined work was ended"; }

  Kind kind;
};

class Confinement {
 public:
  // Asked when the work needs more than it was last granted. Returns what it may now hold, which
  // ends the work if that is less. It is called by one thread at a time, and must not throw.
  using Grant = std::function<Bytes(Bytes needed)>;

  Confinement(Grant grant, std::stop_token stop);

  // That of the calling thread, or null.
  static Confinement* current();
  // False where something else has replaced `operator new`, as a sanitizer does.
  static bool counts_memory();

  // From now on, and of the calling thread alone. Waiting for a core does not count.
  void allow(Seconds processor_time);

  // The most that it has held, or has asked for in vain.
  Bytes peak() const { return peak_; }

  // For `operator new` and `operator delete`.
  void take(Bytes bytes);
  void give_back(Bytes bytes);
  // A breach is final: this then always throws.
  void heed();

 private:
  Bytes held() const;
  bool make_room();
  void end(Breach::Kind kind);
  void look_at_time_and_stop();

  const Grant grant_;
  const std::stop_token stop_;
  std::atomic<Breach::Kind> breach_ = Breach::Kind::kNone;

  // The allocator gives a large block back to the system at once. Small ones leave holes, which
  // count until it has been told to give those back too.
  std::atomic<std::int64_t> large_ = 0, small_ = 0, most_small_ = 0;
  std::atomic<Bytes> granted_ = 0, peak_ = 0;
  std::mutex granting_;

  std::atomic<std::thread::id> timed_thread_;
  Seconds time_limit_{};  // On that thread's own clock.
};

// Puts the calling thread under a confinement, or with null under none, until it is dropped.
class Confined {
 public:
  explicit Confined(Confinement* confinement);
  Confined(const Confined&) = delete;
  ~Confined();

 private:
  Confinement* const before_;
};

// A lesser confinement, for work that shares state with others, and so cannot bear an exception at
// any allocation. Once stopped, the calling thread's use of a File throws Breach, as it may throw
// Unavailable at any time. That is no Error, so nobody takes the file for damaged.
class FilesStoppedBy {
 public:
  explicit FilesStoppedBy(std::stop_token stop);
  FilesStoppedBy(const FilesStoppedBy&) = delete;
  ~FilesStoppedBy();

 private:
  const std::stop_token stop_;
  const std::stop_token* const before_;
};

// A stopping point, for each loop that may run long. It takes a few nanoseconds, and does nothing
// on an unconfined thread. Not for a destructor, or anything else that is noexcept.
void heed_confinement();

// Blocks from this size up are taken to have a mapping of their own.
inline constexpr Bytes kLargeBlockBytes = 128 * KiB;

}  // namespace harrow
