#include "base/small_vector.h"

#include <gmock/gmock.h>

#include "base/confinement.h"

namespace harrow {
namespace {

TEST(SmallVector, ALongAndAShortOneAreSwappedWithoutAllocating) {
  SmallVector<int, 2> one{1, 2, 3}, other{4};
  Confinement no_memory([](Bytes) { return Bytes{0}; }, {});
  {
    const Confined confined(&no_memory);
    std::swap(one, other);
  }
  EXPECT_THAT(one, testing::ElementsAre(4));
  EXPECT_THAT(other, testing::ElementsAre(1, 2, 3));
}

}  // namespace
}  // namespace harrow
