// For a test program: shows that confined work bears a Breach wherever one can be thrown.
//
// When a confined thread allocates, or passes a stopping point, at a place that is new, a copy of
// the process meets a breach there. So the work must keep to one thread, and name its files by
// relative paths, which lead a copy nowhere.
//
// This replaces `operator new`, a sanitizer's too, so only a main.cc may include it. Link with
// --wrap for heed_confinement().
#pragma once

#include <execinfo.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <bit>
#include <cstdlib>
#include <deque>
#include <map>

#include "base/confinement.h"

namespace harrow::breaching {

inline std::size_t tried = 0;
inline std::size_t fatal = 0;  // The stack of each is printed.
// A place is tried at its first visit, its second, its fourth and so on, up to this one.
inline std::size_t last_visit = 1;
// A copy must call _exit(), with 0 if its work has ended as it should.
inline bool is_copy = false;

struct Copy {
  pid_t process = 0;
  std::array<void*, 16> frames{};
  int depth = 0;
};
inline std::deque<Copy> copies;

inline void await_copies(std::size_t left = 0) {
  for (; copies.size() > left; copies.pop_front()) {
    const Copy& copy = copies.front();
    int status = -1;
    if (copy.process > 0) ::waitpid(copy.process, &status, 0);
    tried += 1;
    fatal += status != 0;
    if (status != 0) ::backtrace_symbols_fd(copy.frames.data(), copy.depth, STDERR_FILENO);
  }
}

// How often this place has been reached, or 0 if that is no longer counted. A place is a line and
// its last few callers. Those are slow to find, so an address with a depth of the stack comes
// first.
[[gnu::always_inline]] inline std::size_t count_visit(void* code, void* stack) {
  static std::map<std::pair<void*, void*>, std::size_t> roughly;
  static std::map<std::array<void*, 6>, std::size_t> exactly;
  if (++roughly[{code, stack}] > std::max<std::size_t>(300, 10 * last_visit)) return 0;
  std::array<void*, 6> place{};
  ::backtrace(place.data(), place.size());
  return ++exactly[place];
}

[[gnu::always_inline]] inline void visit(void* code, void* stack) {
  Confinement* const confinement = Confinement::current();
  if (!confinement || is_copy || std::uncaught_exceptions() > 0) return;
  const Confined free_to_allocate(nullptr);
  const std::size_t count = count_visit(code, stack);
  if (count > last_visit || !std::has_single_bit(count)) return;
  confinement->allow(std::chrono::hours(1));  // Copying must not use up the work's time.
  const pid_t copy = ::fork();
  if (copy == 0) {
    is_copy = true;
    if (::chdir("/proc") == 0) confinement->take(Bytes{1} << 60);
    ::_exit(1);
  }
  Copy& made = copies.emplace_back(copy);
  made.depth = ::backtrace(made.frames.data(), made.frames.size());
  await_copies(/*left=*/4);
}

void real_stopping_point() asm("__real__ZN6harrow16heed_confinementEv");
void stopping_point() asm("__wrap__ZN6harrow16heed_confinementEv");

// NOLINTBEGIN(misc-definitions-in-headers)
void stopping_point() {
  visit(__builtin_return_address(0), __builtin_frame_address(0));
  real_stopping_point();
}

}  // namespace harrow::breaching

[[gnu::noinline]] void* operator new(std::size_t size) {
  harrow::breaching::visit(__builtin_return_address(0), __builtin_frame_address(0));
  if (void* const block = std::malloc(size)) return block;
  throw std::bad_alloc();
}

void* operator new[](std::size_t size) {
  return operator new(size);
}
// NOLINTEND(misc-definitions-in-headers)
