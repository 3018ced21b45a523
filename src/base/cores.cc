#include "base/cores.h"

#include <fmt/format.h>
#include <sched.h>

#include <algorithm>
#include <fstream>
#include <map>

namespace harrow {
namespace {

// Empty if the system will not say.
std::string sharers_of_last_cache(unsigned core) {
  std::ifstream file(
      fmt::format("/sys/devices/system/cpu/cpu{}/cache/index3/shared_cpu_list", core));
  std::string list;
  file >> list;
  return list;
}

std::vector<std::vector<unsigned>> group_by_last_cache(const std::vector<unsigned>& cores) {
  std::map<std::string, std::vector<unsigned>> by_cache;
  for (const unsigned core : cores) by_cache[sharers_of_last_cache(core)].push_back(core);
  std::vector<std::vector<unsigned>> groups;
  for (auto& [cache, group] : by_cache) groups.push_back(std::move(group));
  return groups;
}

}  // namespace

std::vector<unsigned> allowed_cores() {
  cpu_set_t allowed;
  if (::sched_getaffinity(0, sizeof allowed, &allowed) != 0) return {};
  std::vector<unsigned> cores;
  for (unsigned core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed)) cores.push_back(core);
  }
  return cores;
}

std::span<const unsigned> cores_near(unsigned core) {
  static const auto groups = group_by_last_cache(allowed_cores());
  for (const std::vector<unsigned>& group : groups) {
    if (std::ranges::binary_search(group, core)) return group;
  }
  return {};
}

void bind_thread(std::span<const unsigned> cores) {
  if (cores.empty()) return;
  cpu_set_t wanted;
  CPU_ZERO(&wanted);
  for (unsigned core : cores) CPU_SET(core, &wanted);
  ::sched_setaffinity(0, sizeof wanted, &wanted);
}

CoreTimes core_times() {
  std::int64_t running = 0, queued = 0;
  if (!(std::ifstream("/proc/thread-self/schedstat") >> running >> queued)) return {};
  return {std::chrono::nanoseconds(running), std::chrono::nanoseconds(queued)};
}

}  // namespace harrow
