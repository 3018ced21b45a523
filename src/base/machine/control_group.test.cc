#include "base/machine/control_group.h"

#include <gtest/gtest.h>

#include <fstream>
#include <map>

#include "base/random.h"

namespace harrow {
namespace {

GroupLimits limits_with(const std::map<std::string, std::string>& files) {
  const Path root = Path(testing::TempDir()) / ("groups-" + random_hex(8));
  for (const auto& [name, text] : files) {
    std::filesystem::create_directories((root / name).parent_path());
    std::ofstream(root / name) << text << '\n';
  }
  const GroupLimits limits = read_group_limits(root);
  std::filesystem::remove_all(root);
  return limits;
}

TEST(ControlGroups, TheTightestLimitOnTheWayToTheRootHolds) {
  const GroupLimits limits = limits_with({
      {"proc/self/cgroup", "0::/slurm/job:7/step 0"},
      {"sys/fs/cgroup/slurm/memory.max", "9000"},
      {"sys/fs/cgroup/slurm/memory.stat", "anon 8000\nfile 500\nshmem 100"},
      {"sys/fs/cgroup/slurm/cpu.max", "250000 100000"},
      {"sys/fs/cgroup/slurm/job:7/memory.max", "5000"},
      {"sys/fs/cgroup/slurm/job:7/step 0/memory.max", "max"},
      {"sys/fs/cgroup/slurm/job:7/step 0/cpu.max", "max 100000"},
      {"sys/fs/cgroup/slurm/job:8/memory.max", "10"},
  });
  EXPECT_EQ(limits.memory, 5000);
  EXPECT_EQ(limits.free_memory, 900);
  EXPECT_EQ(limits.cores, 3);
}

TEST(ControlGroups, ACapIsLoweredToWhatTheGroupHasFree) {
  const GroupLimits limits{.memory = 1500, .free_memory = 500};
  EXPECT_EQ(limits.lower(500), 500);
  EXPECT_EQ(limits.lower(1000), 400);
  EXPECT_EQ(limits.lower(20'000), 400);
  EXPECT_EQ(GroupLimits().lower(20'000), 20'000);
}

TEST(ControlGroups, ThrottlingCountsAsALimit) {
  EXPECT_EQ(limits_with({{"proc/self/cgroup", "0::/"}, {"sys/fs/cgroup/memory.high", "70"}}).memory,
            70);
}

TEST(ControlGroups, VersionOneIsFoundWhereverItIsMounted) {
  const GroupLimits limits = limits_with({
      {"proc/self/cgroup", "4:memory:/slurm/job\n2:cpu,cpuacct:/user\n0::/"},
      {"proc/self/mountinfo",
       "40 36 0:36 / /cgroup/mem rw shared:5 - cgroup cgroup rw,memory\n"
       "41 36 0:37 / /cgroup/both rw - cgroup cgroup rw,cpu,cpuacct"},
      {"cgroup/mem/memory.limit_in_bytes", "9223372036854771712"},
      {"cgroup/mem/slurm/memory.limit_in_bytes", "4000"},
      {"cgroup/mem/slurm/memory.stat", "rss 0\nshmem 0\ntotal_rss 1000\ntotal_shmem 50"},
      {"cgroup/both/cpu.cfs_quota_us", "-1"},
      {"cgroup/both/cpu.cfs_period_us", "100"},
      {"cgroup/both/user/cpu.cfs_quota_us", "200"},
      {"cgroup/both/user/cpu.cfs_period_us", "100"},
  });
  EXPECT_EQ(limits.memory, 4000);
  EXPECT_EQ(limits.free_memory, 2950);
  EXPECT_EQ(limits.cores, 2);
}

TEST(ControlGroups, AContainerSeesItsOwnGroupAtTheTop) {
  std::map<std::string, std::string> files{
      {"proc/self/cgroup", "4:memory:/docker/abc/inner"},
      {"proc/self/mountinfo", "4 3 0:3 /docker/abc /sys/fs/cgroup/memory ro - cgroup x rw,memory"},
      {"sys/fs/cgroup/memory/inner/memory.limit_in_bytes", "600"}};
  EXPECT_EQ(limits_with(files).memory, 600);
  files["sys/fs/cgroup/memory/memory.stat"] = "cache 1\nhierarchical_memory_limit 300";
  EXPECT_EQ(limits_with(files).memory, 300);
}

TEST(ControlGroups, WithoutThemNothingIsLimited) {
  const GroupLimits limits = limits_with({});
  EXPECT_EQ(limits.memory, UINT64_MAX);
  EXPECT_EQ(limits.cores, UINT64_MAX);
}

}  // namespace
}  // namespace harrow
