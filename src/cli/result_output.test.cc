#include "cli/result_output.h"

#include <gtest/gtest.h>

namespace harrow {
namespace {

TEST(FormatScaled, PrintsOrdinaryNumbers) {
  EXPECT_EQ(format_scaled(0.5, 1), "1.00000000000e+00");
  EXPECT_EQ(format_scaled(-0.75, 12), "-3.07200000000e+03");
  EXPECT_EQ(format_scaled(0, 5000), "0");
}

TEST(FormatScaled, PrintsNumbersBeyondADouble) {
  EXPECT_EQ(format_scaled(1, 5000), "1.41246703214e+1505");
  EXPECT_EQ(format_scaled(1, -5000), "7.07981126105e-1506");
}

}  // namespace
}  // namespace harrow
