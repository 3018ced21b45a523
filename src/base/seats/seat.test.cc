#include "base/seats/seat.h"

#include <gtest/gtest.h>

#include "base/cores.h"

namespace harrow::seats {
namespace {

std::uint32_t count_all(const Table& table, Tick time) {
  std::uint32_t threads = 0;
  for (const unsigned core : allowed_cores()) threads += table.count(core, time);
  return threads;
}

// The system may move or delay the thread at any moment, so a scene can need several takes.
template <typename Scene>
bool happens(Scene scene) {
  for (int take = 0; take < 1000; ++take) {
    if (scene()) return true;
  }
  return false;
}

TEST(Seat, CountsAThreadOnlyWhileItWantsACore) {
  EXPECT_TRUE(happens([] {
    Table table;
    std::vector<std::uint32_t> counts;
    const auto look = [&] { counts.push_back(count_all(table, now())); };
    {
      const Seat seat(&table);
      look();
      {
        const Away asleep;
        look();
      }
      look();
    }
    look();
    return counts == std::vector{1u, 0u, 1u, 0u};
  }));
}

TEST(Seat, MovesAThreadOffACrowdedCoreAndLeavesItUnbound) {
  const std::vector<unsigned> allowed = allowed_cores();
  const std::span<const unsigned> near = cores_near(allowed.front());
  if (near.size() < 2) GTEST_SKIP() << "no two cores share a cache";
  const unsigned crowded = near[0], vacated = near[1];
  EXPECT_TRUE(happens([&] {
    Table table;
    bind_thread({&crowded, 1});
    bind_thread(allowed);
    const Seat seat(&table);
    const bool began_crowded = table.count(crowded, now()) == 1;
    table.enter(crowded, now());
    table.leave(table.enter(vacated, now()), now());
    move_if_crowded();
    EXPECT_EQ(allowed_cores(), allowed);
    return began_crowded && ::sched_getcpu() == int(vacated) && table.count(vacated, now()) == 1;
  }));
}

TEST(Seat, WithoutATableNothingHappens) {
  const std::vector<unsigned> allowed = allowed_cores();
  const Seat seat(nullptr);
  const Away asleep;
  move_if_crowded();
  EXPECT_EQ(allowed_cores(), allowed);
}

}  // namespace
}  // namespace harrow::seats
