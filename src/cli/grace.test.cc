#include "cli/grace.h"

#include <gtest/gtest.h>

namespace harrow {
namespace {

// In seconds, if data moves for so many.
int length_of_grace(std::optional<double> setting, int moving) {
  const auto at = [](int second) { return Clock::time_point(std::chrono::seconds(second)); };
  Grace grace(setting, at(0));
  int second = 0;
  for (; !grace.is_over(at(second)); ++second) {
    if (second <= moving) grace.note_data_moves(at(second));
  }
  return second;
}

TEST(Grace, ByDefaultItOutlastsTwoLongSavesButNotOneThatNeverEnds) {
  EXPECT_EQ(length_of_grace(std::nullopt, 0), 25);
  EXPECT_EQ(length_of_grace(std::nullopt, 2 * 90), 2 * 90 + 25);
  EXPECT_EQ(length_of_grace(std::nullopt, 10'000), 600);
}

TEST(Grace, OneThatIsSetIsKeptExactly) {
  EXPECT_EQ(length_of_grace(10, 90), 10);
  EXPECT_EQ(length_of_grace(1000, 0), 1000);
}

}  // namespace
}  // namespace harrow
