#include "node/crash_trace.h"

#include <execinfo.h>
#include <fmt/core.h>
#include <unistd.h>

#include <iterator>

namespace harrow {
namespace {

// The crash may have left a lock held that the unwinder needs, or the log's disk may hang.
constexpr unsigned kSecondsToTrace = 2;

struct sigaction actions_before[NSIG];

void on_crash(int number) {
  ::alarm(kSecondsToTrace);
  char line[128];
  const char* const end = fmt::format_to(
      line, "crashed with signal {}; `addr2line -Cfie PROGRAM +0x...` names these places:\n",
      number);
  if (void* frames[64]; ::write(STDERR_FILENO, line, end - line) > 0) {
    ::backtrace_symbols_fd(frames, ::backtrace(frames, std::size(frames)), STDERR_FILENO);
  }
  ::alarm(0);
  ::sigaction(number, &actions_before[number], nullptr);
  ::raise(number);
}

}  // namespace

void trace_crashes() {
  void* frame;
  ::backtrace(&frame, 1);  // Its first call loads a library, which a signal handler may not.
  struct sigaction action {};
  action.sa_handler = on_crash;
  action.sa_flags = SA_ONSTACK;
  for (const int number : kCrashSignals) ::sigaction(number, &action, &actions_before[number]);
}

}  // namespace harrow
