#include "base/counters.h"

#include <unistd.h>

#include <fstream>

namespace harrow {

Bytes private_memory() {
  std::uint64_t mapped = 0, resident = 0, from_files = 0;
  std::ifstream("/proc/self/statm") >> mapped >> resident >> from_files;
  return (resident - from_files) * ::sysconf(_SC_PAGESIZE);
}

}  // namespace harrow
