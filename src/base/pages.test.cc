#include "base/pages.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>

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

}  // namespace
}  // namespace harrow
