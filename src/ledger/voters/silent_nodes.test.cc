#include "ledger/voters/silent_nodes.h"

#include <gmock/gmock.h>

#include <set>

namespace harrow {
namespace {

class SilentNodesTest : public testing::Test {
 protected:
  // Returns the voters that are to be replaced afterwards.
  std::set<unsigned> audit(const std::set<unsigned>& silent) {
    now_ += std::chrono::duration_cast<Clock::duration>(kAuditInterval);
    std::map<MemberId, bool> answered;
    for (unsigned i = 0; i < 5; ++i) answered[{i}] = !silent.contains(i);
    nodes_.note(answered, now_);
    std::set<unsigned> found;
    for (unsigned i = 0; i < 5; ++i) {
      if (nodes_.includes({i})) found.insert(i);
    }
    return found;
  }

  SilentNodes nodes_;
  Clock::time_point now_;
};

TEST_F(SilentNodesTest, ANodeIsFoundAtTheThirdAuditInARowThatItMisses) {
  EXPECT_THAT(audit({1, 2}), testing::IsEmpty());
  EXPECT_THAT(audit({1}), testing::IsEmpty());
  EXPECT_THAT(audit({1, 2}), testing::ElementsAre(1));
  EXPECT_THAT(audit({}), testing::IsEmpty());
}

TEST_F(SilentNodesTest, AManagerThatReachesFewBlamesNone) {
  for (int i = 0; i < 5; ++i) EXPECT_THAT(audit({1, 2, 3}), testing::IsEmpty());
}

}  // namespace
}  // namespace harrow
