#include "schedule/narrow_checkpoint.h"

#include <gmock/gmock.h>

namespace harrow::schedule {
namespace {

using testing::ElementsAre;
using testing::Key;

void add(Manifests& manifests, std::uint64_t place, std::uint32_t step, Bytes size) {
  manifests[place] = {
      .position = {.operation = step}, .step = step, .captures = {{size}}, .slot = place};
}

TEST(NarrowCheckpoints, ANewPlanTakesTheFurthestOfEachRunOrElseTheNarrowOnes) {
  Manifests manifests;
  add(manifests, 0, 100, 4 * MiB);
  add(manifests, 1, 90, MiB);
  EXPECT_THAT(take_stand_ins(manifests), ElementsAre());
  EXPECT_THAT(manifests, ElementsAre(Key(0), Key(1)));
  add(manifests, kPlaceStride, 80, MiB);
  EXPECT_THAT(take_stand_ins(manifests), ElementsAre(Key(kPlaceStride)));
  EXPECT_THAT(manifests, ElementsAre(Key(0), Key(1)));
}

}  // namespace
}  // namespace harrow::schedule
