// For tests: shows that confined work bears a Breach at any allocation.
#pragma once

#include <execinfo.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <set>

#include "base/confinement.h"

namespace harrow {

struct Breaches {
  std::size_t tried = 0;
  std::size_t fatal = 0;  // The stack of each is printed.
};

// Does the work once. At the first allocation from each place, a copy of the process meets a breach
// there. So the work must keep to one thread, and to scratch files in memory.
inline Breaches breach_everywhere(const std::function<void()>& work) {
  Breaches breaches;
  std::set<std::array<void*, 8>> places;
  bool is_copy = false;
  Confinement confinement(
      [&](Bytes needed) -> Bytes {
        confinement.give_back(-GiB);  // So that the next allocation asks again.
        std::array<void*, 8> place{__builtin_frame_address(0)};
        const int frames = ::backtrace(&place[1], place.size() - 1);
        if (!places.insert(place).second) return needed;
        const pid_t copy = ::fork();
        is_copy = copy == 0;
        if (is_copy) return 0;
        int status = -1;
        if (copy > 0) ::waitpid(copy, &status, 0);
        breaches.tried += 1;
        breaches.fatal += status != 0;
        if (status != 0) ::backtrace_symbols_fd(&place[1], frames, STDERR_FILENO);
        return needed;
      },
      {});
  try {
    const Confined confined(&confinement);
    work();
  } catch (...) {
    if (!is_copy) throw;
  }
  if (is_copy) ::_exit(0);
  return breaches;
}

}  // namespace harrow
