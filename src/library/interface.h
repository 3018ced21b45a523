// libharrow.so: `harrow run` inside the caller's process, for python/harrow/library.py. It is plain
// C, so that one build serves every version of Python. Any number of calls may run at once.
#pragma once

#include <cstdint>

namespace harrow::library {
class Call;
}

extern "C" {

// Starts a job on a thread of its own, or returns null if there is no room for one.
//
// `options` is the JSON of docs/openapi.yaml, and `machine` has any of memory, threads,
// search_memory, search_threads and planning_seconds. `headers` has two lines for each array of a
// network file: its name, and its .npy header. `places` has each one's address and size in bytes.
// All of them must stay unchanged until harrow_end().
harrow::library::Call* harrow_start(const char* options, const char* machine, const char* headers,
                                    const std::uint64_t* places) noexcept;

// The exit code that `harrow run` would have, but 0 for an inexact result. If it has not
// ended after so many seconds: -2 while it searches for a plan, and otherwise -1.
int harrow_wait(harrow::library::Call* call, double seconds) noexcept;

// Once it has ended: the result's JSON, or what went wrong.
const char* harrow_report(harrow::library::Call* call) noexcept;

// Copies the result's bytes, of which the report has the number. Returns as harrow_wait() does.
int harrow_read(harrow::library::Call* call, void* into, std::uint64_t size) noexcept;

// In place of that: hands over the memory that starts with those bytes, and its size, for
// harrow_free(). Returns null if they do not lie in one mapping.
void* harrow_take(harrow::library::Call* call, std::uint64_t* size) noexcept;
void harrow_free(void* memory, std::uint64_t size) noexcept;

// Stops the job if it still runs, waits for that, and frees it.
void harrow_end(harrow::library::Call* call) noexcept;

// Ends the threads that wait for further calls. It is due before a fork, and before the process
// ends.
void harrow_rest() noexcept;

// Asks it to stop, from any thread.
void harrow_stop(harrow::library::Call* call) noexcept;
}
