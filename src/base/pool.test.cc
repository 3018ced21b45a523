#include "base/pool.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>
#include <thread>
#include <vector>

#include "base/error.h"

namespace harrow {
namespace {

TEST(Pool, ScattersAnAllocationThatNoHoleCanHold) {
  Pool pool(0, 1024);
  std::vector<Allocation> held;
  for (int i = 0; i < 8; ++i) held.push_back(pool.allocate(128));
  for (int i = 0; i < 8; i += 2) held[i] = Allocation();

  Allocation scattered = pool.allocate(480);
  EXPECT_FALSE(scattered.contiguous());
  std::vector<std::byte> written(480), read(written.size());
  for (std::size_t i = 0; i < written.size(); ++i) written[i] = static_cast<std::byte>(i % 251);
  scattered.copy_from(written.data());
  scattered.copy_to(read.data());
  EXPECT_EQ(read, written);
}

TEST(Pool, GrowsAsFarAsItHasReserved) {
  Pool pool(64, 1024, 4096);
  const Allocation first = pool.allocate(512);
  pool.grow_to(2048);
  pool.grow_to(1024);
  EXPECT_EQ(pool.free_bytes(), 1536);
  EXPECT_TRUE(pool.allocate(1536).contiguous());
  EXPECT_THROW(pool.grow_to(8192), Bug);
}

TEST(Pool, AlwaysTakesTheFirstHoleThatFits) {
  constexpr std::size_t kGrains = 12'000;
  Pool pool(0, kGrains * Pool::kGrain);
  std::vector<Allocation> held;
  std::vector<char> used(kGrains);
  const auto mark = [&](const Allocation& allocation, bool value) {
    for (const auto stretch : allocation.stretches()) {
      const auto first = used.begin() + (stretch.data() - pool.whole().data()) / Pool::kGrain;
      std::fill_n(first, stretch.size() / Pool::kGrain, value);
    }
  };
  std::mt19937 random(1);
  for (int turn = 0; turn < 20'000; ++turn) {
    const std::size_t grains = 1 + turn / 500 % 4;
    const std::size_t freed = turn % 7000 == 6999 ? held.size() / 2 : 0;
    const std::size_t kept = held.size() - freed;
    while (held.size() > kept || pool.free_bytes() < 100 * Pool::kGrain) {
      std::swap(held[random() % held.size()], held.back());
      mark(held.back(), false);
      held.pop_back();
    }
    const auto hole = std::search_n(used.begin(), used.end(), grains, false);
    const Allocation& taken = held.emplace_back(pool.allocate(grains * Pool::kGrain));
    ASSERT_EQ(taken.contiguous(), hole != used.end());
    if (taken.contiguous()) {
      ASSERT_EQ(taken.data(), &pool.whole()[(hole - used.begin()) * Pool::kGrain]);
    }
    mark(taken, true);
  }
}

TEST(Pool, AllocatesAndFreesManyTogetherJustAsItWouldEachInTurn) {
  Pool together(0, 64 * KiB), in_turn(0, 64 * KiB);
  std::vector<Allocation> ours(200), theirs(200);
  const auto places = [](const Pool& pool, const Allocation& allocation) {
    std::vector<std::pair<Bytes, Bytes>> found;
    for (const auto stretch : allocation.stretches()) {
      found.emplace_back(stretch.data() - pool.whole().data(), stretch.size());
    }
    return found;
  };
  std::mt19937 random(1);
  for (int turn = 0; turn < 5000; ++turn) {
    const std::size_t first = random() % 170, count = 1 + random() % 30;
    std::vector<Allocation*> some(count);
    std::iota(some.begin(), some.end(), &ours[first]);
    together.free_each(some);
    for (std::size_t i = 0; i < count; ++i) theirs[first + i] = {};
    const Bytes bytes = 1 + random() % 700;
    some.resize(std::min<Bytes>(count, in_turn.free_bytes() / round_up(bytes, Pool::kGrain)));
    together.allocate_each(some, bytes);
    for (std::size_t i = 0; i < some.size(); ++i) theirs[first + i] = in_turn.allocate(bytes);
    for (std::size_t i = first; i < first + count; ++i) {
      ASSERT_EQ(places(together, ours[i]), places(in_turn, theirs[i]));
    }
    ASSERT_EQ(together.free_bytes(), in_turn.free_bytes());
  }
}

TEST(Pool, FreeingManyTogetherSparesOneThatIsPinned) {
  Pool pool(0, 4 * KiB);
  std::array<Allocation, 3> held;
  const std::array all{&held[0], &held[1], &held[2]};
  pool.allocate_each(all, KiB);
  const std::byte* const pinned = held[1].data();
  const std::shared_ptr<Pins> pins = pool.pin(std::array{&held[1]});
  pool.free_each(all);
  pool.allocate_each(all, KiB);
  for (const Allocation& allocation : held) EXPECT_NE(allocation.data(), pinned);
  pins->release(0);
}

TEST(Pool, CompactingKeepsContentsAndJoinsTheHoles) {
  Pool pool(0, 1024);
  std::vector<Allocation> held;
  for (int i = 0; i < 8; ++i) held.push_back(pool.allocate(112));
  for (int i = 0; i < 8; i += 2) held[i] = Allocation();
  held[0] = pool.allocate(176);
  std::vector<Allocation*> all;
  std::vector<std::byte> written(176), read(written.size());
  for (std::size_t i = 0; i < written.size(); ++i) written[i] = static_cast<std::byte>(i % 251);
  for (int i : {7, 0, 3, 5, 1}) {
    held[i].copy_from(written.data());
    all.push_back(&held[i]);
  }

  pool.compact(all);
  EXPECT_TRUE(pool.allocate(pool.free_bytes()).contiguous());
  held[0].copy_to(read.data());
  for (Allocation* allocation : all) {
    EXPECT_EQ(read, written);
    allocation->copy_to(read.data());
  }
  EXPECT_EQ(read, written);
}

TEST(Pool, IsWholeAgainOnceEverythingIsGivenBack) {
  Pool pool(160, 1024);
  {
    std::vector<Allocation> held;
    for (int size : {48, 144, 1, 272, 80}) held.push_back(pool.allocate(size));
    held[3] = Allocation();
    held[1] = Allocation();
  }
  EXPECT_TRUE(pool.allocate(1024).contiguous());
}

TEST(Pool, UrgesTheReadersOfItsPinsAsSoonAsItKnowsThatItWillNeedTheirRoom) {
  Pool pool(0, 16 * KiB);
  Allocation pinned = pool.allocate(4 * KiB);
  const std::shared_ptr<Pins> pins = pool.pin(std::array{&pinned});
  pool.foresee(12 * KiB);
  EXPECT_EQ(pins->urge(), Pins::Urge::kNone);
  pool.foresee(13 * KiB);
  EXPECT_EQ(pins->urge(), Pins::Urge::kHurry);
  pins->release(0);
}

TEST(Pool, LetsNobodyWriteWhatIsPinned) {
  Pool pool(0, 4 * KiB);
  const std::vector<std::byte> old(1 * KiB, std::byte{1}), fresh(1 * KiB, std::byte{2});
  Allocation pinned = pool.allocate(old.size());
  pinned.copy_from(old.data());
  const std::shared_ptr<Pins> pins = pool.pin(std::array{&pinned});
  const std::jthread reader([&, stretch = pinned.stretches().front()] {
    pins->await_urge();
    EXPECT_TRUE(std::ranges::equal(stretch, old));
    pins->release(0);
  });
  pinned.copy_from(fresh.data());
  EXPECT_TRUE(pins->is_released(0));
  pins->raise_urge(Pins::Urge::kGiveUp);
}

TEST(Pool, NeverExceedsItsSize) {
  Pool pool(0, 1024);
  EXPECT_THROW(pool.allocate(1025), Bug);
}

}  // namespace
}  // namespace harrow
