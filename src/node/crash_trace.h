// Leaves the stack of a thread that crashes in the node's log.
#pragma once

#include <signal.h>

namespace harrow {

inline constexpr int kCrashSignals[] = {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGABRT};

// Once in a process. The signal then goes on to do what it did before.
void trace_crashes();

}  // namespace harrow
