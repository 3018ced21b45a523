#include "base/machine/control_group.h"

#include <algorithm>
#include <fstream>
#include <iterator>
#include <optional>
#include <set>
#include <sstream>
#include <string>
#include <vector>

#include "base/machine/tunables.h"

namespace harrow {
namespace {

struct Mount {
  Path group;  // That is seen at `folder`. In a container it may be the container's own.
  Path folder;
};

bool lists(const std::string& with_commas, const std::string& item) {
  return ("," + with_commas + ",").find("," + item + ",") != std::string::npos;
}

// Of version 1's hierarchy for a controller, or of version 2's if none is named. The usual place is
// always among them, since a sandbox may hide its mounts.
std::vector<Mount> mounts_of(const Path& root, const std::string& controller) {
  std::vector<Mount> mounts{{"/", Path("/sys/fs/cgroup") / controller}};
  std::ifstream lines(root / "proc/self/mountinfo");
  for (std::string line; std::getline(lines, line);) {
    // ID PARENT DEVICE GROUP FOLDER ... - TYPE SOURCE OPTIONS
    std::istringstream text(line);
    const std::vector<std::string> words{std::istream_iterator<std::string>(text), {}};
    if (words.size() < 10) continue;
    const std::string& type = words[words.size() - 3];
    const bool fits = controller.empty() ? type == "cgroup2"
                                         : type == "cgroup" && lists(words.back(), controller);
    if (fits) mounts.push_back({words[3], words[4]});
  }
  return mounts;
}

// The folders of this process's groups, and of all that can be seen above them.
std::set<Path> folders_of(const Path& root, const std::string& controller) {
  std::set<Path> folders;
  std::ifstream lines(root / "proc/self/cgroup");
  for (std::string id, controllers, group; std::getline(lines, id, ':') &&
                                           std::getline(lines, controllers, ':') &&
                                           std::getline(lines, group);) {
    if (!controllers.empty() && !lists(controllers, controller)) continue;
    for (const Mount& mount : mounts_of(root, controllers.empty() ? "" : controller)) {
      const Path way_down = Path(group).lexically_relative(mount.group);
      if (way_down.empty() || *way_down.begin() == "..") continue;
      Path folder = root / mount.folder.relative_path();
      folders.insert(folder);
      for (const Path& step : way_down) folders.insert(folder /= step);
    }
  }
  return folders;
}

// Nothing for "max" and for -1, which mean no limit.
std::optional<std::uint64_t> next_number(std::istream& text) {
  std::int64_t number = 0;
  if (text >> number && number > 0) return number;
  return std::nullopt;
}

std::optional<std::uint64_t> number_in(const Path& file) {
  std::ifstream text(file);
  return next_number(text);
}

// What the kernel cannot take back from a group and those below it.
Bytes memory_in_use(const Path& folder) {
  Bytes anonymous = 0, shared = 0;
  std::ifstream lines(folder / "memory.stat");
  std::string name;
  for (Bytes size = 0; lines >> name >> size;) {
    if (name == "anon" || name == "total_rss") anonymous = size;
    if (name == "shmem" || name == "total_shmem") shared = std::max(shared, size);
  }
  return anonymous + shared;
}

// Version 1 also tells of the groups above, which a container cannot see.
std::optional<Bytes> inherited_limit(const Path& folder) {
  std::ifstream words(folder / "memory.stat");
  for (std::string word; words >> word;) {
    if (word == "hierarchical_memory_limit") return next_number(words);
  }
  return std::nullopt;
}

std::optional<std::uint64_t> cores_of(const Path& folder) {
  std::ifstream both(folder / "cpu.max");
  const bool is_version_2 = both.is_open();
  const auto quota = is_version_2 ? next_number(both) : number_in(folder / "cpu.cfs_quota_us");
  const auto period = is_version_2 ? next_number(both) : number_in(folder / "cpu.cfs_period_us");
  if (!quota || !period) return std::nullopt;
  return divide_up(*quota, *period);
}

}  // namespace

Bytes GroupLimits::lower(Bytes cap) const {
  if (cap <= free_memory) return cap;
  return static_cast<Bytes>(kShareOfGroupLimit * static_cast<double>(free_memory));
}

GroupLimits read_group_limits(const Path& root) {
  GroupLimits limits;
  for (const Path& folder : folders_of(root, "memory")) {
    // Beyond memory.high a process is not killed, but it hardly runs.
    for (const auto limit :
         {number_in(folder / "memory.max"), number_in(folder / "memory.high"),
          number_in(folder / "memory.limit_in_bytes"), inherited_limit(folder)}) {
      if (!limit) continue;
      limits.memory = std::min(limits.memory, *limit);
      limits.free_memory =
          std::min(limits.free_memory, *limit - std::min(*limit, memory_in_use(folder)));
    }
  }
  for (const Path& folder : folders_of(root, "cpu")) {
    limits.cores = std::min(limits.cores, cores_of(folder).value_or(UINT64_MAX));
  }
  return limits;
}

}  // namespace harrow
