#include "base/confinement.h"

#include <gtest/gtest.h>

#include <future>
#include <list>

#include "base/file.h"

namespace harrow {
namespace {

class ConfinedWork : public testing::Test {
 protected:
  void SetUp() override {
    if (!Confinement::counts_memory()) GTEST_SKIP() << "a sanitizer has its own operator new";
  }

  Breach::Kind outcome_of(const std::function<void()>& work) {
    try {
      const Confined confined(&confinement_);
      work();
    } catch (const Breach& breach) {
      return breach.kind;
    }
    return Breach::Kind::kNone;
  }

  static void hold(Bytes bytes) { ::operator delete(::operator new(bytes)); }

  std::stop_source stop_;
  Confinement confinement_{[](Bytes needed) { return std::min(needed, 4 * MiB); },
                           stop_.get_token()};
};

TEST_F(ConfinedWork, MayAllocateAnyAmountThatItDoesNotHoldAtOnce) {
  const auto work = [] {
    for (int round = 0; round < 20; ++round) {
      hold(3 * MiB);
      const std::list<int> small_blocks(3 * MiB / 32);
    }
  };
  EXPECT_EQ(outcome_of(work), Breach::Kind::kNone);
}

TEST_F(ConfinedWork, EndsAtOneBlockThatIsTooLargeEvenForTheSystem) {
  EXPECT_EQ(outcome_of([] { hold(Bytes{1} << 62); }), Breach::Kind::kMemory);
}

TEST_F(ConfinedWork, EndsAtManySmallBlocksAndStaysEnded) {
  EXPECT_EQ(outcome_of([] { std::list<int>(1 * MiB).clear(); }), Breach::Kind::kMemory);
  EXPECT_LT(confinement_.peak(), 4 * MiB + 100);
  EXPECT_EQ(outcome_of(heed_confinement), Breach::Kind::kMemory);
  hold(8 * MiB);
}

TEST_F(ConfinedWork, SharesItsBudgetAmongItsThreads) {
  const auto work = [&] {
    const std::string first(3 * MiB, ' ');
    std::async(std::launch::async, [&] {
      const Confined confined(&confinement_);
      hold(3 * MiB);
    }).get();
    EXPECT_EQ(first.back(), ' ');
  };
  EXPECT_EQ(outcome_of(work), Breach::Kind::kMemory);
}

TEST_F(ConfinedWork, EndsWhenItsTimeIsUsedUpThoughItHasNoStoppingPoint) {
  confinement_.allow(Seconds(0.01));
  const auto endless = [] {
    while (true) hold(100);
  };
  EXPECT_EQ(outcome_of(endless), Breach::Kind::kTime);
}

TEST_F(ConfinedWork, EndsAtAStoppingPointWhenItsTimeIsUsedUp) {
  confinement_.allow(Seconds(0.01));
  bool is_at_stopping_point = false;
  const auto endless = [&] {
    for (;; is_at_stopping_point = false) {
      for (int block = 0; block < 1000; ++block) hold(100);
      is_at_stopping_point = true;
      heed_confinement();
    }
  };
  EXPECT_EQ(outcome_of(endless), Breach::Kind::kTime);
  EXPECT_TRUE(is_at_stopping_point);
}

TEST_F(ConfinedWork, EndsAtTheFirstStoppingPointOnceStopped) {
  int allocations = 0;
  const auto work = [&] {
    stop_.request_stop();
    for (; allocations < 1000; ++allocations) hold(100);
    heed_confinement();
  };
  EXPECT_EQ(outcome_of(work), Breach::Kind::kStopped);
  EXPECT_EQ(allocations, 1000);
}

TEST_F(ConfinedWork, EndsWhenStoppedAndStillCleansUp) {
  const TemporaryFolder parent;
  const auto endless = [&] {
    const TemporaryFolder folder(parent.path());
    File file = File::create(folder.path() / "file");
    stop_.request_stop();
    for (std::byte byte{};;) file.write(0, {&byte, 1});
  };
  EXPECT_EQ(outcome_of(endless), Breach::Kind::kStopped);
  EXPECT_TRUE(std::filesystem::is_empty(parent.path()));
}

}  // namespace
}  // namespace harrow
