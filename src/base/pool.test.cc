#include "base/pool.h"

#include <gtest/gtest.h>

#include <numeric>
#include <vector>

#include "base/error.h"

namespace harrow {
namespace {

TEST(Pool, ScattersAnAllocationThatNoHoleCanHold) {
  Pool pool(0, 64);
  std::vector<Allocation> held;
  for (int i = 0; i < 8; ++i) held.push_back(pool.allocate(8));
  for (int i = 0; i < 8; i += 2) held[i] = Allocation();

  Allocation scattered = pool.allocate(30);
  EXPECT_FALSE(scattered.contiguous());
  std::vector<Complex> written(30), read(30);
  for (std::size_t i = 0; i < written.size(); ++i) written[i] = static_cast<double>(i);
  scattered.copy_from(written.data());
  scattered.copy_to(read.data());
  EXPECT_EQ(read, written);
}

TEST(Pool, CompactingKeepsContentsAndJoinsTheHoles) {
  Pool pool(0, 64);
  std::vector<Allocation> held;
  for (int i = 0; i < 8; ++i) held.push_back(pool.allocate(7));
  for (int i = 0; i < 8; i += 2) held[i] = Allocation();
  held[0] = pool.allocate(11);
  std::vector<Allocation*> all;
  std::vector<Complex> written(11), read(11);
  for (std::size_t i = 0; i < written.size(); ++i) written[i] = static_cast<double>(i);
  for (int i : {7, 0, 3, 5, 1}) {
    held[i].copy_from(written.data());
    all.push_back(&held[i]);
  }

  pool.compact(all);
  EXPECT_TRUE(pool.allocate(pool.free_elements()).contiguous());
  held[0].copy_to(read.data());
  for (Allocation* allocation : all) {
    EXPECT_EQ(read, written);
    allocation->copy_to(read.data());
  }
  EXPECT_EQ(read, written);
}

TEST(Pool, IsWholeAgainOnceEverythingIsGivenBack) {
  Pool pool(10, 64);
  {
    std::vector<Allocation> held;
    for (int size : {3, 9, 1, 17, 5}) held.push_back(pool.allocate(size));
    held[3] = Allocation();
    held[1] = Allocation();
  }
  EXPECT_TRUE(pool.allocate(64).contiguous());
}

TEST(Pool, NeverExceedsItsSize) {
  Pool pool(0, 64);
  EXPECT_THROW(pool.allocate(65), Bug);
}

}  // namespace
}  // namespace harrow
