#include "base/machine/machine.h"

#include <fmt/core.h>
#include <malloc.h>
#include <openssl/crypto.h>
#include <signal.h>
#include <sys/resource.h>
#include <unistd.h>

#include <climits>
#include <fstream>
#include <optional>

#include "base/cores.h"
#include "base/machine/control_group.h"
#include "base/machine/tunables.h"

namespace harrow {
namespace {

// A line such as "MemAvailable: 1234 kB" in a file of /proc.
std::optional<Bytes> read_size(const char* file, std::string_view name) {
  std::ifstream lines(file);
  for (std::string word; lines >> word;) {
    if (Bytes kib = 0; word == name && lines >> kib) return kib * KiB;
  }
  return std::nullopt;
}

}  // namespace

std::string host_name() {
  char name[HOST_NAME_MAX + 1] = {};
  ::gethostname(name, HOST_NAME_MAX);
  return name;
}

unsigned usable_cores() {
  std::uint64_t cores = allowed_cores().size();
  if (cores == 0) cores = ::sysconf(_SC_NPROCESSORS_ONLN);
  return std::max<unsigned>(std::min(cores, read_group_limits().cores), 1);
}

Bytes available_memory() {
  const Bytes of_host = read_size("/proc/meminfo", "MemAvailable:").value_or(total_memory());
  return std::min(of_host, read_group_limits().free_memory);
}

Bytes total_memory() {
  const Bytes installed = ::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE);
  return std::min(installed, read_group_limits().memory);
}

Bytes within_group_limit(Bytes cap) {
  const GroupLimits limits = read_group_limits();
  const Bytes allowed = limits.lower(cap);
  if (allowed < cap) {
    fmt::print(
        stderr,
        "warning: this process's control group has {} of its {} free, so it uses {}, not {}\n",
        format_bytes(limits.free_memory), format_bytes(limits.memory), format_bytes(allowed),
        format_bytes(cap));
  }
  return allowed;
}

Bytes peak_private_memory() {
  const Bytes files = read_size("/proc/self/status", "RssFile:").value_or(0);
  return std::max(read_size("/proc/self/status", "VmHWM:").value_or(0), files) - files;
}

Bytes library_memory() {
  const bool newer = OPENSSL_version_major() > 3 || OPENSSL_version_minor() > 0;
  return kLaterDutiesMemory + (newer ? kNewerLibraryMemory : 0);
}

void prepare_process() {
  ::signal(SIGPIPE, SIG_IGN);
  rlimit descriptors;
  if (::getrlimit(RLIMIT_NOFILE, &descriptors) == 0) {
    descriptors.rlim_cur = descriptors.rlim_max;
    ::setrlimit(RLIMIT_NOFILE, &descriptors);
  }
}

void tame_allocator() {
  ::mallopt(M_ARENA_MAX, kMallocArenas);
  // Setting these also stops glibc from raising them, up to 32 MiB, after each large free.
  ::mallopt(M_MMAP_THRESHOLD, kMallocMapThreshold);
  ::mallopt(M_TRIM_THRESHOLD, kMallocTrimThreshold);
}

void release_free_memory() {
  ::malloc_trim(0);
}

}  // namespace harrow
