#include "execute/accuracy/gauges.h"

#include <gtest/gtest.h>

namespace harrow {
namespace {

TEST(Gauges, ASliceOfALongIndexGetsTheSameFactorsWithoutATableOfThemAll) {
  Network network;
  network.inputs = {{0, 1}, {0, 1}};
  network.sizes = {5000, 2};
  const Gauges gauges(network, true);
  const LeafGauge of_all = gauges.of(0, 10000), of_slice = gauges.of(0, 2);
  EXPECT_TRUE(of_slice.by_axis.front().table.empty());
  for (const std::uint64_t offset : {0, 1, 4321, 9999})
    EXPECT_EQ(of_slice.apply({1, 2}, offset), of_all.apply({1, 2}, offset));
}

}  // namespace
}  // namespace harrow
