#include "store/spare_room.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>

namespace harrow::store {
namespace {

enum Outcome { kWritten, kNotWritten, kNotFilled, kNoMount };

// For this process alone.
bool mount_small_disk(const Path& folder) {
  const std::string user = fmt::format("0 {} 1", ::getuid());
  const std::string group = fmt::format("0 {} 1", ::getgid());
  if (::unshare(CLONE_NEWUSER | CLONE_NEWNS) != 0) return false;
  std::ofstream("/proc/self/uid_map") << user;
  std::ofstream("/proc/self/setgroups") << "deny";
  std::ofstream("/proc/self/gid_map") << group;
  return ::mount("small", folder.c_str(), "tmpfs", 0, "size=1m") == 0;
}

Outcome write_after_filling(const Path& folder) {
  const auto writes = [&](const char* name, Bytes size) {
    return (std::ofstream(folder / name) << std::string(size, 'x')).flush().good();
  };
  if (!mount_small_disk(folder) || !writes("first", 1)) return kNoMount;
  SpareRoom spare(folder);
  if (writes("filler", MiB) || writes("refused", KiB)) return kNotFilled;
  spare.make_room_for(KiB);
  return writes("archived", KiB) ? kWritten : kNotWritten;
}

TEST(SpareRoom, AFileFitsOnADiskThatAnotherProgramHasFilled) {
  const TemporaryFolder folder;
  const pid_t child = ::fork();
  if (child == 0) ::_exit(write_after_filling(folder.path()));
  int status = 0;
  ASSERT_EQ(::waitpid(child, &status, 0), child);
  ASSERT_TRUE(WIFEXITED(status));
  if (WEXITSTATUS(status) == kNoMount) GTEST_SKIP() << "this user may not mount a small disk";
  EXPECT_EQ(WEXITSTATUS(status), kWritten);
}

}  // namespace
}  // namespace harrow::store
