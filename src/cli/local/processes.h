// Starting, finding and ending processes on this host.
#pragma once

#include <sys/types.h>

#include <functional>
#include <string>
#include <vector>

#include "base/file.h"

namespace harrow {

using CommandLine = std::vector<std::string>;

Path own_program();

// Returns in a child that leads a new session, while this process waits and exits as the child
// does. Before any thread starts.
void continue_in_new_session();

// Starts a process in a process group of its own, with none of our descriptors, and with its output
// appended to `log`. Throws Unavailable.
pid_t start_detached(const CommandLine& command, const Path& log);

// Whether it has a file within `folder` open, under whatever name it opened that.
bool has_file_open_in(pid_t process, const Path& folder);

// Ends every other process that `selects` picks, paused ones too, and returns when none is left.
// Each gets `first_signal`, and `grace` to stop cleanly.
using ProcessFilter = std::function<bool(pid_t, const CommandLine&)>;
void end_processes(const ProcessFilter& selects, int first_signal, Seconds grace);

// Returns once the process has ended. It need not be our child.
void wait_for_exit(pid_t process);

// Returns at once. When `process` has ended, this one ends too, with no destructor run.
void exit_with(pid_t process);

}  // namespace harrow
