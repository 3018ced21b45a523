#include "plan/layout/reorder.h"

#include <gtest/gtest.h>

#include <array>
#include <random>

namespace harrow::layout {
namespace {

// Steps that sum, keep and add up to two modes each. An operand's number is its old place.
Stem random_stem(unsigned seed) {
  std::mt19937 random(seed);
  std::uint32_t next_id = 0;
  const auto new_mode = [&] { return Mode{next_id++, random() % 3 == 0 ? 3u : 2u}; };
  Stem stem{.start = Modes(12)};
  std::ranges::generate(stem.start, new_mode);
  Modes live = stem.start;
  for (TreeId place = 0; place < 80; ++place) {
    std::ranges::shuffle(live, random);
    StemStep step{.operand = place, .added = Modes(random() % (live.size() < 14 ? 3 : 2))};
    for (int count = random() % 3; count > 0 && live.size() > 8; --count, live.pop_back()) {
      step.summed.push_back(live.back());
    }
    if (random() % 3 == 0) step.kept.push_back(live.back());
    std::ranges::generate(step.added, new_mode);
    live = followed_by(live, step.added);
    stem.steps.push_back(step);
  }
  return stem;
}

TEST(Reorder, EachStepKeepsItsShapeAndMeetsNoWiderTensor) {
  int moved = 0;
  for (unsigned seed = 0; seed < 200; ++seed) {
    Stem stem = random_stem(seed);
    const std::vector<double> before = sizes_along(elements_of(stem.start), stem.steps);
    gather_local_steps(stem.steps, std::array{1000.0, 50.0});

    Modes live = stem.start;
    for (TreeId place = 0; place < stem.steps.size(); ++place) {
      const StemStep& step = stem.steps[place];
      ASSERT_TRUE(without(followed_by(step.summed, step.kept), live).empty());
      ASSERT_LE(elements_of(live), before[step.operand]);
      live = followed_by(without(live, step.summed), step.added);
      moved += step.operand != place;
    }
  }
  EXPECT_GT(moved, 1000);
}

}  // namespace
}  // namespace harrow::layout
