#include "base/heap_holes.h"

#include <fcntl.h>
#include <malloc.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdio>
#include <utility>

#include "base/priority.h"

namespace harrow {
namespace {

// Threads add up their allocations in the first steps, and the process looks at its size in the
// second. A look takes a few microseconds.
constexpr Bytes kThreadStep = 16 * KiB, kProcessStep = 256 * KiB;

std::atomic<Bytes> allowed_growth = 0, least_size = 0, allocated = 0;
thread_local Bytes allocated_by_thread = 0;

// Zero if it cannot be read.
Bytes private_size() {
  static const int file = ::open("/proc/self/statm", O_RDONLY | O_CLOEXEC);
  char text[128] = {};
  unsigned long resident = 0, shared = 0;
  if (::pread(file, text, sizeof text - 1, 0) > 0) {
    std::sscanf(text, "%*u %lu %lu", &resident, &shared);
  }
  return (resident - std::min(resident, shared)) * ::getpagesize();
}

void look() {
  const Bytes size = private_size();
  if (size < least_size) least_size = size;
  if (size <= least_size + allowed_growth) return;
  least_size = size;  // So that other threads do not join in.
  ::malloc_trim(0);
  least_size = private_size();
}

}  // namespace

void give_back_holes_every(Bytes growth) {
  least_size = private_size();
  allowed_growth = growth;
}

void note_allocation(Bytes size) {
  if ((allocated_by_thread += size) < kThreadStep) return;
  const Bytes step = std::exchange(allocated_by_thread, 0);
  if (allowed_growth == 0 || (allocated += step) < kProcessStep) return;
  // A thread that waited for a core with the allocator's lock would hold up all the others.
  if (stands_behind(Priority::kTransport)) return;
  allocated = 0;
  look();
}

}  // namespace harrow
