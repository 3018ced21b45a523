#include "base/cores.h"

#include <sched.h>

namespace harrow {

std::vector<unsigned> allowed_cores() {
  cpu_set_t allowed;
  if (::sched_getaffinity(0, sizeof allowed, &allowed) != 0) return {};
  std::vector<unsigned> cores;
  for (unsigned core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed)) cores.push_back(core);
  }
  return cores;
}

void bind_thread(std::span<const unsigned> cores) {
  if (cores.empty()) return;
  cpu_set_t wanted;
  CPU_ZERO(&wanted);
  for (unsigned core : cores) CPU_SET(core, &wanted);
  ::sched_setaffinity(0, sizeof wanted, &wanted);
}

}  // namespace harrow
