#include "forecast/uplinks.h"

#include <gmock/gmock.h>

namespace harrow::forecast {
namespace {

using testing::DoubleEq;
using testing::ElementsAre;

TEST(Uplinks, HoldBackOnlyTheGangsThatCrossThem) {
  const GangTraffic gangs[] = {{10, {{0, 4}}}, {10, {{0, 1}, {1, 1}}}, {0, {{0, 1}, {1, 1}}}};
  EXPECT_THAT(paces_on_uplinks(gangs, 4), ElementsAre(1, DoubleEq(0.4), 1));
}

TEST(Uplinks, GiveOthersWhatAModestGangLeaves) {
  const GangTraffic gangs[] = {
      {1, {{0, 1}, {1, 1}}}, {10, {{0, 1}, {2, 1}}}, {20, {{0, 1}, {3, 1}}}};
  EXPECT_THAT(paces_on_uplinks(gangs, 9), ElementsAre(1, DoubleEq(0.4), DoubleEq(0.2)));
}

}  // namespace
}  // namespace harrow::forecast
