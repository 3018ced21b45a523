#include "execute/operations/multiply.h"

#include <gtest/gtest.h>

#include "base/hang_detection/tunables.h"

namespace harrow {
namespace {

TEST(ProductAllowance, IsForEachThreadsOwnPart) {
  const ProductShape square{.rows = 8192, .inner = 8192, .columns = 8192};
  EXPECT_LT(hang_detection::kLikelyShareOfAllowance * product_allowance(square, 64).count(), 60);
  const ProductShape one_row{.inner = 1 << 15, .columns = 1 << 15};
  EXPECT_EQ(product_allowance(one_row, 64), product_allowance(one_row, 1));
}

}  // namespace
}  // namespace harrow
