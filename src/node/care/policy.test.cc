#include "node/care/policy.h"

#include <gtest/gtest.h>

#include "node/tunables.h"

namespace harrow {
namespace {

const NodeId kA{"a"}, kB{"b"}, kC{"c"}, kD{"d"};
const BlobRecord kResult{digest(bytes_of("result")), 6, {kA, kB, kC}};

LocalBlob copy_of(std::string_view content, Seconds age) {
  return {{JobId{"j"}, digest(bytes_of(content)), content.size()}, age};
}

TEST(Collection, SparesEverythingOfAJobThatMayStillRun) {
  EXPECT_FALSE(is_garbage(copy_of("leaves", Seconds(1e9)), {.all = true}, kD));
}

TEST(Collection, KeepsOnlyTheResultOfAnEndedJob) {
  EXPECT_TRUE(is_garbage(copy_of("leaves", Seconds(0)), {.result = kResult}, kA));
  EXPECT_FALSE(is_garbage(copy_of("result", Seconds(1e9)), {.result = kResult}, kA));
  EXPECT_TRUE(is_garbage(copy_of("result", Seconds(0)), {}, kA));
}

TEST(Collection, GivesAnUnlistedCopyTimeToBeListed) {
  EXPECT_FALSE(is_garbage(copy_of("result", Seconds(1)), {.result = kResult}, kD));
  EXPECT_TRUE(is_garbage(copy_of("result", 2 * kSurplusCopyAge), {.result = kResult}, kD));
}

TEST(Collection, AsksRarelyButNeverStops) {
  const Seconds step{1.7};
  Seconds last_asked{0};
  int questions = 0;
  for (Seconds age = step; age < std::chrono::hours(1); age += step) {
    EXPECT_LE(age - last_asked, kLongestCollectionGap + 2 * step);
    if (!collection_is_due(age, step)) continue;
    last_asked = age;
    ++questions;
  }
  EXPECT_LT(questions, 40);
}

}  // namespace
}  // namespace harrow
