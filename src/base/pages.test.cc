#include "base/pages.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <map>
#include <set>
#include <thread>

#include "base/cores.h"

namespace harrow {
namespace {

TEST(Pages, AMappingOfAnySizeStartsOnAHugePageAndCanBeUsedToItsEnd) {
  for (const Bytes bytes : {Bytes{64}, kHugePageBytes, 5 * MiB + 192}) {
    const std::span pages(map_huge_pages(bytes), bytes);
    EXPECT_EQ(reinterpret_cast<std::uintptr_t>(pages.data()) % kHugePageBytes, 0u);
    interleave_among_own_numa_nodes(pages);
    std::ranges::fill(pages, std::byte{1});
    EXPECT_EQ(::munmap(pages.data(), bytes), 0);
  }
}

// Of each core that this process may use.
std::map<int, std::vector<unsigned>> cores_by_numa_node() {
  std::map<int, std::vector<unsigned>> cores;
  std::jthread([&] {
    for (const unsigned core : allowed_cores()) {
      bind_thread({&core, 1});
      unsigned node = 0;
      ::getcpu(nullptr, &node);
      cores[node].push_back(core);
    }
  }).join();
  return cores;
}

// Where the pages land that a thread with these cores maps, and then touches from the first alone.
// Empty if the system will not say.
std::set<int> numa_nodes_of_pages(const std::vector<unsigned>& cores, std::size_t huge_pages) {
  std::set<int> nodes;
  std::jthread([&] {
    bind_thread(cores);
    const std::span pages(map_huge_pages(huge_pages * kHugePageBytes), huge_pages * kHugePageBytes);
    interleave_among_own_numa_nodes(pages);
    bind_thread({&cores.front(), 1});
    std::ranges::fill(pages, std::byte{1});
    for (Bytes offset = 0; offset < pages.size(); offset += 4 * KiB) {
      void* page = &pages[offset];
      int node = 0;
      if (::syscall(SYS_move_pages, 0, 1, &page, nullptr, &node, 0) == 0) nodes.insert(node);
    }
    ::munmap(pages.data(), pages.size());
  }).join();
  return nodes;
}

// journal/decisions/threads.md says how to run this on an emulated machine.
TEST(Pages, AreDealtAmongTheNumaNodesOfTheCallersCoresAndNoOthers) {
  const auto by_node = cores_by_numa_node();
  if (by_node.size() < 2) GTEST_SKIP() << "this machine has one NUMA node";
  std::vector<unsigned> cores;
  std::set<int> nodes;
  for (const auto& [node, its_cores] : by_node) {
    cores.insert(cores.end(), its_cores.begin(), its_cores.end());
    nodes.insert(node);
    const std::set<int> found = numa_nodes_of_pages(cores, 4 * nodes.size());
    if (found.empty()) GTEST_SKIP() << "this process may not ask where its pages are";
    EXPECT_EQ(found, nodes);
  }
}

}  // namespace
}  // namespace harrow
