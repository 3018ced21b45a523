// How many computing threads want each core, counted in memory that a host's nodes share.
//
// The counts are hints, and nothing is ever waited for. Whatever a dead or a wayward process leaves
// in the table costs at most some needless moves, and is gone by the next term.
#pragma once

#include <sched.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <optional>
#include <span>

namespace harrow::seats {

// Milliseconds on a clock that all processes of a host share. It may wrap around.
using Tick = std::uint32_t;
Tick now();

// A thread's entry, which counts until its term ends.
struct Entry {
  unsigned core = 0;
  Tick made = 0;

  bool counts_at(Tick time) const;
};

// All zeros is an empty table.
class Table {
 public:
  // The one for all of this user's processes. Null if the system gives none.
  static Table* of_host();

  // These ignore cores beyond the table.
  Entry enter(unsigned core, Tick time);
  void leave(const Entry& entry, Tick time);
  std::uint32_t count(unsigned core, Tick time) const;

  // Where, among `cores`, a thread that is counted on `own` would wait clearly less.
  std::optional<unsigned> better_core(unsigned own, std::span<const unsigned> cores,
                                      Tick time) const;

 private:
  struct alignas(8) Tally {
    Tick changed;
    std::uint32_t threads;

    std::uint32_t threads_at(Tick time) const;
  };
  static_assert(std::atomic<Tally>::is_always_lock_free);

  void add(unsigned core, int threads, Tick time);

  std::array<std::atomic<Tally>, CPU_SETSIZE> tallies_{};
};

}  // namespace harrow::seats
