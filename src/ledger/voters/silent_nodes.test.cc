#include "ledger/voters/silent_nodes.h"

#include <gmock/gmock.h>

#include <set>

namespace harrow {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using enum SilentNodes::Answer;

// Member 0 asks.
class SilentNodesTest : public testing::Test {
 protected:
  // Waits for the next round. Returns the voters that are to be replaced afterwards.
  std::set<unsigned> ask(const std::set<unsigned>& faulty, SilentNodes::Answer answer = kNone) {
    while (!nodes_.are_to_be_asked(now_)) now_ += std::chrono::seconds(1);
    std::map<MemberId, SilentNodes::Answer> answers{{{0}, kOwn}};
    for (unsigned i = 1; i < 5; ++i) answers[{i}] = faulty.contains(i) ? answer : kSound;
    nodes_.note(answers, now_);
    std::set<unsigned> found;
    for (unsigned i = 0; i < 5; ++i) {
      if (nodes_.includes({i})) found.insert(i);
    }
    return found;
  }

  double seconds() const { return Seconds(now_.time_since_epoch()).count(); }

  SilentNodes nodes_;
  Clock::time_point now_;
};

TEST_F(SilentNodesTest, ANodeIsFoundAtTheThirdCallInARowThatItMisses) {
  EXPECT_THAT(ask({1, 2}), IsEmpty());
  EXPECT_THAT(ask({1}), IsEmpty());
  EXPECT_THAT(ask({1, 2}), ElementsAre(1));
  EXPECT_THAT(ask({}), IsEmpty());
}

TEST_F(SilentNodesTest, AndSoIsOneThatAnswersButCannotCall) {
  ask({});
  EXPECT_THAT(ask({1}, kMissesAsker), IsEmpty());
  EXPECT_THAT(ask({1}, kMissesAsker), IsEmpty());
  EXPECT_THAT(ask({1}, kMissesAsker), ElementsAre(1));
  EXPECT_EQ(seconds(), 65);
}

TEST_F(SilentNodesTest, AManagerThatReachesFewOrThatManyMissBlamesNone) {
  for (const auto answer : {kNone, kMissesAsker}) {
    for (int i = 0; i < 20; ++i) EXPECT_THAT(ask({1, 2, 3}, answer), IsEmpty());
  }
  EXPECT_FALSE(nodes_.may_include_asker());
}

TEST_F(SilentNodesTest, AManagerThatReachesJustOneDoubtsItself) {
  for (int i = 0; i < 20; ++i) ask({1, 2, 3});
  EXPECT_TRUE(nodes_.may_include_asker());
  ask({1, 2});
  EXPECT_FALSE(nodes_.may_include_asker());
}

TEST_F(SilentNodesTest, ThoseThatWereFoundAreKeptInMindUntilTheirSuccessorsCouldHaveBeen) {
  ask({1});
  EXPECT_FALSE(nodes_.found_any_lately());
  while (ask({1}).empty()) continue;
  const double found_at = seconds();
  while (nodes_.found_any_lately()) ask({});
  EXPECT_NEAR(seconds() - found_at, 180, 5);
}

TEST_F(SilentNodesTest, AndAlsoByTheNextManager) {
  while (ask({1}).empty()) continue;
  nodes_ = {};
  nodes_.assume_some_were_found(now_);
  ask({});
  EXPECT_TRUE(nodes_.found_any_lately());
}

TEST_F(SilentNodesTest, AManagerThatReachesNobodySoonDoubtsItself) {
  ask({});
  ask({1, 2, 3, 4});
  ask({1, 2, 3, 4});
  EXPECT_FALSE(nodes_.may_include_asker());
  EXPECT_THAT(ask({1, 2, 3, 4}), IsEmpty());
  EXPECT_TRUE(nodes_.may_include_asker());
  EXPECT_EQ(seconds(), 15);
  ask({1, 2, 3});
  EXPECT_FALSE(nodes_.may_include_asker());
}

}  // namespace
}  // namespace harrow
