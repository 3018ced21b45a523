#include "execute/lookout.h"

#include <gtest/gtest.h>

namespace harrow {
namespace {

Seconds stride_after(Seconds predicted, Seconds busy, Seconds wanted) {
  Lookout lookout;
  lookout.passes(predicted);
  return Lookout::length_of(lookout.stride_for(wanted, busy));
}

TEST(Lookout, AFewQuickOperationsDoNotVouchForALongOne) {
  EXPECT_LT(stride_after(Seconds{0.01}, Seconds{0.005}, Seconds{0.5}), kFirstLookAfter);
  EXPECT_LT(stride_after(Seconds{0.1}, Seconds{0.001}, Seconds{5}), Seconds{1});
}

TEST(Lookout, ANodeThatIsFiveHundredTimesSlowerThanPredictedLooksWithinTwoSeconds) {
  EXPECT_TRUE(Lookout(true).passes(Seconds{2.0 / 500}));
}

TEST(Lookout, AGangFirstLooksWhereMembersOfFormat9Do) {
  EXPECT_EQ(Lookout().stride(), Seconds{0.1});
}

TEST(Lookout, AMeasuredPaceSetsTheStride) {
  EXPECT_EQ(stride_after(Seconds{10}, Seconds{10}, Seconds{5}), Seconds{4});
  EXPECT_EQ(stride_after(Seconds{40}, Seconds{10}, Seconds{5}), Seconds{16});
  EXPECT_EQ(stride_after(Seconds{0.01}, Seconds{10}, Seconds{5}), Seconds{1.0 / 256});
}

TEST(Lookout, AGangWithEndlessPatienceNeverLooksAgain) {
  EXPECT_GT(stride_after(Seconds{0.01}, Seconds{0.005}, Seconds::max() / 2), Seconds{1e9});
}

}  // namespace
}  // namespace harrow
