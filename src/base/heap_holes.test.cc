#include "base/heap_holes.h"

#include <gtest/gtest.h>
#include <malloc.h>
#include <unistd.h>

#include <fstream>
#include <list>
#include <vector>

#include "base/confinement.h"

namespace harrow {
namespace {

Bytes private_size() {
  Bytes all = 0, resident = 0, shared = 0;
  std::ifstream("/proc/self/statm") >> all >> resident >> shared;
  return (resident - shared) * ::getpagesize();
}

TEST(HeapHoles, BlocksThatComeAndGoDoNotMakeABurstsHolesResidentAgain) {
  if (!Confinement::counts_memory()) GTEST_SKIP() << "a sanitizer has its own operator new";
  using Block = std::vector<char>;
  constexpr Bytes kBlock = 64 * KiB, kBlocks = 512;
  std::list<Block> burst, between;
  for (Bytes i = 0; i < kBlocks; ++i) {
    burst.emplace_back(kBlock + 32 * i);
    between.emplace_back(2 * KiB);
  }
  burst.clear();
  ::malloc_trim(0);

  give_back_holes_every(512 * KiB);
  const Bytes before = private_size();
  for (Bytes i = 0; i < kBlocks; ++i) burst = {Block(kBlock + 32 * i, 1)};
  const Bytes after = private_size();
  give_back_holes_every(0);
  EXPECT_LT(after, before + 4 * MiB);
}

}  // namespace
}  // namespace harrow
